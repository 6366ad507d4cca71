package org.hollowmere.core.garlic;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.hollowmere.core.flow.SharedBuffer;
import org.hollowmere.core.time.Timer;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.wire.Malformed;
import org.jspecify.annotations.Nullable;

/**
 * Buffers datagrams whose tag has no session yet: parts of session inits, and garlic that overtook its session init.
 *
 * <p>There are three bounded pools, so that traffic which is cheap to forge cannot evict traffic which is not. Any
 * noise looks like garlic, a part of a session init requires the address, and a complete one has passed admission.
 * Each is also held to its part of the router's memory. Senders retransmit whatever is evicted.
 */
final class PendingHandshakes {
    private static final long LIFETIME_MILLIS = 30_000;
    /**
     * An entry idle for this long is evicted first. It allows for a retransmission on a link, or a queue at a gateway.
     */
    private static final long FAIR_STAY_MILLIS = 2_000;

    private static final int MAX_GARLIC_PER_TAG = 64;

    /** The longest datagram, with an entry of its own. */
    private static final int DATAGRAM_BYTES = 1_200;

    private final Timers timers;
    private final RandomGenerator random;
    private final Timer expiry;
    private final Pool garlicOnly;
    private final Pool partial;
    private final Pool verifying;
    private final List<Pool> pools;

    private static final class Entry {
        Pool pool;
        long lastHeard;
        final byte[] @Nullable [] parts = new byte[2][];
        final List<byte[]> garlic = new ArrayList<>(2);

        Entry(Pool pool) {
            this.pool = pool;
        }

        int datagrams() {
            return garlic.size() + (parts[0] == null ? 0 : 1) + (parts[1] == null ? 0 : 1);
        }
    }

    private final class Pool {
        private final int maxDatagrams;
        private final SharedBuffer.Account memory;
        /** Least recently used first. */
        private final LinkedHashMap<Long, Entry> entries = new LinkedHashMap<>(2);

        private int datagrams;

        Pool(int maxDatagrams, SharedBuffer.Account memory) {
            this.memory = memory;
            this.maxDatagrams = maxDatagrams;
        }

        void put(long tag, Entry entry) {
            while (!entries.isEmpty() && !hasRoomFor(entry.datagrams())) take(victim());
            entry.pool = this;
            entry.lastHeard = timers.now();
            entries.put(tag, entry);
            count(entry.datagrams());
            expiry.noLaterThan(timers.now() + LIFETIME_MILLIS);
        }

        @Nullable
        Entry take(long tag) {
            Entry entry = entries.remove(tag);
            if (entry != null) count(-entry.datagrams());
            return entry;
        }

        void expire() {
            for (Map.Entry<Long, Entry> first; (first = entries.firstEntry()) != null; take(first.getKey())) {
                if (first.getValue().lastHeard + LIFETIME_MILLIS > timers.now()) {
                    expiry.noLaterThan(first.getValue().lastHeard + LIFETIME_MILLIS);
                    return;
                }
            }
        }

        void clear() {
            entries.clear();
            count(-datagrams);
        }

        private boolean hasRoomFor(int more) {
            return datagrams + more <= maxDatagrams && memory.room() >= (long) more * DATAGRAM_BYTES;
        }

        private void count(int more) {
            datagrams += more;
            memory.add((long) more * DATAGRAM_BYTES);
        }

        /**
         * The oldest entry if it is idle, or else a random one. Under plain LRU a fast flood would evict every honest
         * entry.
         */
        private long victim() {
            Map.Entry<Long, Entry> oldest = entries.firstEntry();
            if (timers.now() - oldest.getValue().lastHeard >= FAIR_STAY_MILLIS) return oldest.getKey();
            return entries.keySet().stream()
                    .skip(random.nextInt(entries.size()))
                    .findFirst()
                    .orElseThrow();
        }
    }

    PendingHandshakes(Timers timers, RandomGenerator random, SharedBuffer memory) {
        this.garlicOnly = new Pool(1024, memory.open());
        this.partial = new Pool(2048, memory.open());
        this.verifying = new Pool(4 * SessionResponder.MAX_VERIFYING, memory.open());
        this.pools = List.of(verifying, partial, garlicOnly);
        this.timers = timers;
        this.random = random;
        this.expiry = timers.timer(() -> pools.forEach(Pool::expire));
    }

    void addGarlic(long tag, byte[] datagram) {
        Entry entry = take(tag);
        if (entry.garlic.size() < MAX_GARLIC_PER_TAG) entry.garlic.add(datagram);
        entry.pool.put(tag, entry);
    }

    /**
     * Returns the session init once both parts are here. A later part replaces an earlier one, which may have been
     * forged.
     */
    @Nullable
    SessionInit addPart(long tag, int index, byte[] datagram) throws Malformed {
        Entry entry = take(tag);
        byte[][] parts = entry.parts;
        parts[index] = datagram;
        partial.put(tag, entry);
        return parts[0] == null || parts[1] == null ? null : SessionInit.join(parts[0], parts[1]);
    }

    /**
     * Moves an entry to the pool of admitted session inits. Its parts are kept, since one may be genuine and the other
     * forged.
     */
    void onVerifying(long tag) {
        verifying.put(tag, take(tag));
    }

    /** Removes a tag's entry, and returns the garlic buffered for it. */
    List<byte[]> remove(long tag) {
        Entry entry = take(tag);
        if (verifying.datagrams + partial.datagrams + garlicOnly.datagrams == 0) expiry.cancel();
        return entry.garlic;
    }

    void clear() {
        pools.forEach(Pool::clear);
        expiry.cancel();
    }

    /** Removes this tag's entry from its pool, or creates one. */
    private Entry take(long tag) {
        for (Pool pool : pools) {
            Entry entry = pool.take(tag);
            if (entry != null) return entry;
        }
        return new Entry(garlicOnly);
    }
}
