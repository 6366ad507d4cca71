package org.hollowmere.core.link;

import org.hollowmere.core.flow.RttEstimator;

/**
 * A link's round-trip time (RFC 9002, section 5), and how much later than that a packet may be acknowledged without
 * having been lost. That margin follows the measured jitter, and the reordering that has been seen (RFC 8985).
 */
final class LinkRtt {
    /** Most round trips are shorter. A timeout that covered all of them would make every lost initiation expensive. */
    private static final int INITIAL_TIMEOUT_MILLIS = 200;

    /** By way of a satellite. A link that was dialled while everything was late has never been timed without that. */
    private static final int LONGEST_ROUTE_MILLIS = 800;

    private static final int MILLIS_PER_CREEP = 200;
    private static final int GRANULARITY_MILLIS = 4;

    /**
     * A sample's error is capped at this plus one round trip, so that a stall does not inflate the estimates for long.
     */
    private static final int MAX_ERROR_MILLIS = 50;

    /**
     * The mean deviation over all of a router's links, which a new one starts from (RFC 9040). Most links carry too few
     * packets to learn their own, and they all share the jitter of our access line.
     */
    static final class Ensemble {
        private float deviation;
    }

    private final Ensemble ensemble;
    private final RttEstimator estimate = new RttEstimator(1 / 8f, 1 / 8f);
    private float reorderWindow;
    private boolean hasReordered;
    private int latest;
    private int least = Integer.MAX_VALUE;
    private long leastAt;

    LinkRtt(Ensemble ensemble) {
        this.ensemble = ensemble;
    }

    boolean isKnown() {
        return estimate.isKnown();
    }

    int smoothed() {
        return isKnown() ? (int) estimate.mean() : INITIAL_TIMEOUT_MILLIS;
    }

    int latest() {
        return latest;
    }

    void sample(int millis) {
        latest = millis;
        if (!isKnown()) {
            estimate.start(millis, ensemble.deviation);
            return;
        }
        float error = Math.min(millis - estimate.mean(), estimate.mean() + MAX_ERROR_MILLIS);
        estimate.add(estimate.mean() + error);
        ensemble.deviation += (Math.min(Math.abs(error), MAX_ERROR_MILLIS) - ensemble.deviation) / 256;
    }

    /** By how much the latest sample exceeds the least. That creeps upwards, since the route may have become longer. */
    int takeExcess(long now) {
        long base = least == Integer.MAX_VALUE ? latest : least + (now - leastAt) / MILLIS_PER_CREEP;
        if (latest <= base) {
            least = latest;
            leastAt = now;
        }
        return (int) Math.max(0, latest - Math.min(base, LONGEST_ROUTE_MILLIS));
    }

    /** A packet that a later one had overtaken was acknowledged after all, this long after it was sent. */
    void onReordered(long millis) {
        hasReordered = true;
        float late = millis - estimate.mean() - org.hollowmere.core.time.K.sw("delay",20);
        reorderWindow = Math.max(reorderWindow, Math.min(1.25f * late, estimate.mean()));
    }

    /** A wide reordering window delays the detection of real losses, so each real loss narrows it. */
    void onLost() {
        reorderWindow -= reorderWindow / 16;
    }

    /** How long to wait for an ack when nothing says that the packet is lost. */
    int probeTimeout() {
        return isKnown()
                ? (int) (estimate.mean() + margin() + org.hollowmere.core.time.K.sw("delay",20))
                : org.hollowmere.core.time.K.sw("dial",200);
    }

    /**
     * How long to wait for a packet after a later one was acknowledged. The latest sample is a lower bound, since it
     * shows a growing queue first. The ack delay is added only on a path that reorders: see {@link AckTracker}.
     */
    int lossTimeout() {
        int ackDelay = hasReordered ? org.hollowmere.core.time.K.sw("delay",20) : 0;
        return (int) Math.max(estimate.mean() + margin() + ackDelay, latest + GRANULARITY_MILLIS);
    }

    private float margin() {
        return Math.max(Math.max(4 * estimate.deviation(), reorderWindow), GRANULARITY_MILLIS);
    }
}
