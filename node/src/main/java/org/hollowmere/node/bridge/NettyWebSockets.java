package org.hollowmere.node.bridge;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.wire.Malformed;

/** A JVM's WebSockets, which dial the cards' addresses, perhaps through a proxy. */
final class NettyWebSockets implements WebSockets {
    @Override
    public Proxy parseProxy(String text) throws Malformed {
        return Proxy.parse(text);
    }

    @Override
    public List<Route> routesTo(Bridges bridges) {
        return bridges.routes();
    }

    @Override
    public Loop start(Crypto crypto, Runnable afterTurn) {
        var thread = new EventThread(afterTurn);
        return new NettyLoop(thread, new WebSocketDialler(thread, crypto));
    }

    private record NettyLoop(EventThread thread, Dialler dialler) implements Loop {
        @Override
        public Connection dial(Route route, byte[] hello, Connection.Listener listener) throws IOException {
            return dialler.dial(route, hello, listener);
        }

        @Override
        public Timers timers() {
            return thread.timers();
        }

        @Override
        public CompletableFuture<Void> stopped() {
            return thread.stopped();
        }

        @Override
        public void execute(Runnable work) {
            thread.execute(work);
        }

        @Override
        public void close(Runnable last) {
            thread.close(last);
        }
    }
}
