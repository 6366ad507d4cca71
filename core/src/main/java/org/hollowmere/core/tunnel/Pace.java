package org.hollowmere.core.tunnel;

/** Tells a tunnel that crawls from one that is merely busy: it is nearly always full, and yet carries little. */
final class Pace {
    private static final long PERIOD_MILLIS = 6_000;
    private static final double MOSTLY = 0.7;
    /** A sixth of what a line of 1 Mbit/s carries. */
    private static final int LEAST_CELLS_PER_SECOND = 15;

    private long periodBegan;
    private long changedAt;
    private boolean full;
    private long fullMillis;
    private int cells;

    Pace(long now) {
        periodBegan = now;
    }

    void onCell() {
        cells++;
    }

    /** Notes whether the tunnel is full now, and says whether a period has just ended in which it crawled. */
    boolean hasCrawled(long now, boolean fullNow) {
        if (full) fullMillis += now - changedAt;
        full = fullNow;
        changedAt = now;
        long period = now - periodBegan;
        if (period < PERIOD_MILLIS) return false;
        boolean crawled = fullMillis > MOSTLY * period && cells * 1000L < LEAST_CELLS_PER_SECOND * period;
        periodBegan = now;
        fullMillis = 0;
        cells = 0;
        return crawled;
    }
}
