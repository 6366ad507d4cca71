package org.hollowmere.store.client;

import java.io.IOException;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.store.group.View;
import org.hollowmere.store.platform.Futures;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.protocol.Request;
import org.hollowmere.store.protocol.Response;
import org.hollowmere.store.protocol.Standing;
import org.hollowmere.store.record.Refusal;
import org.hollowmere.store.rpc.RpcTransport;
import org.hollowmere.store.rpc.Timeouts;
import org.hollowmere.store.wire.Encoding;
import org.jspecify.annotations.Nullable;

/** Calls to one host, on one stream, which are answered in order. Views travel with them. Any thread may use it. */
public final class HostChannel implements AutoCloseable {
    /** Beyond this, a call fails at once, so that a silent host holds up nothing but itself. */
    private static final int MAX_WAITING_BYTES = 16 << 20;

    private static final int CALL_OVERHEAD = 512;

    @FunctionalInterface
    public interface Learner {
        void learn(View view) throws IOException;
    }

    /** The host has refused, or its answer does not verify. */
    public static final class Declined extends IOException {
        private static final long serialVersionUID = 1;

        private final transient Refusal refusal;

        public Declined(Refusal refusal) {
            super(refusal.reason().name().toLowerCase(Locale.ROOT));
            this.refusal = refusal;
        }

        public Refusal refusal() {
            return refusal;
        }
    }

    public record Answer(Standing standing, Response response) {
        public <T extends Response> T as(Class<T> type) throws Declined {
            if (response instanceof Response.Declined(Refusal refusal)) throw new Declined(refusal);
            if (!type.isInstance(response)) throw new Declined(Refusal.of(Refusal.Reason.FORGED));
            return type.cast(response);
        }
    }

    /** A request that has been sent. */
    public final class Call {
        private final CompletableFuture<byte[]> response;

        private Call(CompletableFuture<byte[]> response) {
            this.response = response;
        }

        /** It completes with the response, or when the stream fails. */
        public CompletableFuture<?> done() {
            return response;
        }

        /** Nobody will wait for it. On a full line it then makes way for newer calls, unless it has begun to go. */
        public void abandon() {
            if (!response.isDone()) channel.withdraw(response);
        }

        /** If the time runs out, the stream is ended, with all its calls. */
        public Answer await(Duration timeout) throws IOException {
            if (!Futures.completesWithin(response, timeout)) reset();
            try {
                var envelope = Response.Envelope.parse(Futures.await(response, Duration.ZERO), known.get(), address);
                told = envelope.standing().view();
                learner.learn(envelope.standing().view());
                return new Answer(envelope.standing(), envelope.response());
            } catch (Malformed e) {
                throw new Declined(
                        Refusal.of(Encoding.isOtherVersion(e) ? Refusal.Reason.OTHER_VERSION : Refusal.Reason.FORGED));
            }
        }
    }

    private final RpcTransport.Channel channel;
    private final Timeouts timeouts;
    private final Address address;
    private final Supplier<View> known;
    private final Learner learner;
    private final AtomicLong waitingBytes = new AtomicLong();
    private final Platform platform = Platform.current();
    private volatile long movedAt;
    private volatile boolean closed;

    /** The view of its last answer. Ours is sent only if it is another. */
    private volatile @Nullable View told;

    public HostChannel(RpcTransport network, Address address, Supplier<View> known, Learner learner) {
        this.address = address;
        this.known = known;
        this.learner = learner;
        channel = network.connect(address);
        timeouts = network.timeouts();
    }

    public Address address() {
        return address;
    }

    /** It does not wait, so several calls can be on their way. */
    public Call send(Request request) {
        View view = known.get();
        byte[] bytes = new Request.Envelope(view.equals(told) ? View.empty(view.group()) : view, request).toBytes();
        if (waitingBytes.get() > 0 && Futures.hasPassed(timeouts.response(), movedAt)) reset();
        if (closed || waitingBytes.get() > MAX_WAITING_BYTES)
            return new Call(CompletableFuture.failedFuture(new IOException("too much is waiting")));
        if (waitingBytes.getAndAdd(bytes.length + CALL_OVERHEAD) == 0) movedAt = platform.nanoTime();
        int charge = bytes.length + CALL_OVERHEAD;
        CompletableFuture<byte[]> response = channel.call(bytes);
        var _ = response.whenComplete((_, failure) -> {
            waitingBytes.addAndGet(-charge);
            if (response.isCancelled()) return;
            movedAt = platform.nanoTime();
            // It may come back with an old disk.
            if (failure != null) told = null;
        });
        return new Call(response);
    }

    public <T extends Response> T ask(Request request, Class<T> type) throws IOException {
        return send(request).await(timeouts.response()).as(type);
    }

    /** See {@link RpcTransport.Channel#progress}. */
    public long progress() throws IOException {
        return channel.progress();
    }

    /** Fails the calls that wait. The next one opens a new stream. */
    public void reset() {
        movedAt = platform.nanoTime();
        channel.reset();
    }

    @Override
    public void close() {
        closed = true;
        channel.reset();
    }
}
