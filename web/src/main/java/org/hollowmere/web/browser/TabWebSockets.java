package org.hollowmere.web.browser;

import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.node.Deadline;
import org.hollowmere.node.bridge.Bridges;
import org.hollowmere.node.bridge.Connection;
import org.hollowmere.node.bridge.Proxy;
import org.hollowmere.node.bridge.Route;
import org.hollowmere.node.bridge.WebSockets;

/** The browser looks a site's name up and checks its certificate, so a card's addresses are not dialled. */
final class TabWebSockets implements WebSockets {
    @Override
    public Proxy parseProxy(String text) throws Malformed {
        throw new Malformed("a web page can use only the browser's own proxy");
    }

    @Override
    public List<Route> routesTo(Bridges bridges) {
        return bridges.cards().stream()
                .map(card -> new Route(
                        card, InetSocketAddress.createUnresolved(card.site().getHost(), card.port()), null))
                .toList();
    }

    @Override
    public Loop start(Crypto crypto, Runnable afterTurn) {
        var loop = new TabLoop(crypto, afterTurn);
        new Thread(loop::run).start();
        return loop;
    }

    private static final class TabLoop implements Loop {
        private final Timers timers = new Timers(Deadline.monotonicClock());
        private final CompletableFuture<Void> stopped = new CompletableFuture<>();
        private final Queue<Runnable> tasks = new ArrayDeque<>();
        private final Parker parker = new Parker();
        private final Crypto crypto;
        private final Runnable afterTurn;

        TabLoop(Crypto crypto, Runnable afterTurn) {
            this.crypto = crypto;
            this.afterTurn = afterTurn;
        }

        @Override
        public Connection dial(Route route, byte[] hello, Connection.Listener listener) {
            return new TabConnection(route.card().revealUrl(crypto), hello, listener, this::execute);
        }

        @Override
        public Timers timers() {
            return timers;
        }

        @Override
        public CompletableFuture<Void> stopped() {
            return stopped;
        }

        @Override
        public void execute(Runnable work) {
            if (stopped.isDone()) return;
            tasks.add(work);
            parker.unpark();
        }

        @Override
        public void close(Runnable last) {
            execute(() -> {
                last.run();
                tasks.clear();
                stopped.complete(null);
            });
        }

        private void run() {
            try {
                for (long due = Timers.NEVER; !stopped.isDone(); ) {
                    parker.park(due == Timers.NEVER ? due : due - Deadline.monotonicClock());
                    timers.advance(Deadline.monotonicClock());
                    while (!tasks.isEmpty()) tasks.remove().run();
                    if (stopped.isDone()) return;
                    due = timers.run();
                    afterTurn.run();
                }
            } catch (RuntimeException | Error e) {
                stopped.completeExceptionally(e);
            }
        }
    }
}
