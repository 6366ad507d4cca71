package org.hollowmere.node;

import java.io.IOException;
import java.nio.channels.SelectableChannel;
import java.nio.channels.SelectionKey;
import org.hollowmere.core.time.Timer;

/** The clock, timers and selector of the router's thread. An interface, so that tests can supply their own. */
public interface Reactor {
    long now();

    /** How late its turns have lately kept being. */
    default long lagMillis() {
        return 0;
    }

    Timer timer(Runnable action);

    Timer after(long delayMillis, Runnable action);

    SelectionKey register(SelectableChannel channel, int interest, RouterLoop.Handler handler) throws IOException;
}
