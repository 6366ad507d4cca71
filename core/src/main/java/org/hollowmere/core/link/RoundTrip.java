package org.hollowmere.core.link;

/** A link's round-trip time, and the waits that follow from it. A needless resend costs little, so they are short. */
final class RoundTrip {
    /** The least that an ack may be late by before anything is made of it. */
    static final int MARGIN_MILLIS = 20;

    /** Most round trips are shorter. Waiting out the others would make every lost initiation expensive. */
    private static final int FIRST_TIMEOUT_MILLIS = 200;

    private float smoothed = -1;
    private float deviation;
    private int latest;

    boolean isKnown() {
        return smoothed >= 0;
    }

    int smoothed() {
        return isKnown() ? (int) smoothed : FIRST_TIMEOUT_MILLIS;
    }

    void sample(int millis) {
        if (isKnown()) {
            // One pause at the far end must not slow a quiet link's repairs for minutes.
            float error = Math.min(millis - smoothed, smoothed + 50);
            deviation += (Math.abs(error) - deviation) / 4;
            smoothed += error / 8;
        } else {
            smoothed = millis;
        }
        latest = millis;
    }

    /** How long to wait for an ack when nothing says that the packet is lost. */
    int timeout() {
        return isKnown() ? (int) (smoothed + Math.max(4 * deviation, MARGIN_MILLIS)) : FIRST_TIMEOUT_MILLIS;
    }

    /** How long to wait for a packet that a later one has overtaken. */
    int overtakenTimeout() {
        return latest + Math.min((int) (8 * deviation) + 2, MARGIN_MILLIS);
    }
}
