package org.hollowmere.core.stream;

import org.hollowmere.core.garlic.Sessions;

/** What the streams of one destination share. */
record Host(
        Surroundings around,
        Sessions sessions,
        Resolver resolver,
        StreamListener listener,
        SendScheduler scheduler,
        Roster roster,

        Memory sending,
        Intake intake) {}
