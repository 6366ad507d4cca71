package org.hollowmere.mail.hosts;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.store.client.Assurance;
import org.hollowmere.store.client.Patience;
import org.hollowmere.store.client.Receipts;
import org.hollowmere.store.platform.Futures;
import org.hollowmere.store.platform.Signal;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.rpc.RpcTransport;
import org.jspecify.annotations.Nullable;

/**
 * Merges the short writes of several threads into one request. A request costs three datagrams at each host besides its
 * records, so without this a mailbox that takes a few short messages a second would fill a thin line.
 *
 * <p>While round trips are about as short as ever, up to eight requests go in each. Once they have doubled, it follows
 * Nagle's algorithm: one request at a time.
 */
final class WriteCombiner {
    /** Of a request's records. It leaves room for a view and the deadlines. */
    static final int MAX_BYTES = RpcTransport.SHORT_BYTES - (2 << 10);

    private static final int REQUESTS_PER_ROUND_TRIP = 8;

    /** Less than this is noise, and so is a pause of this length on a congested path. */
    private static final long JITTER_NANOS = Duration.ofMillis(100).toNanos();

    private static final long SOONEST_HEDGE_NANOS = Duration.ofSeconds(1).toNanos();
    private static final long LATEST_HEDGE_NANOS = Duration.ofSeconds(8).toNanos();

    @FunctionalInterface
    interface Sender {
        Receipts write(List<Entry> entries, byte[] credential, Patience patience) throws InterruptedIOException;
    }

    private final class Request {
        final List<Entry> entries = new ArrayList<>();
        final WireWriter credential = new WireWriter();
        final CompletableFuture<Receipts> receipts = new CompletableFuture<>();
        final Signal changed = new Signal();
        long endsAt = clock.getAsLong();
        long sentAt;
    }

    private final Sender sender;
    private final LongSupplier clock;
    /** The one that still takes records. The thread that began it sends it. */
    private @Nullable Request open;

    private int inFlight;
    private long lastSentAt;
    private long lastEndedAt;
    private long roundTrip;
    /** A mailbox that starts in a surge never sees an idle path, which is not slower than this. */
    private long leastRoundTrip = Duration.ofSeconds(1).toNanos();

    /** @param clock in nanoseconds */
    WriteCombiner(Sender sender, LongSupplier clock) {
        this.clock = clock;
        lastEndedAt = clock.getAsLong();
        this.sender = sender;
    }

    static int bytesOf(List<Entry> entries) {
        return entries.stream().mapToInt(entry -> entry.bytes().length).sum();
    }

    /** Credentials are joined. A request has the longest limit of its writes. */
    Receipts write(List<Entry> entries, byte[] credential, Duration limit) throws IOException {
        Request request;
        int first;
        synchronized (this) {
            if (open != null && bytesOf(open.entries) + bytesOf(entries) > MAX_BYTES) {
                open.changed.raise();
                open = null;
            }
            if (open == null) open = new Request();
            request = open;
            first = request.entries.size();
            request.entries.addAll(entries);
            request.credential.bytes(credential);
            request.endsAt += Math.max(0, clock.getAsLong() + limit.toNanos() - request.endsAt);
        }
        if (first == 0) send(request);
        return Futures.await(request.receipts).between(first, first + entries.size());
    }

    synchronized boolean isIdle() {
        return inFlight == 0;
    }

    /** While the way is congested, a write goes to two hosts, and the third copies it from them. */
    synchronized Patience patience(Duration limit) {
        long hedgeAfter = isCongested() ? Math.clamp(roundTrip, SOONEST_HEDGE_NANOS, LATEST_HEDGE_NANOS) : 0;
        return new Patience(Assurance.CONFIRMED, Assurance.CONFIRMED, limit, Duration.ofNanos(hedgeAfter));
    }

    private void send(Request request) {
        awaitTurn(request);
        try {
            Receipts receipts = sender.write(
                    request.entries,
                    request.credential.toBytes(),
                    patience(Duration.ofNanos(request.endsAt - request.sentAt)));
            onEnded(request, clock.getAsLong() - request.endsAt < 0);
            request.receipts.complete(receipts);
        } catch (InterruptedIOException | RuntimeException e) {
            onEnded(request, false);
            request.receipts.completeExceptionally(e);
            if (e instanceof RuntimeException bug) throw bug;
        }
    }

    /** A request that is full goes at once. */
    private void awaitTurn(Request request) {
        try {
            for (long wait; (wait = takeTurn(request, false)) > 0; )
                Futures.await(request.changed, Duration.ofMillis(Math.ceilDiv(wait, 1_000_000)));
        } catch (InterruptedIOException _) {
            takeTurn(request, true);
        }
    }

    /** Returns 0 if it has, and otherwise how long it must wait. */
    private synchronized long takeTurn(Request request, boolean atOnce) {
        long wait = open == request && !atOnce ? dueAt() - clock.getAsLong() : 0;
        if (wait > 0) return wait;
        if (open == request) open = null;
        inFlight++;
        request.sentAt = lastSentAt = clock.getAsLong();
        return 0;
    }

    synchronized boolean isCongested() {
        return roundTrip / 2 - JITTER_NANOS > leastRoundTrip;
    }

    private long dueAt() {
        // Nothing is known before the first answer, and after a restart all that has waited arrives at once.
        if (roundTrip == 0 && inFlight > 0) return lastSentAt + 2 * leastRoundTrip;
        if (!isCongested()) return inFlight == 0 ? lastEndedAt : lastSentAt + roundTrip / REQUESTS_PER_ROUND_TRIP;
        // The pause is for the next writes of those that the last request has just answered.
        return inFlight == 0 ? lastEndedAt + JITTER_NANOS : lastSentAt + 2 * roundTrip;
    }

    private synchronized void onEnded(Request request, boolean wasAnswered) {
        inFlight--;
        lastEndedAt = clock.getAsLong();
        if (open != null) open.changed.raise();
        if (!wasAnswered) return;
        long sample = lastEndedAt - request.sentAt;
        leastRoundTrip = Math.min(leastRoundTrip, sample);
        roundTrip = roundTrip == 0 ? sample : roundTrip + (sample - roundTrip) / 4;
    }
}
