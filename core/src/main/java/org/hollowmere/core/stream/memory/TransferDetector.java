package org.hollowmere.core.stream.memory;

import org.hollowmere.core.flow.RateMeter;

/** Notices when one direction of a stream has more to carry than small tunnels pass in a moment. Both ends keep one. */
public final class TransferDetector {
    /** Wide tunnels take about a second to build, and a page is there by then. */
    private static final int FROM_BYTES = 256 << 10;

    private static final long SPAN_MILLIS = 2_000;

    /** Longer than the longest message takes on a slow line. */
    private static final long LASTS_MILLIS = 10_000;

    private final RateMeter begun = new RateMeter(SPAN_MILLIS);
    private long until = Long.MIN_VALUE;

    /** A message of this size has been accepted, or has begun to arrive. */
    public void onMessage(int bytes, long now) {
        begun.add(bytes, now);
        if (begun.recentTotal(now) >= FROM_BYTES) onTransfer(now);
    }

    public void onTransfer(long now) {
        until = now + LASTS_MILLIS;
    }

    public boolean isUnderWay(long now) {
        return now < until;
    }
}
