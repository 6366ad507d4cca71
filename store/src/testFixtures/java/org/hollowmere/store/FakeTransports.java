package org.hollowmere.store;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.channels.Channel;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Id;
import org.hollowmere.store.platform.Days;
import org.hollowmere.store.platform.Futures;
import org.hollowmere.store.platform.Today;
import org.hollowmere.store.rpc.RpcTransport;
import org.hollowmere.store.rpc.Timeouts;

/** Destinations in one process, with a clock that can be moved, and links that can be cut or tampered with. */
public final class FakeTransports {
    /** Whatever is down here fails at once, so these are waited out only when a test means them to be. */
    private static final Timeouts TIMEOUTS =
            new Timeouts(Duration.ofMillis(50), Duration.ofSeconds(4), Duration.ofSeconds(12), Duration.ofSeconds(12));

    /** Sees every request before it arrives, and may stop it by throwing. A new one also sees those yet to be answered. */
    @FunctionalInterface
    public interface Tap {
        void on(Address from, Address to, byte[] request) throws IOException;
    }

    public final Map<Address, RpcTransport.Service> services = new ConcurrentHashMap<>();
    /** How many requests hosts have held so far. */
    public final AtomicInteger held = new AtomicInteger();

    /** The caller of each channel that has been opened. */
    public final Queue<Address> channelsOpened = new ConcurrentLinkedQueue<>();

    public volatile Tap tap = (_, _, _) -> {};

    /** Sees every request as it is made, before those ahead of it on its channel are answered. */
    public volatile Consumer<byte[]> onCall = _ -> {};

    /** What a peer has acknowledged of requests that it has yet to answer, or has sent of the answers. */
    public volatile ToLongFunction<Address> acknowledged = _ -> 0;

    public volatile Timeouts timeouts = TIMEOUTS;
    public volatile int daysAhead;
    public volatile boolean offline;
    public volatile boolean congested;
    /** When peers were last heard, by {@link System#nanoTime}. */
    public volatile Optional<Long> heardAt = Optional.empty();

    public volatile boolean lacksSafeRoute;

    /** How far the network's clock is ahead of the machines' own. */
    public volatile int networkErrorDays;

    public long now() {
        return System.currentTimeMillis()
                + Duration.ofDays(daysAhead + (long) networkErrorDays).toMillis();
    }

    /** A host that was silent last time gets two retries' time to answer, which here is less than a busy machine may take. */
    public <T> T withRealRetry(Callable<T> step) throws Exception {
        Timeouts usual = timeouts;
        timeouts = new Timeouts(Timeouts.DEFAULT.retry(), usual.straggler(), usual.response(), usual.outage());
        try {
            return step.call();
        } finally {
            timeouts = usual;
        }
    }

    public RpcTransport join() {
        return join(new Address(Bytes.random(new SecureRandom(), Id.SIZE)));
    }

    public RpcTransport join(Address self) {
        return new RpcTransport() {
            @Override
            public Address address() {
                return self;
            }

            @Override
            public long now() {
                return FakeTransports.this.now();
            }

            // All have one clock.
            @Override
            public long surelyPast() {
                return now();
            }

            @Override
            public Optional<Duration> silenceOf(Address peer) {
                return heardAt.map(Futures::since);
            }

            @Override
            public Today today() {
                return new Today(Days.of(now()), Days.of(now()) - networkErrorDays);
            }

            @Override
            public boolean isOffline() {
                return offline;
            }

            @Override
            public boolean lacksSafeRoute() {
                return lacksSafeRoute;
            }

            @Override
            public boolean isCongested(Address peer) {
                return congested;
            }

            @Override
            public Channel connect(Address peer) {
                channelsOpened.add(self);
                return new FakeChannel(self, peer);
            }

            @Override
            public Timeouts timeouts() {
                return timeouts;
            }
        };
    }

    private final class FakeChannel implements RpcTransport.Channel {
        private final Address from;
        private final Address to;
        private AtomicLong streamsCursor = new AtomicLong();
        private CompletableFuture<byte[]> last = CompletableFuture.completedFuture(new byte[0]);

        FakeChannel(Address from, Address to) {
            this.from = from;
            this.to = to;
        }

        @Override
        public synchronized CompletableFuture<byte[]> call(byte[] request) {
            onCall.accept(request);
            if (last.isCompletedExceptionally()) reset();
            Tap whenSent = tap;
            AtomicLong ofStream = streamsCursor;
            // Its task was stopped first, so this request belongs to a step of the test that is over.
            if (Thread.currentThread().isInterrupted())
                return CompletableFuture.failedFuture(new InterruptedIOException());
            last = last.thenComposeAsync(_ -> deliver(request, whenSent, ofStream), Thread::startVirtualThread);
            return last;
        }

        @Override
        public long progress() {
            return acknowledged.applyAsLong(to);
        }

        @Override
        public synchronized void reset() {
            streamsCursor = new AtomicLong();
            last = CompletableFuture.completedFuture(new byte[0]);
        }

        /** A call fails if there was a cut at any time during it, so that a late thread carries nothing across one. */
        private CompletableFuture<byte[]> deliver(byte[] request, Tap whenSent, AtomicLong cursor) {
            try {
                whenSent.on(from, to, request);
                Tap onArrival = showToNewTap(whenSent, request);
                RpcTransport.Service service = services.get(to);
                if (service == null) throw new IOException("not_found");
                var holds = new ArrayList<CompletableFuture<Void>>();
                var server = new RpcTransport.Server() {
                    @Override
                    public AtomicLong cursor() {
                        return cursor;
                    }

                    @Override
                    public boolean mayHold() {
                        return holds.isEmpty();
                    }

                    @Override
                    public void hold(CompletableFuture<Void> until, Duration limit) {
                        holds.add(until.completeOnTimeout(null, limit.toMillis(), TimeUnit.MILLISECONDS));
                    }
                };
                byte[] response = service.answer(from, request, server);
                for (CompletableFuture<Void> hold : holds) {
                    held.incrementAndGet();
                    hold.join();
                    response = service.answer(from, request, server);
                }
                if (services.get(to) != service) throw new IOException("peer_restarted");
                showToNewTap(onArrival, request);
                return CompletableFuture.completedFuture(response);
            } catch (IOException e) {
                return CompletableFuture.failedFuture(e);
            }
        }

        private Tap showToNewTap(Tap last, byte[] request) throws IOException {
            Tap now = tap;
            if (!now.equals(last)) now.on(from, to, request);
            return now;
        }
    }
}
