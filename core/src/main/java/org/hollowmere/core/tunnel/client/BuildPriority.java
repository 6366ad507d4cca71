package org.hollowmere.core.tunnel.client;

import java.util.LinkedHashMap;
import java.util.Map;
import org.hollowmere.core.time.Timers;

/**
 * Gives each of a router's pools one tunnel each way before any gets a second. When relays refuse most builds, the
 * destinations that were opened first would otherwise take all that there is.
 */
final class BuildPriority {
    /** The time that promise 4 allows. A pool that can build nothing must not hold the others back for longer. */
    private static final long PRIORITY_MILLIS = 45_000;

    private record Waiting(TunnelPool pool, long since) {}

    private final Timers timers;
    private final Map<DirectionalPool, Waiting> empty = new LinkedHashMap<>();

    BuildPriority(Timers timers) {
        this.timers = timers;
    }

    void setEmpty(TunnelPool pool, DirectionalPool direction, boolean isEmpty) {
        if (isEmpty) empty.putIfAbsent(direction, new Waiting(pool, timers.now()));
        else empty.remove(direction);
    }

    Iterable<DirectionalPool> emptyPools() {
        return empty.keySet();
    }

    /** Whether another pool is waiting for its first tunnel in some direction. A twin is not needed to be reached. */
    boolean mustYield(TunnelPool pool) {
        return empty.values().stream()
                .anyMatch(other -> !other.pool.equals(pool)
                        && !other.pool.isTwin()
                        && timers.now() - other.since < PRIORITY_MILLIS);
    }
}
