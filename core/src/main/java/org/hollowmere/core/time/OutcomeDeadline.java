package org.hollowmere.core.time;

/**
 * When an accepted message is given up, on a stream of any kind (promise 1). Its timer must be {@linkplain Timers#urgent
 * urgent}.
 *
 * <p>A router that is running late allows a message less time, to have more for reporting its failure. That is decided at
 * acceptance, since the receiver is told the deadline and must hand over nothing after the sender has given up.
 */
public final class OutcomeDeadline {
    /** Every accepted message is delivered or fails within this time. */
    public static final long PROMISED_MILLIS = 60_000;

    /** Leaves time for the failure to reach the application, which has taken 5 s on an overloaded machine. */
    public static final long FAIL_AFTER_MILLIS = PROMISED_MILLIS - 8_000;

    /** Even with the worst error in both clocks, the receiver hands over no message after the sender has failed it. */
    public static final long HAND_OVER_WITHIN_MILLIS = FAIL_AFTER_MILLIS - 2 * NetworkTime.MAX_ERROR_MILLIS - 1_000;

    private static final long HARMLESS_LAG_MILLIS = 1_000;

    /** The lag may grow, and many failures take several turns to write. */
    private static final int SPARE_LAGS = 4;

    private static final long MOST_CUT_MILLIS = 12_000;

    private final NetworkTime time;
    private final long countedFrom;
    private final long jumpedBefore;
    private long handOverBy = Timers.NEVER;

    /** For a message that is accepted {@code now}, by the monotonic clock. */
    public OutcomeDeadline(NetworkTime time, long now) {
        this.time = time;
        countedFrom = now - Math.clamp(SPARE_LAGS * (time.lagMillis() - HARMLESS_LAG_MILLIS), 0, MOST_CUT_MILLIS);
        jumpedBefore = time.jumpedForwardMillis();
        // Fix it now if possible, since the monotonic clock stops while the machine is suspended.
        if (time.isSynchronised()) handOverBy(now);
    }

    /** In network time, which must be synchronised at the first call. */
    public long handOverBy(long now) {
        if (handOverBy == Timers.NEVER) handOverBy = time.earliest() - greatestAge(now) + HAND_OVER_WITHIN_MILLIS;
        return handOverBy;
    }

    /**
     * By the monotonic clock. That does not count a suspend, but the network time does. Without that, jumps of the wall
     * clock count, once peers have had a moment to show that they were only steps.
     */
    public long failsAt(long now) {
        long countingSuspends = time.isSynchronised()
                ? now + handOverBy(now) - time.earliest() + FAIL_AFTER_MILLIS - HAND_OVER_WITHIN_MILLIS
                : Math.max(now + FAIL_AFTER_MILLIS - greatestAge(now), time.suspendPresumedAt());
        return Math.min(countedFrom + FAIL_AFTER_MILLIS, countingSuspends);
    }

    private long greatestAge(long now) {
        return now - countedFrom + time.jumpedForwardMillis() - jumpedBefore;
    }
}
