package org.hollowmere.core.stream.schedule;

import org.hollowmere.core.flow.RttEstimator;

/**
 * A smoothed round trip and its variation (RFC 9002, section 5). The timeout starts lower than that RFC's three round
 * trips, since a spurious timeout only causes a cheap retry on another route.
 */
public final class StreamRtt {
    private static final long MIN_TIMEOUT_MILLIS = 250;

    /** One very late ACK inflates the variation, and a message must still get several attempts before its deadline. */
    private static final long MAX_TIMEOUT_MILLIS = 12_000;

    private static final long GRANULARITY_MILLIS = 80;

    private final RttEstimator estimate = new RttEstimator(1 / 4f, 1 / 4f);

    /** The timeout for a round trip of which nothing else is known. */
    public static long timeoutFor(long roundTrip) {
        return Math.clamp(roundTrip + roundTrip / 4 + GRANULARITY_MILLIS, MIN_TIMEOUT_MILLIS, MAX_TIMEOUT_MILLIS);
    }

    public void add(int millis) {
        estimate.add(millis);
    }

    /** Zero until there is a sample. */
    public int millis() {
        return (int) estimate.mean();
    }

    public long timeoutMillis() {
        return Math.min(
                Math.max(timeoutFor(millis()), millis() + (long) (4 * estimate.deviation())), MAX_TIMEOUT_MILLIS);
    }
}
