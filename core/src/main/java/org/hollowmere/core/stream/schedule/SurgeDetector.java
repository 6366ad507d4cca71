package org.hollowmere.core.stream.schedule;

import org.hollowmere.core.flow.RateMeter;
import org.hollowmere.core.time.Timers;

/** Tells whether a destination asks for far more streams than usual. One that does not is the victim of a surge, and no cause. */
final class SurgeDetector {
    private static final long USUAL_SPAN_MILLIS = 120_000;
    private static final double SURGE_FACTOR = 2;

    private final Timers timers;
    private final long spanMillis;
    private final long createdAt;
    private final RateMeter usual = new RateMeter(USUAL_SPAN_MILLIS);
    private final RateMeter recent;
    private final RateMeter recentWithoutRetries;

    SurgeDetector(Timers timers, long spanMillis) {
        this.timers = timers;
        this.spanMillis = spanMillis;
        this.createdAt = timers.now();
        this.recent = new RateMeter(spanMillis);
        this.recentWithoutRetries = new RateMeter(spanMillis);
    }

    /** Returns whether the stream is part of a surge. A surge of retries makes no stream to another peer part of one. */
    boolean onRequested(boolean isRetry) {
        long now = timers.now();
        usual.add(1, now);
        recent.add(1, now);
        if (!isRetry) recentWithoutRetries.add(1, now);
        // A first burst must not count as usual.
        double usualPerSecond = usual.perSecond(now, Math.max(now - createdAt, 2 * spanMillis));
        return (isRetry ? recent : recentWithoutRetries).perSecond(now) > SURGE_FACTOR * usualPerSecond;
    }
}
