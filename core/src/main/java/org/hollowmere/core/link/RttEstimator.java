package org.hollowmere.core.link;

/**
 * A link's round-trip time (RFC 9002, section 5), and how much later than that a packet may be acknowledged without
 * having been lost. That margin follows the measured jitter, and the reordering that has been seen (RFC 8985).
 */
final class RttEstimator {
    /** Most round trips are shorter. Waiting out the others would make every lost initiation expensive. */
    private static final int INITIAL_TIMEOUT_MILLIS = 200;

    private static final int GRANULARITY_MILLIS = 4;

    /** One sample moves the estimates by at most this and a round trip, so that a stall is soon forgotten. */
    private static final int MAX_ERROR_MILLIS = 50;

    /**
     * The mean deviation over all of a router's links, which a new one starts from (RFC 9040). Most links carry too few
     * packets to learn their own, and they all share the jitter of our access line.
     */
    static final class Ensemble {
        private float deviation;
    }

    private final Ensemble ensemble;
    private float smoothed = -1;
    private float deviation;
    private float reorderWindow;
    private int latest;

    RttEstimator(Ensemble ensemble) {
        this.ensemble = ensemble;
    }

    boolean isKnown() {
        return smoothed >= 0;
    }

    int smoothed() {
        return isKnown() ? (int) smoothed : INITIAL_TIMEOUT_MILLIS;
    }

    void sample(int millis) {
        latest = millis;
        if (!isKnown()) {
            smoothed = millis;
            deviation = ensemble.deviation;
            return;
        }
        float error = Math.min(millis - smoothed, smoothed + MAX_ERROR_MILLIS);
        smoothed += error / 8;
        deviation += (Math.abs(error) - deviation) / 8;
        ensemble.deviation += (Math.min(Math.abs(error), MAX_ERROR_MILLIS) - ensemble.deviation) / 256;
    }

    /** A packet that a later one had overtaken was acknowledged after all, this long after it was sent. */
    void onReordered(long millis) {
        float late = millis - smoothed - AckTracker.MAX_ACK_DELAY_MILLIS;
        reorderWindow = Math.max(reorderWindow, Math.min(1.25f * late, smoothed));
    }

    /** Only real losses pay for a wide window, so it is they that narrow it again. */
    void onLost() {
        reorderWindow -= reorderWindow / 16;
    }

    /** How long to wait for an ack when nothing says that the packet is lost. */
    int probeTimeout() {
        return isKnown() ? (int) (smoothed + margin()) : INITIAL_TIMEOUT_MILLIS;
    }

    /** How long to wait for a packet that a later one has overtaken. A queue that is growing shows first in the latest. */
    int lossTimeout() {
        return (int) Math.max(smoothed + margin(), latest + GRANULARITY_MILLIS);
    }

    private float margin() {
        return Math.max(Math.max(4 * deviation, reorderWindow), GRANULARITY_MILLIS) + AckTracker.MAX_ACK_DELAY_MILLIS;
    }
}
