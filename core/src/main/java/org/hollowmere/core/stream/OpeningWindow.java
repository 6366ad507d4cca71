package org.hollowmere.core.stream;

import java.util.LinkedHashMap;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.flow.RateMeter;
import org.hollowmere.core.time.ExpiringMap;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.tunnel.client.StreamRateLimiter;

/**
 * Limits how many new streams await their first receipt, once the network carries less than a destination usually sends.
 * It is a concurrency limit by Little's law: the rate of first receipts, times the wait to aim for. So it grows while
 * receipts come sooner than that, and shrinks while they come later.
 */
final class OpeningWindow {
    /** A stream that has had no receipt by then is late. It gives up its place, since its peer may be dead. */
    private static final long LATE_MILLIS = 10_000;

    /** A lookup, a round trip and a retry. */
    private static final long TARGET_MILLIS = 4_000;

    /** One or two peers may be dead or hostile, whatever the network carries. */
    private static final int MIN_LATE_PEERS = 3;

    /** Longer than a stream waits in the backlog, or all that has waited would start at once. */
    private static final long LIFTED_AFTER_MILLIS = 45_000;

    private final Timers timers;
    private final StreamRateLimiter limiter;
    private final LinkedHashMap<StreamConnection, Long> startedAt = new LinkedHashMap<>(2);
    private final ExpiringMap<Address, Boolean> latePeers;
    private final RateMeter receipts = new RateMeter(LATE_MILLIS);
    private final RateMeter late = new RateMeter(LATE_MILLIS);
    private long liftedAt = Long.MIN_VALUE;

    OpeningWindow(Timers timers, StreamRateLimiter limiter) {
        this.timers = timers;
        this.limiter = limiter;
        this.latePeers = new ExpiringMap<>(timers, 2 * LATE_MILLIS, MIN_LATE_PEERS);
    }

    boolean isLimiting() {
        return timers.now() < liftedAt;
    }

    /** Whether a stream may start. One always may, if no other has a place. */
    boolean admits() {
        removeLate();
        long now = timers.now();
        if (!isLimiting() || startedAt.size() <= receipts.perSecond(now) * TARGET_MILLIS / 1000) return true;
        if (limiter.hadQueueLately()) liftedAt = now + LIFTED_AFTER_MILLIS;
        return false;
    }

    void onStarted(StreamConnection stream) {
        removeLate();
        startedAt.put(stream, timers.now());
    }

    void onFirstReceipt(StreamConnection stream) {
        removeLate();
        if (startedAt.remove(stream) != null) receipts.add(1, timers.now());
    }

    void onEnded(StreamConnection stream) {
        startedAt.remove(stream);
    }

    private void removeLate() {
        long now = timers.now();
        while (!startedAt.isEmpty() && now - startedAt.firstEntry().getValue() >= LATE_MILLIS) {
            StreamConnection stream = startedAt.pollFirstEntry().getKey();
            if (!stream.awaitsReceipt() || !limiter.hadQueueLately()) continue;
            latePeers.put(stream.peer(), true);
            late.add(1, now);
            boolean mostAreLate = late.perSecond(now) > receipts.perSecond(now);
            if (mostAreLate && latePeers.size() >= MIN_LATE_PEERS) liftedAt = now + LIFTED_AFTER_MILLIS;
        }
    }
}
