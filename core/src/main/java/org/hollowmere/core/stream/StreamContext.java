package org.hollowmere.core.stream;

import org.hollowmere.core.garlic.SessionManager;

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
