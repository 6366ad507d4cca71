package org.hollowmere.core.time;

/**
 * When an accepted message is given up, on a stream of any kind (promise 1).
 *
 * <p>A router with a hundredth of a core stands still for ten seconds in one garbage collection, and no order of its work helps
 * then. Its turns are late long before that. So the later they are, the sooner it gives up, also what it had accepted before.
 */
public final class OutcomeDeadline {
    /** Every accepted message is delivered or fails within this time. */
    public static final long PROMISED_MILLIS = 60_000;

    /** Leaves time for the failure to reach the application, which has taken 5 s on an overloaded machine. */
    public static final long FAIL_AFTER_MILLIS = PROMISED_MILLIS - 8_000;

    /** Even with the worst error in both clocks, the receiver hands over no message after that time. */
    public static final long HAND_OVER_WITHIN_MILLIS = FAIL_AFTER_MILLIS - 2 * NetworkTime.MAX_ERROR_MILLIS - 1_000;

    /** How long a message may wait to be accepted. Its request may have spent some of the 60 s in a socket. */
    public static final long REFUSE_AFTER_MILLIS = PROMISED_MILLIS - 5_000;

    private static final long HARMLESS_LAG_MILLIS = 150;

    /** The longest stall of a starved thread was up to so many times its usual lag. */
    private static final int LAGS_IN_A_STALL = 30;

    private static final long MOST_EARLIER_MILLIS = 17_000;
    private static final long LOOK_EVERY_MILLIS = 1_000;

    private final NetworkTime time;
    private final long acceptedAt;
    private final long jumpedBefore;
    private long handOverBy = Timers.NEVER;

    /** For a message that is accepted {@code now}, by the monotonic clock. */
    public OutcomeDeadline(NetworkTime time, long now) {
        this.time = time;
        acceptedAt = now;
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
        return Math.min(acceptedAt + FAIL_AFTER_MILLIS, countingSuspends) - earlierMillis(time.lagMillis());
    }

    /** When to ask {@link #failsAt} again, since the lag may grow. */
    public long lookAgainAt(long now) {
        return lookAgainAt(acceptedAt + FAIL_AFTER_MILLIS, now);
    }

    /** By how much a router with this {@linkplain NetworkTime#lagMillis lag} brings forward an answer that must not be late. */
    public static long earlierMillis(long lagMillis) {
        return Math.clamp(LAGS_IN_A_STALL * (lagMillis - HARMLESS_LAG_MILLIS), 0, MOST_EARLIER_MILLIS);
    }

    /** When to look at the lag again, for an answer that without any is due at {@code usuallyAt}. */
    public static long lookAgainAt(long usuallyAt, long now) {
        return Math.clamp(now + LOOK_EVERY_MILLIS, usuallyAt - MOST_EARLIER_MILLIS, usuallyAt);
    }

    private long greatestAge(long now) {
        return now - acceptedAt + time.jumpedForwardMillis() - jumpedBefore;
    }
}
