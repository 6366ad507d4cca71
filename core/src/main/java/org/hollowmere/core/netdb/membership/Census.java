package org.hollowmere.core.netdb.membership;

import java.util.Collections;
import org.hollowmere.core.netdb.record.Replication;
import org.hollowmere.core.time.ExpiringMap;
import org.hollowmere.core.time.Timers;

/**
 * Tells from the size of a table whether owners can be expected to have the same one. They may not if many floodfills have
 * just come, or if many have gone at once, since that may be a partition. The larger side waits for them for ten minutes. The
 * smaller waits for a day, by the majority rule of a quorum system, with the largest recent table as the membership.
 */
final class Census {
    /** A minority cannot tell, as in dynamic voting. But one that really is all that is left must be steady again some day. */
    private static final long LONGEST_PARTITION_MILLIS = 86_400_000;

    /** The first rounds of gossip only complete what the initial sync missed, as when a network starts all at once. */
    private static final long FILLING_MILLIS = 6_000;

    private static final int MAX_SIZES = 256;

    private final Timers timers;
    private final long filledAt;
    private final ExpiringMap<Integer, Boolean> recentSizes;
    private final ExpiringMap<Integer, Boolean> settledSizes;
    private final ExpiringMap<Integer, Boolean> sizesBeforeLosses;
    private int fewest = Integer.MAX_VALUE;
    private int most;
    private int expected;
    private int membership;
    private long majorityAt;

    Census(Timers timers) {
        this.timers = timers;
        filledAt = timers.now() + FILLING_MILLIS;
        recentSizes = new ExpiringMap<>(timers, Replication.SETTLING_MILLIS, MAX_SIZES);
        settledSizes = new ExpiringMap<>(timers, Replication.DOUBT_MILLIS, MAX_SIZES);
        sizesBeforeLosses = new ExpiringMap<>(timers, Replication.DOUBT_MILLIS, MAX_SIZES);
    }

    void count(int subnets) {
        if (timers.now() < filledAt) return;
        recentSizes.put(subnets, true);
        fewest = Collections.min(recentSizes.keys());
        most = Collections.max(recentSizes.keys());
        if (most - subnets > tolerated(subnets)) sizesBeforeLosses.put(most, true);
        expected = sizesBeforeLosses.keys().stream().reduce(most, Math::max);
        if (isMinority(subnets) && timers.now() - majorityAt < LONGEST_PARTITION_MILLIS) return;
        majorityAt = timers.now();
        settledSizes.put(fewest, true);
        membership = Collections.max(settledSizes.keys());
    }

    boolean isSteady(int subnets) {
        return isComplete(subnets) && Math.max(most, subnets) - Math.min(fewest, subnets) <= tolerated(subnets);
    }

    /** As {@link #isSteady}, but the table may have grown. */
    boolean isComplete(int subnets) {
        return expected - subnets <= tolerated(subnets) && !isMinority(subnets);
    }

    /** Two of eight replicas may change unseen. In a large table, a larger change is seldom all near one key. */
    private static int tolerated(int subnets) {
        return Math.min(subnets / 4, Math.max(2, subnets / 32));
    }

    private boolean isMinority(int subnets) {
        return 2 * Math.min(fewest, subnets) <= membership;
    }
}
