package org.hollowmere.core.stream.connection;

import org.hollowmere.core.garlic.SessionManager;
import org.hollowmere.core.stream.Resolver;
import org.hollowmere.core.stream.StreamListener;
import org.hollowmere.core.stream.memory.ReceiveBudget;
import org.hollowmere.core.stream.memory.SendBudget;
import org.hollowmere.core.stream.schedule.Admission;
import org.hollowmere.core.stream.schedule.SendScheduler;
import org.hollowmere.core.stream.schedule.StreamEnvironment;

/** What the streams of one destination share. */
record StreamContext(
        StreamEnvironment env,
        SessionManager sessions,
        Resolver resolver,
        StreamListener listener,
        SendScheduler scheduler,
        StreamTable streamTable,
        Admission admission,
        SendBudget sendBudget,
        ReceiveBudget receiveBudget) {}
