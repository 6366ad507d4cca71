package org.hollowmere.core.stream;

import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.flow.TokenBucket;
import org.hollowmere.core.time.ExpiringMap;
import org.hollowmere.core.time.Timers;

/**
 * Limits the lookups of the streams that peers opened, so that strangers cannot use up the application's own. Such a
 * stream seldom needs one, since its peer sends its leases again whenever it misses an answer.
 */
final class LookupQuota {
    /** How long one peer's streams share a token. Their lookups are merged into one, or answered from the cache. */
    static final long TURN_MILLIS = 1_000;

    private static final int PER_SECOND = 5;

    /** For the many peers whose leases are lost when a gateway dies. */
    private static final int BURST = 64;

    private final TokenBucket tokens;
    private final ExpiringMap<Address, Boolean> turns;

    LookupQuota(Timers timers) {
        this.tokens = new TokenBucket(timers, PER_SECOND, BURST);
        this.turns = new ExpiringMap<>(timers, TURN_MILLIS, BURST + PER_SECOND);
    }

    boolean take(Address peer) {
        if (turns.has(peer)) return true;
        if (!tokens.take()) return false;
        turns.put(peer, true);
        return true;
    }
}
