package org.hollowmere.core.netdb.client;

import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.time.ExpiringMap;
import org.hollowmere.core.time.Timers;

/**
 * Decides which address gets the next room in a full window for lookups: the one that has waited longest. Those for which floodfills
 * keep answering without a record come last, since a denial takes eight requests, and a record mostly one.
 */
final class LookupOrder {
    /** One replica often lacks a record that exists. */
    private static final int MISSES_TO_COME_LAST = 2;

    /** Longer than the pause between two lookups for a stream. */
    private static final long REMEMBER_MILLIS = 12_000;

    private static final int MAX_REMEMBERED = 512;

    private static final class Standing {
        long waitingSince = Timers.NEVER;
        int misses;
    }

    private final Timers timers;
    private final ExpiringMap<Address, Standing> byAddress;

    /** The next room is kept for this rank. */
    private long keptFor;

    private long keptUntil = Long.MIN_VALUE;

    LookupOrder(Timers timers) {
        this.timers = timers;
        byAddress = new ExpiringMap<>(timers, REMEMBER_MILLIS, MAX_REMEMBERED);
    }

    boolean givesWay(Address address) {
        return timers.now() <= keptUntil && rank(address) > keptFor;
    }

    /** Its lookup could send nothing, and will try again. Returns how long it has waited, or 0 if it comes last. */
    long onHeldBack(Address address) {
        Standing standing = standingOf(address);
        standing.waitingSince = Math.min(standing.waitingSince, timers.now());
        if (!givesWay(address)) {
            keptFor = rank(address);
            keptUntil = timers.now() + Lookup.RETRY_MILLIS;
        }
        return timers.now() - Math.min(rank(address), timers.now());
    }

    void onAsked(Address address) {
        if (rank(address) <= keptFor) keptUntil = Long.MIN_VALUE;
        Standing standing = byAddress.get(address);
        if (standing != null) standing.waitingSince = Timers.NEVER;
    }

    void onMiss(Address address) {
        Standing standing = standingOf(address);
        standing.misses = Math.min(standing.misses + 1, MISSES_TO_COME_LAST);
    }

    void onFound(Address address) {
        byAddress.remove(address);
    }

    /** Lower goes sooner. */
    private long rank(Address address) {
        Standing standing = byAddress.get(address);
        if (standing == null) return timers.now();
        return standing.misses == MISSES_TO_COME_LAST ? Timers.NEVER : Math.min(standing.waitingSince, timers.now());
    }

    private Standing standingOf(Address address) {
        Standing standing = byAddress.get(address);
        if (standing == null) standing = new Standing();
        byAddress.put(address, standing);
        return standing;
    }
}
