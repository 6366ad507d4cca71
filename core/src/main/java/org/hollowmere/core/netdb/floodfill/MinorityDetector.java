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
    /** After this, floodfills that are still missing are taken for dead, so that absent records are denied again. */
    private static final long MEMBERSHIP_MILLIS = 600_000;

    private static final int MAX_SIZES = 1_024;

    private final ExpiringMap<Integer, Boolean> longTermSizes;
    private final ExpiringMap<Integer, Boolean> recentSizes;
    private boolean inMinority;

    /** @param recoveryMillis the time that owners need to learn of a floodfill and store their records there */
    MinorityDetector(Timers timers, long recoveryMillis) {
        longTermSizes = new ExpiringMap<>(timers, MEMBERSHIP_MILLIS, MAX_SIZES);
        recentSizes = new ExpiringMap<>(timers, recoveryMillis, MAX_SIZES);
    }

    /** Called after each round of gossip. */
    void onTableSize(int subnets) {
        longTermSizes.put(subnets, true);
        recentSizes.put(subnets, true);
        inMinority = 2 * Collections.min(recentSizes.keys()) <= Collections.max(longTermSizes.keys());
    }

    boolean wasRecentlyInMinority() {
        return inMinority;
    }
}
