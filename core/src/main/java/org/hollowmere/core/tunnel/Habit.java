package org.hollowmere.core.tunnel;

/** What a destination usually sends. The last seconds do not count, since they may be the start of a surge. */
final class Habit {
    private static final long PERIOD_MILLIS = 5_000;
    private static final int PERIODS = 14;
    private static final int TOO_RECENT = 2;
    /** So that a newcomer's first burst is not taken for a habit. */
    private static final int LEAST_PERIODS = 4;

    private final int[] cells = new int[PERIODS];
    private int periods;
    private long periodEnds;

    Habit(long now) {
        periodEnds = now + PERIOD_MILLIS;
    }

    void onCell(long now) {
        catchUp(now);
        cells[periods % PERIODS]++;
    }

    double cellsPerSecond(long now) {
        catchUp(now);
        int counted = 0;
        long sum = 0;
        for (int period = Math.max(0, periods - PERIODS + 1); period < periods - TOO_RECENT; period++, counted++) {
            sum += cells[period % PERIODS];
        }
        return sum * 1000.0 / PERIOD_MILLIS / Math.max(counted, LEAST_PERIODS);
    }

    private void catchUp(long now) {
        periodEnds = Math.max(periodEnds, now - PERIODS * PERIOD_MILLIS);
        for (; now >= periodEnds; periodEnds += PERIOD_MILLIS) cells[++periods % PERIODS] = 0;
    }
}
