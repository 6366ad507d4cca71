package org.hollowmere.core.link;

/** Steers toward a small standing queue on the way to the neighbour, as Copa and LEDBAT do. */
final class QueueDelayWindow extends CongestionWindow {
    private static final int TARGET_MILLIS = 50;
    private static final double GROWTH = 0.25;

    @Override
    double nextSize(long now) {
        // A link that does not fill its window is not what fills a queue, and has not shown that it could use more.
        if (!wasFull) return size;
        slowStart &= minQueue < TARGET_MILLIS / 2;
        if (slowStart) return 2.0 * size;
        if (minQueue <= TARGET_MILLIS)
            return size + PACKET + GROWTH * size * (TARGET_MILLIS - minQueue) / TARGET_MILLIS;
        return size * Math.max(0.5, 1 - 0.5 * (minQueue - TARGET_MILLIS) / Math.max(minRtt, minQueue));
    }
}
