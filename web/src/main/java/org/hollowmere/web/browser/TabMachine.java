package org.hollowmere.web.browser;

import java.io.IOException;
import java.nio.channels.SelectableChannel;
import java.nio.channels.SelectionKey;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.CryptoWorkers;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.node.Machine;
import org.hollowmere.node.Poller;
import org.hollowmere.node.RouterLoop;
import org.hollowmere.node.Transport;

/** A web worker, with one thread and no sockets. */
final class TabMachine implements Machine {
    /** A page is not told its limit. With this much, a router has its usual bounds. */
    private static final long HEAP_BYTES = 448L << 20;

    @Override
    public Poller openPoller() {
        var parker = new Parker();
        return new Poller() {
            @Override
            public boolean poll(long millis, Runnable first) {
                parker.park(millis);
                return false;
            }

            @Override
            public void wake() {
                parker.unpark();
            }

            @Override
            public SelectionKey register(SelectableChannel channel, int interest, RouterLoop.Handler handler)
                    throws IOException {
                throw new IOException("a page has no sockets");
            }

            @Override
            public void close() {}
        };
    }

    /** A job is a closure, which cannot pass to another web worker. Each is short, so it runs in a later turn. */
    @Override
    public CryptoWorkers cryptoWorkers(Executor routerThread) {
        Crypto crypto = new SodiumCrypto();
        return new CryptoWorkers() {
            @Override
            public <T> void run(Function<Crypto, T> job, Consumer<T> onDone) {
                routerThread.execute(() -> onDone.accept(job.apply(crypto)));
            }
        };
    }

    @Override
    public long heapBytes() {
        return HEAP_BYTES;
    }

    @Override
    public long awakeNanos() {
        return AwakeClock.millis() * 1_000_000;
    }

    @Override
    public boolean hasUdp() {
        return false;
    }

    @Override
    public Transport udpForClient(boolean knowsIpv6) throws IOException {
        throw new IOException("a page needs a bridge");
    }
}
