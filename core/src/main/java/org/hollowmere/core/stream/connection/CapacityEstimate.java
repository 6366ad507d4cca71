package org.hollowmere.core.stream.connection;

import org.hollowmere.core.flow.RateMeter;

/**
 * How many of a crowd's datagrams the thread could serve in a second. It tells when a shortage of CPU has passed, so that what was
 * cut for it can be undone at once, as Eifel undoes TCP's backoff. A thread that stays slow, or a crowd that has grown, cannot.
 */
final class CapacityEstimate {
    private static final long SPAN_MILLIS = 5_000;

    /** Streams that were opened during a stall arrive together, but not at so many times their usual rate. */
    private static final double GROWN = 2;

    private static final double UNKNOWN = Double.POSITIVE_INFINITY;

    private final RateMeter served = new RateMeter(SPAN_MILLIS);
    private RateMeter peak = new RateMeter(SPAN_MILLIS);
    private int count;
    private double lastSample;
    private long sampledAt = Long.MIN_VALUE;
    private double servedBefore = UNKNOWN;
    private double openedBefore;

    void onServed(long now) {
        served.add(1, now);
        count++;
    }

    /** The share has just been cut. Only if it had been whole for a while is the load until now all that was offered. */
    void onShortage(double openedPerSecond, long now) {
        if (now >= sampledAt + SPAN_MILLIS) {
            servedBefore = served.perSecond(now);
            openedBefore = openedPerSecond;
        } else if (coversFormerLoad(sampledAt)) {
            servedBefore = UNKNOWN; // The thread could not carry what it seemed to have room for.
        }
        peak = new RateMeter(SPAN_MILLIS);
        count = 0;
        lastSample = 0;
        sampledAt = now;
    }

    /** For each second of a shortage. The thread's use is of a second that overlaps the last two, so the lesser of those counts. */
    void sample(double use, double openedPerSecond, long now) {
        double sample = 1000.0 * count / (now - sampledAt);
        if (use > 0) peak.raiseTo(Math.min(sample, lastSample) / use, now);
        if (openedPerSecond > GROWN * openedBefore) servedBefore = UNKNOWN;
        count = 0;
        lastSample = sample;
        sampledAt = now;
    }

    /** The most that it has lately shown since the share was cut. */
    double perSecond(long now) {
        return peak.perSecond(now);
    }

    boolean coversFormerLoad(long now) {
        return perSecond(now) >= servedBefore;
    }
}
