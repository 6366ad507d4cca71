package org.hollowmere.core.tunnel.client;

import org.hollowmere.core.flow.RateMeter;

/**
 * How many streams a second a destination usually starts: the lower of two exponentially weighted moving averages over a
 * minute. One counts every stream. The other leaves out the time in which congestion harms the destination, and fades
 * slowly meanwhile, because the network may have shrunk, so that what it carried before is now too much.
 *
 * <p>A destination that starts during congestion has no such past. So its first minute counts whatever the harm, and
 * meanwhile it is assumed to have a modest rate.
 */
final class UsualRate {
    private static final long SPAN_MILLIS = 60_000;

    /** A half-life of four minutes. */
    private static final double FADE_MILLIS = 350_000;

    /** A few people in conversation. */
    private static final double ASSUMED_PER_SECOND = 0.25;

    private final long createdAt;
    private final RateMeter all = new RateMeter(SPAN_MILLIS);
    private double unharmedPerSecond;
    private long unharmedMillis;
    private long asOf;
    private long harmedUntil = Long.MIN_VALUE;

    UsualRate(long now) {
        this.createdAt = now;
        this.asOf = now;
    }

    void onStarted(long now) {
        advance(now);
        all.add(1, now);
        if (now >= harmedUntil) unharmedPerSecond += 1000.0 / SPAN_MILLIS;
    }

    void onHarm(long now, long until) {
        advance(now);
        if (!isNew(now)) harmedUntil = until;
    }

    double perSecond(long now) {
        advance(now);
        double measured =
                Math.min(unbiased(all.perSecond(now), now - createdAt), unbiased(unharmedPerSecond, unharmedMillis));
        return isNew(now) ? Math.max(measured, ASSUMED_PER_SECOND) : measured;
    }

    private boolean isNew(long now) {
        return now - createdAt < SPAN_MILLIS;
    }

    /** An average starts at zero. This corrects for that, but not so far that a first burst counts as usual. */
    private static double unbiased(double average, long observedMillis) {
        return average / -StrictMath.expm1(-Math.max((double) observedMillis / SPAN_MILLIS, 0.5));
    }

    private void advance(long now) {
        if (now == asOf) return;
        long unharmed = now - Math.clamp(harmedUntil, asOf, now);
        long harmed = now - asOf - unharmed;
        unharmedPerSecond *= StrictMath.exp(-(double) unharmed / SPAN_MILLIS - harmed / FADE_MILLIS);
        unharmedMillis += unharmed;
        asOf = now;
    }
}
