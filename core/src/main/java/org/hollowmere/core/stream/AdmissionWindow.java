package org.hollowmere.core.stream;

import java.util.LinkedHashSet;
import java.util.List;
import org.hollowmere.core.time.Timer;
import org.hollowmere.core.time.Timers;

/**
 * Limits the bytes that a destination accepts for one peer, while that peer's gateways are too busy to deliver them in
 * time. It is an adaptive concurrency limit (AIMD on the wait). A rate cannot do this job: among a hundred senders it
 * would have to be so low that accepted messages had too few tries.
 *
 * <p>Even one message from each sender may be too much. So a late one is followed by a rest, which grows with the square
 * of its wait. Waits then grow only with the square root of the number of senders.
 */
final class AdmissionWindow {
    /** A round trip and two retries. */
    private static final long LATE_MILLIS = 4_000;

    /** One sender can take this long through a narrow gateway, with no crowd to make way for. */
    private static final long REST_FROM_MILLIS = 5_000;

    /** Much longer than a rest, or all that has waited would be accepted at once. */
    private static final long LIFTED_AFTER_MILLIS = 45_000;

    /** The overload may be over by then, and a waiting application should get its turn. */
    private static final long MAX_REST_MILLIS = 20_000;

    /** A peer that holds this much has a transfer, which fills gateways by design, and whose route's window limits it. */
    private static final int TRANSFER_BYTES = 256 << 10;

    private final Timers timers;
    private final Timer reopening;
    private final LinkedHashSet<StreamConnection> waiting = new LinkedHashSet<>(2);
    private double bytes;
    private long busyAt = Long.MIN_VALUE;
    private long cutAt = Long.MIN_VALUE;
    private long restUntil = Long.MIN_VALUE;

    AdmissionWindow(Timers timers) {
        this.timers = timers;
        this.reopening = timers.timer(this::offerRoom);
    }

    /** {@code held} is what has been accepted for the peer, and has yet to arrive. If false, the stream is called back. */
    boolean admits(StreamConnection stream, long held) {
        if (!isLimiting() || held >= TRANSFER_BYTES) return true;
        if (timers.now() >= restUntil && held < bytes) return true;
        waiting.add(stream);
        reopening.noLaterThan(timers.now() < restUntil ? restUntil : busyAt + LIFTED_AFTER_MILLIS);
        return false;
    }

    /** A gateway has dropped a datagram of a stream whose oldest message has been on its way this long. */
    void onBusy(long waitedMillis, long held) {
        long now = timers.now();
        if (held >= TRANSFER_BYTES) return;
        if (!isLimiting()) bytes = (double) Math.max(held, Fragment.MAX_BYTES);
        busyAt = now;
        if (waitedMillis < LATE_MILLIS || now < cutAt + LATE_MILLIS) return;
        cutAt = now;
        bytes = Math.max(Math.min(bytes, (double) held) / 2, Fragment.MAX_BYTES);
        long excess = waitedMillis - REST_FROM_MILLIS;
        if (bytes > Fragment.MAX_BYTES || excess <= 0) return;
        restUntil = Math.max(restUntil, now + Math.min(excess * excess / LATE_MILLIS, MAX_REST_MILLIS));
    }

    void onArrived(long waitedMillis, long size) {
        if (waitedMillis < LATE_MILLIS) bytes += size / 2.0;
        onFreed();
    }

    void onEnded(StreamConnection stream) {
        waiting.remove(stream);
        onFreed();
    }

    private void onFreed() {
        if (!waiting.isEmpty()) reopening.after(0);
    }

    boolean isLimiting() {
        return timers.now() < busyAt + LIFTED_AFTER_MILLIS;
    }

    /** Streams that still find no room come back in the same order. */
    private void offerRoom() {
        List<StreamConnection> inOrder = List.copyOf(waiting);
        waiting.clear();
        inOrder.forEach(StreamConnection::offerRoom);
    }
}
