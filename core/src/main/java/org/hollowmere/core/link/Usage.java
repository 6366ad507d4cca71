package org.hollowmere.core.link;

/** The share of the last few seconds that a line has spent sending. */
final class Usage {
    private static final double SMOOTHING_MILLIS = 2_000;
    private static final long PERIOD_MILLIS = 100;

    private double share;
    private long busyNanos;
    private long periodBegan;

    Usage(long now) {
        periodBegan = now;
    }

    void onSent(long nanos, long now) {
        catchUp(now);
        busyNanos += nanos;
    }

    double share(long now) {
        catchUp(now);
        return share;
    }

    private void catchUp(long now) {
        long passed = now - periodBegan;
        if (passed < PERIOD_MILLIS) return;
        share = (share * SMOOTHING_MILLIS + busyNanos / 1e6) / (SMOOTHING_MILLIS + passed);
        busyNanos = 0;
        periodBegan = now;
    }
}
