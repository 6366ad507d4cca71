package org.hollowmere.core.netdb.floodfill;

import java.util.Collections;
import org.hollowmere.core.time.ExpiringMap;
import org.hollowmere.core.time.Timers;

/**
 * Tells whether a floodfill is not on the larger side of a partition, or has just returned from one. Most owners have then
 * dropped it from their tables and stored their records elsewhere, so it must not deny any. It is the majority rule of a
 * quorum system, with the largest recent table as the membership.
 */
final class MinorityDetector {
    /** After this, a majority takes the floodfills that are still missing for dead. */
    private static final long MEMBERSHIP_MILLIS = 600_000;

    /** A minority cannot tell, as in dynamic voting. But one that really is all that is left must deny absent records again some day. */
    private static final long LONGEST_PARTITION_MILLIS = 86_400_000;

    private static final int MAX_SIZES = 1_024;

    private final Timers timers;
    private final ExpiringMap<Integer, Boolean> longTermSizes;
    private final ExpiringMap<Integer, Boolean> recentSizes;
    private int membership;
    private long minoritySince = Timers.NEVER;

    /** @param recoveryMillis the time that owners need to learn of a floodfill and store their records there */
    MinorityDetector(Timers timers, long recoveryMillis) {
        this.timers = timers;
        longTermSizes = new ExpiringMap<>(timers, MEMBERSHIP_MILLIS, MAX_SIZES);
        recentSizes = new ExpiringMap<>(timers, recoveryMillis, MAX_SIZES);
    }

    /** Called after each round of gossip. */
    void onTableSize(int subnets) {
        longTermSizes.put(subnets, true);
        recentSizes.put(subnets, true);
        int largest = Collections.max(longTermSizes.keys());
        boolean keepsMembers = wasRecentlyInMinority() && timers.now() - minoritySince < LONGEST_PARTITION_MILLIS;
        membership = keepsMembers ? Math.max(membership, largest) : largest;
        boolean inMinority = 2 * Collections.min(recentSizes.keys()) <= membership;
        minoritySince = inMinority ? Math.min(minoritySince, timers.now()) : Timers.NEVER;
    }

    boolean wasRecentlyInMinority() {
        return minoritySince != Timers.NEVER;
    }
}
