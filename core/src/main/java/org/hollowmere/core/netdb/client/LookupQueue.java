package org.hollowmere.core.netdb.client;

import java.util.ArrayList;
import java.util.List;
import org.hollowmere.core.flow.TokenBucket;
import org.hollowmere.core.time.Timers;

/**
 * Serves a destination's lookups in turn while its tunnels have no room for all of their requests. Those of dead
 * addresses never stop asking, and would win most of the races for the little that may be sent.
 */
final class LookupQueue {
    /** About what one of the smallest tunnels has reserved. */
    private static final int REQUESTS_PER_SECOND = 1;

    /** Lookups ask again by their own timers, so the first few may go in any order. */
    private static final int BURST = 3;

    private final TokenBucket requests;

    /** No longer than the number of lookups, which {@link LookupClient} bounds. */
    private final List<Object> waiting = new ArrayList<>(0);

    LookupQueue(Timers timers) {
        requests = new TokenBucket(timers, REQUESTS_PER_SECOND, BURST);
    }

    /**
     * Whether the lookup may send one request now, at {@code headroom} times the least rate. If not, it keeps its place
     * until it asks again or leaves.
     */
    boolean takeTurn(Object lookup, double headroom) {
        if (!waiting.contains(lookup)) waiting.add(lookup);
        if (!requests.has((waiting.indexOf(lookup) + 1) / headroom)) return false;
        waiting.remove(lookup);
        requests.spend(1 / headroom);
        return true;
    }

    void leave(Object lookup) {
        waiting.remove(lookup);
    }
}
