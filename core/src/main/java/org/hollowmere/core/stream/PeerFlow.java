package org.hollowmere.core.stream;

import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.hollowmere.core.time.RestartTimers;
import org.hollowmere.core.flow.CongestionWindow;
import org.hollowmere.core.flow.RetryBudget;
import org.hollowmere.core.garlic.LeaseSet;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.tunnel.cell.CellFormat;
import org.hollowmere.core.tunnel.cell.Lease;

/** What a destination's streams to one address share, as in RFC 3124: their turns, their windows and their retries. */
final class PeerFlow {
    /** As much as a gateway can hold. */
    private static final int FIRST_WINDOW = 128 * CellFormat.MAX_DATAGRAM;

    /** A gateway reserves nothing for one sender, and a crowd's least rates add up. */
    private static final double LEAST_BYTES_PER_SECOND = 100;

    /** The lease of a window that has been idle for so long is probably no longer used. */
    private static final long IN_USE_MILLIS = 10_000;

    private static final long OVERFLOW_MEMORY_MILLIS = 10_000;

    private static final class Gateway {
        final CongestionWindow window;
        long usedAt;

        Gateway(CongestionWindow window) {
            this.window = window;
        }
    }

    /** So that a few streams try for all, while the peer is silent. */
    final RetryBudget retries;

    private final Timers timers;
    private final StreamRtt roundTrips;
    private final Consumer<ReadyQueue> onSendable;
    private final Map<Lane, ReadyQueue> queues = new EnumMap<>(Lane.class);

    /** By lease, the last used last. */
    private final LinkedHashMap<Long, Gateway> gateways = new LinkedHashMap<>(2);

    private long overflowedAt = Long.MIN_VALUE;
    private long lookupTurnAt = Long.MIN_VALUE;
    private long foundAt = Long.MIN_VALUE;
    private long foundVersion;

    PeerFlow(Timers timers, StreamRtt roundTrips, Consumer<ReadyQueue> onSendable) {
        this.timers = timers;
        this.roundTrips = roundTrips;
        this.onSendable = onSendable;
        this.retries = new RetryBudget(timers);
    }

    ReadyQueue queue(Lane lane) {
        return queues.computeIfAbsent(lane, _ -> new ReadyQueue(timers, roundTrips, lane));
    }

    Iterable<ReadyQueue> queues() {
        return queues.values();
    }

    boolean hasRoomAt(Lease lease) {
        Gateway gateway = gateways.get(lease.id());
        return gateway == null || gateway.window.hasRoom();
    }

    /** The window for what is being sent to this lease. */
    CongestionWindow windowAt(Lease lease) {
        Gateway gateway = gateways.get(lease.id());
        if (gateway == null) {
            gateway = new Gateway(new CongestionWindow(
                    timers, FIRST_WINDOW, LEAST_BYTES_PER_SECOND, () -> IN_USE_MILLIS, this::onRoom));
        }
        gateway.usedAt = timers.now();
        gateways.putLast(lease.id(), gateway);
        if (gateways.size() > LeaseSet.MAX_LEASES) gateways.pollFirstEntry();
        return gateway.window;
    }

    /** What its gateways take from us. It is unlimited until all that are in use have reported queues. */
    double bytesPerSecond() {
        double sum = 0;
        for (Gateway gateway : gateways.values()) {
            if (timers.now() - gateway.usedAt > IN_USE_MILLIS) continue;
            sum += gateway.window.isReduced() ? gateway.window.bytesPerSecond() : Double.POSITIVE_INFINITY;
        }
        return sum == 0 ? Double.POSITIVE_INFINITY : sum;
    }

    boolean isBusy() {
        return Double.isFinite(bytesPerSecond());
    }

    /** A gateway was busy for a stream with much in flight. */
    void onOverflow() {
        overflowedAt = timers.now();
    }

    /** Whether a transfer to this peer is filling its gateways. Its window overflows them every few round trips. */
    boolean isOverflowing() {
        return timers.now() < overflowedAt + OVERFLOW_MEMORY_MILLIS;
    }

    /** Allows an occasional lookup of this peer even when the retry budget is empty. */
    boolean takeLookupTurn() {
        if (timers.now() < lookupTurnAt) return false;
        lookupTurnAt = timers.now() + RestartTimers.MAX_LOOKUP_PAUSE;
        return true;
    }

    void onFound(long version) {
        foundVersion = version;
        foundAt = timers.now();
    }

    /** Whether a lookup has found a version above {@code newerThan} after that time, so that the cache has it. */
    boolean wasFoundAfter(long time, long newerThan) {
        return foundAt > time && foundVersion > newerThan;
    }

    long lookupTurnAt() {
        return lookupTurnAt;
    }

    private void onRoom() {
        queues.values().forEach(onSendable);
    }
}
