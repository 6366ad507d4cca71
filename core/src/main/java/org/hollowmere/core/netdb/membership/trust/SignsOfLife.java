package org.hollowmere.core.netdb.membership.trust;

import org.hollowmere.core.link.RouterId;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.time.ExpiringMap;
import org.hollowmere.core.time.Timers;

/**
 * What spares a floodfill the pings of all others, in a large table. Each ping costs it a handshake, so thousands of them
 * can make it miss the next, and be reported again.
 *
 * <p>A newer router info stands for an answer, as a higher incarnation number does in SWIM. It shows only that the key's
 * owner lives, and not that it still has the address. So it counts only for a router that was in the table at that address,
 * and only once in a while. The same holds for one that is taken back because another of its group has answered.
 */
final class SignsOfLife {
    /** Until an arrival has spread, peers that lack the floodfill have only not heard of it. */
    private static final long SPREADS_WITHIN_MILLIS = 40_000;

    private static final long REMEMBER_MILLIS = 600_000;
    /** Beyond that, the oldest are pinged like any other. */
    private static final int MAX_FLOODFILLS = 4_096;

    private final ExpiringMap<RouterId, Boolean> alive;
    private final ExpiringMap<RouterId, RouterInfo> removed;
    private final ExpiringMap<RouterId, Boolean> takenAtTheirWord;

    SignsOfLife(Timers timers) {
        alive = new ExpiringMap<>(timers, SPREADS_WITHIN_MILLIS, MAX_FLOODFILLS);
        removed = new ExpiringMap<>(timers, REMEMBER_MILLIS, MAX_FLOODFILLS);
        takenAtTheirWord = new ExpiringMap<>(timers, REMEMBER_MILLIS, MAX_FLOODFILLS);
    }

    /** Whether a peer's lacking it is no reason for a ping. */
    boolean isKnownAlive(RouterInfo floodfill) {
        return alive.has(floodfill.id());
    }

    void onAnswered(RouterInfo floodfill) {
        alive.put(floodfill.id(), true);
    }

    void onRemoved(RouterInfo floodfill) {
        alive.remove(floodfill.id());
        if (!takenAtTheirWord.has(floodfill.id())) removed.put(floodfill.id(), floodfill);
    }

    /** Whether this router info shows that a floodfill which was removed is back. */
    boolean showsReturn(RouterInfo routerInfo) {
        RouterInfo former = removed.get(routerInfo.id());
        if (former == null || !routerInfo.isSameRouter(former) || routerInfo.issuedAt() <= former.issuedAt())
            return false;
        if (!takeAtItsWord(routerInfo)) return false;
        onAnswered(routerInfo);
        return true;
    }

    /** Whether this very router info was lately removed, and could be taken back without a ping. */
    boolean wasRemoved(RouterInfo routerInfo) {
        return routerInfo.equals(removed.get(routerInfo.id()));
    }

    /** False if it has had its turn. */
    boolean takeAtItsWord(RouterInfo routerInfo) {
        // Forgetting one early would let it count again.
        if (takenAtTheirWord.has(routerInfo.id()) || takenAtTheirWord.isFull()) return false;
        takenAtTheirWord.put(routerInfo.id(), true);
        removed.remove(routerInfo.id());
        return true;
    }
}
