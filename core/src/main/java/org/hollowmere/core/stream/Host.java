package org.hollowmere.core.stream;

import org.hollowmere.core.garlic.Sessions;

/** What the streams of one destination share. */
record Host(
        Surroundings around,
        Sessions sessions,
        Resolver resolver,
        StreamListener listener,
        Dispatcher dispatcher,
        Roster roster,
        WaitingList waitingList,
        Memory sending,
        Intake intake) {}
