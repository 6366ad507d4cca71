package org.hollowmere.core.flow;

import org.hollowmere.core.time.Timers;

/**
 * Limits a sender's rate once a relay reports a standing queue, much as DCQCN does. There is no limit at first, because
 * credit protects the path. Each report causes a multiplicative decrease, larger for a longer queue, and the rate then
 * grows exponentially with time. It needs no acknowledgements, so no peer can stall it, and it can go far below one
 * datagram per round trip.
 */
public final class RateController {

    /** A decrease is meant to drain the reported queue in this time. */
    private static final double DRAIN_MILLIS = 800;

    private static final double MIN_DECREASE_FACTOR = 0.4;

    /** After so many doublings the limit is lifted. */
    private static final int MAX_DOUBLINGS = 6;

    private static final long MAX_HOLD_MILLIS = 1_000;
    private static final long BURST_MILLIS = 200;

    private final Timers timers;
    private final double minRate;
    private final double firstRate;
    private final long doublingMillis;
    private final RateMeter sent = new RateMeter(1_000);
    private final RateMeter sentLately = new RateMeter(10_000);
    private double rateAtDecrease;
    private long decreasedAt;
    private long holdUntil = Long.MIN_VALUE;
    private double sendableAt;
    private boolean repeated;

    /**
     * Rates are in bytes per second. A decrease starts from at least {@code firstRate}, so that only repeated reports
     * affect a slow sender. The rate never falls below {@code minRate}.
     */
    public RateController(Timers timers, double minRate, double firstRate, long doublingMillis) {
        this.minRate = minRate;
        this.firstRate = firstRate;
        this.timers = timers;
        this.doublingMillis = doublingMillis;
        this.decreasedAt = timers.now() - MAX_DOUBLINGS * doublingMillis;
        this.sendableAt = (double) timers.now();
    }

    public boolean isLimiting() {
        return timers.now() - decreasedAt < MAX_DOUBLINGS * doublingMillis;
    }

    /** Whether its last report came while an earlier one still limited it. */
    public boolean isLimitedRepeatedly() {
        return repeated && isLimiting();
    }

    public double bytesPerSecond() {
        if (!isLimiting()) return Double.POSITIVE_INFINITY;
        return rateAtDecrease * StrictMath.pow(2, (timers.now() - decreasedAt) / (double) doublingMillis);
    }

    /** The part of the present rate that the sender has also kept up over several decreases. */
    public double sustainedBytesPerSecond() {
        return Math.min(bytesPerSecond(), sentLately.perSecond(timers.now()));
    }

    /** How long the next datagram must wait. */
    public long delayMillis() {
        return Math.max(0, (long) sendableAt - timers.now());
    }

    public void onSent(int bytes) {
        sent.add(bytes, timers.now());
        sentLately.add(bytes, timers.now());
        if (!isLimiting()) return;
        sendableAt = Math.max(sendableAt, (double) (timers.now() - BURST_MILLIS)) + 1000 * bytes / bytesPerSecond();
    }

    /** The sender holds data back until it may go at this rate. That counts as use, or each report would undo all growth. */
    public void onWanted(double bytesPerSecond) {
        sent.raiseTo(bytesPerSecond, timers.now());
    }

    /** Decreases the rate, then ignores reports until this queue has had time to drain and new reports to arrive. */
    public void onCongestion(long queueMillis) {
        long now = timers.now();
        if (now < holdUntil) return;
        // At the lowest rates datagrams are seconds apart, and the meter would take the sender for idle between them.
        boolean usesAll = isLimiting() && delayMillis() > 0;
        double inUse =
                usesAll ? bytesPerSecond() : Math.min(bytesPerSecond(), Math.max(sent.perSecond(now), firstRate));
        double factor = Math.max(MIN_DECREASE_FACTOR, DRAIN_MILLIS / (DRAIN_MILLIS + queueMillis));
        rateAtDecrease = Math.max(minRate, factor * inUse);
        repeated = isLimiting();
        decreasedAt = now;
        holdUntil = now + CoDel.INTERVAL_MILLIS + Math.min(queueMillis, MAX_HOLD_MILLIS);
    }
}
