package org.hollowmere.core.netdb.client;

import org.hollowmere.core.flow.RttEstimator;

/**
 * Estimates how much longer than its tunnels' idle round trip a floodfill's reply may take, with the smoothed mean and
 * deviation of RFC 6298. Every request has its own reply key, so late replies are unambiguous samples too.
 */
final class RpcTimeout {
    /** Allows for the links between the two tunnels, and for one retransmission on them. */
    private static final long MIN_MILLIS = 450;

    /** So that a lookup has time for a few rounds. */
    private static final long MAX_MILLIS = 3_000;

    private final RttEstimator excess = new RttEstimator(1 / 8f, 1 / 4f);

    RpcTimeout() {
        excess.start(MIN_MILLIS / 2f, 0);
    }

    void onReply(long excessMillis) {
        excess.add((float) Math.clamp(excessMillis, 0, MAX_MILLIS));
    }

    /** Whether most replies come, but seconds late. */
    boolean areMostLate() {
        return excess.mean() >= MAX_MILLIS / 3f;
    }

    /** About the 95th percentile, the usual point at which to hedge a request. */
    long millis(long reportedQueueMillis) {
        return Math.clamp(
                Math.max((long) (excess.mean() + 2 * excess.deviation()), MIN_MILLIS + 2 * reportedQueueMillis),
                MIN_MILLIS,
                MAX_MILLIS);
    }
}
