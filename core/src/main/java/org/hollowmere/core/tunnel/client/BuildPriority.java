package org.hollowmere.core.tunnel.client;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.SequencedMap;
import java.util.Set;
import org.hollowmere.core.env.Environment;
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

    /** The newest last. */
    private final SequencedMap<DirectionalPool, Waiting> empty = new LinkedHashMap<>();

    private final Set<DirectionalPool> outbound = new LinkedHashSet<>();
    private final RoomShortage shortage;

    BuildPriority(Environment env) {
        timers = env.timers();
        shortage = new RoomShortage(env);
    }

    void add(DirectionalPool outboundPool) {
        outbound.add(outboundPool);
    }

    void remove(DirectionalPool closed) {
        outbound.remove(closed);
    }

    /**
     * A pool that is needed has no tunnel, and finds no room. The router's other pools may be what fills its guards, so they
     * give back their second outbound tunnels. Peers cannot count those.
     */
    void onStarved(int refusalsInARow) {
        if (shortage.onRefused(refusalsInARow)) outbound.forEach(DirectionalPool::wake);
    }

    void onAmpleRoom() {
        if (shortage.onAmpleRoom()) outbound.forEach(DirectionalPool::wake);
    }

    long outboundMakeDoUntil() {
        return shortage.endsAt();
    }

    /** A twin that nothing has used can wait, and so does not count. */
    void setEmpty(TunnelPool pool, DirectionalPool direction, boolean isEmpty) {
        if (isEmpty && !pool.isUnusedTwin()) empty.putIfAbsent(direction, new Waiting(pool, timers.now()));
        else empty.remove(direction);
    }

    /** Whether another pool is waiting for its first tunnel in some direction. */
    boolean mustYield(TunnelPool pool) {
        for (Waiting other : empty.sequencedValues().reversed()) {
            if (!other.pool.equals(pool)) return timers.now() - other.since < PRIORITY_MILLIS;
        }
        return false;
    }

    /** Whether two pools are, so that even they must yield to each other. */
    boolean mustAllYield() {
        return !empty.isEmpty() && mustYield(empty.lastEntry().getValue().pool);
    }
}
