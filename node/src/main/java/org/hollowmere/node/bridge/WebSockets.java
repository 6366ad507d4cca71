package org.hollowmere.node.bridge;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.wire.Malformed;

/** How a client reaches its bridges: by Netty, or by a browser's WebSockets. */
public interface WebSockets {
    /** The thread that owns a client's state, and its connections. An unchecked exception on it ends it. */
    interface Loop extends Dialler {
        Timers timers();

        /** Completes when it is closed; exceptionally, if something threw. */
        CompletableFuture<Void> stopped();

        /** For other threads. Once this one has ended, the work is dropped. */
        void execute(Runnable work);

        /** Runs {@code last}, and ends. Not for this thread. */
        void close(Runnable last);
    }

    /** The page's build binds this to its own. */
    static WebSockets linked() {
        return new NettyWebSockets();
    }

    /** Every message is fit to show people. */
    Proxy parseProxy(String text) throws Malformed;

    /** In the order in which they are to be tried. */
    List<Route> routesTo(Bridges bridges);

    Loop start(Crypto crypto, Runnable afterTurn);
}
