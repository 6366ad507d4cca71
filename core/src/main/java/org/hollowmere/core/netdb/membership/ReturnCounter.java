package org.hollowmere.core.netdb.membership;

import org.hollowmere.core.netdb.record.Replication;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.time.ExpiringMap;
import org.hollowmere.core.time.Timers;

/**
 * Tells that a partition has just healed, by the floodfills that come back with the router info that they left with. One that
 * has restarted has a newer one. Owners were cut off with them, and have yet to publish again, whatever their keys.
 */
final class ReturnCounter {
    private static final long REMEMBER_MILLIS = 600_000;

    /** Beyond this the oldest are forgotten. */
    private static final int MAX_REMEMBERED = 512;

    /** Fewer may only have been taken for dead. */
    private static final int FEWEST = 4;

    private static final int ONE_IN = 16;

    /** When each one's router info was issued, by its position. */
    private final ExpiringMap<Long, Long> left;

    private final ExpiringMap<Long, Boolean> returned;

    ReturnCounter(Timers timers) {
        left = new ExpiringMap<>(timers, REMEMBER_MILLIS, MAX_REMEMBERED);
        returned = new ExpiringMap<>(timers, Replication.SETTLING_MILLIS, MAX_REMEMBERED);
    }

    void onLeft(long position, RouterInfo floodfill) {
        left.put(position, floodfill.issuedAt());
    }

    void onCame(long position, RouterInfo floodfill) {
        Long issuedAt = left.get(position);
        if (issuedAt == null) return;
        left.remove(position);
        if (issuedAt == floodfill.issuedAt()) returned.put(FloodfillTable.subnet(position), true);
    }

    boolean hasPartitionJustHealed(int subnets) {
        return returned.size() >= Math.clamp(subnets / ONE_IN, FEWEST, MAX_REMEMBERED / 2);
    }
}
