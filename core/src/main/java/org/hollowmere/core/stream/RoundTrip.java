package org.hollowmere.core.stream;

/** A smoothed round-trip time, and how long to wait before trying again. */
final class RoundTrip {
    private static final long LEAST_PATIENCE_MILLIS = 250;
    private static final long SLACK_MILLIS = 80;

    private int smoothed;
    private int deviation;

    static long patienceFor(long roundTrip) {
        return Math.max(LEAST_PATIENCE_MILLIS, roundTrip + roundTrip / 4 + SLACK_MILLIS);
    }

    void add(int millis) {
        if (smoothed == 0) {
            smoothed = millis;
            return;
        }
        deviation += (Math.abs(millis - smoothed) - deviation) / 4;
        smoothed += (millis - smoothed) / 4;
    }

    /** Zero until there is a sample. */
    int millis() {
        return smoothed;
    }

    long patience() {
        return Math.max(patienceFor(smoothed), smoothed + 3L * deviation);
    }
}
