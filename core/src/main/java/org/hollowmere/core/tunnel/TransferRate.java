package org.hollowmere.core.tunnel;

import org.hollowmere.core.time.Timers;

/** How fast transfers may go in a crowded network: half of what was being sent when relays complained, and growing. */
final class TransferRate {
    private static final double SMOOTHING_MILLIS = 2_000;
    private static final long HALVES_AT_MOST_EVERY_MILLIS = 1_000;
    private static final double DOUBLES_EVERY_MILLIS = 6_000;

    private final Timers timers;
    private double sending;
    private long sentAt;
    private double rate = Double.POSITIVE_INFINITY;
    private long halvedAt;

    TransferRate(Timers timers) {
        this.timers = timers;
        this.sentAt = timers.now();
        this.halvedAt = timers.now() - HALVES_AT_MOST_EVERY_MILLIS;
    }

    void onCell() {
        sending = sending() + 1000 / SMOOTHING_MILLIS;
        sentAt = timers.now();
    }

    void halve(double least) {
        if (timers.now() - halvedAt < HALVES_AT_MOST_EVERY_MILLIS) return;
        rate = Math.max(least, Math.min(cellsPerSecond(), sending()) / 2);
        halvedAt = timers.now();
    }

    double cellsPerSecond() {
        return rate * StrictMath.pow(2, (timers.now() - halvedAt) / DOUBLES_EVERY_MILLIS);
    }

    private double sending() {
        return sending / (1 + (timers.now() - sentAt) / SMOOTHING_MILLIS);
    }
}
