package org.hollowmere.core.stream.schedule;

import java.util.function.BooleanSupplier;
import org.hollowmere.core.time.Timers;

/**
 * A circuit breaker. It holds a destination's messages back while routers are overloaded, since what is accepted then times
 * out, and its retries keep them so. A few late neighbours can look like overload. So now and then one message goes as a trial, and
 * all go while this destination's own are arriving promptly.
 */
final class OverloadBreaker {
    private static final long PROMPT_MILLIS = 3_000;

    /** Queues mostly drain sooner once all hold back. A new stream is refused after 30 s. */
    private static final long TRIAL_AFTER_MILLIS = 25_000;

    /** By then the last trial has its outcome. */
    private static final long TRIAL_EVERY_MILLIS = 60_000;

    /** A message that waits asks more often than this. */
    private static final long STILL_WAITING_MILLIS = 5_000;

    private final Timers timers;
    private final BooleanSupplier overloaded;
    private long worksUntil = Long.MIN_VALUE;
    private long trialAt = Long.MIN_VALUE;
    private long heldAt = Long.MIN_VALUE;

    OverloadBreaker(Timers timers, BooleanSupplier overloaded) {
        this.timers = timers;
        this.overloaded = overloaded;
    }

    /** @param silentMillis for how long nothing has arrived, though something should have */
    boolean admits(long silentMillis) {
        long now = timers.now();
        if (!overloaded.getAsBoolean() || (now < worksUntil && silentMillis < PROMPT_MILLIS)) return true;
        if (now > heldAt + STILL_WAITING_MILLIS) trialAt = Math.max(trialAt, now + TRIAL_AFTER_MILLIS);
        heldAt = now;
        return now >= trialAt;
    }

    void onAccepted() {
        if (timers.now() == heldAt && heldAt >= trialAt) trialAt = timers.now() + TRIAL_EVERY_MILLIS;
    }

    void onArrived(long roundTripMillis) {
        if (!overloaded.getAsBoolean()) return;
        worksUntil = roundTripMillis < PROMPT_MILLIS ? timers.now() + TRIAL_EVERY_MILLIS : Long.MIN_VALUE;
    }
}
