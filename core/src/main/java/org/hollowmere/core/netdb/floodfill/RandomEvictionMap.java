package org.hollowmere.core.netdb.floodfill;

import java.util.List;
import java.util.random.RandomGenerator;
import org.hollowmere.core.netdb.record.BlindedKey;
import org.hollowmere.core.netdb.record.FreshnessSignature;
import org.hollowmere.core.netdb.record.LeaseRecord;
import org.hollowmere.core.time.ExpiringMap;
import org.hollowmere.core.time.Timers;
import org.jspecify.annotations.Nullable;

/**
 * The overflow half of a {@link LeaseRecordStore}. When it is full, a new record evicts a random one. An attacker could
 * steer any deterministic policy with cheap renewals. Here each attempt costs a whole record and has one chance in
 * thousands of hitting a given victim, whose owner stores it again at its next renewal.
 */
final class RandomEvictionMap {
    private static final int PROBES_FOR_A_FREE_SLOT = 16;

    private final Timers timers;
    private final RandomGenerator random;
    private final ExpiringMap<BlindedKey, LeaseRecord> records;

    /** A slot is free once its key has no record. */
    private final @Nullable BlindedKey[] slots;

    private long evictedAt = Long.MIN_VALUE;

    RandomEvictionMap(Timers timers, RandomGenerator random, long keepMillis, int capacity) {
        this.timers = timers;
        this.random = random;
        records = new ExpiringMap<>(timers, keepMillis, capacity);
        slots = new BlindedKey[capacity];
    }

    @Nullable
    LeaseRecord get(BlindedKey key) {
        return records.get(key);
    }

    /** False if the record was refused. */
    boolean put(LeaseRecord record) {
        BlindedKey key = record.freshness().key();
        if (!records.has(key) && !takeSlot(key, record.isLongEnoughToBeReal())) return false;
        records.put(key, record);
        return true;
    }

    void remove(BlindedKey key) {
        records.remove(key);
    }

    /** Whether a record was evicted so recently that it could still be fresh. */
    boolean mayHaveLostOne() {
        return timers.now() < evictedAt + FreshnessSignature.GOOD_FOR_MILLIS;
    }

    List<LeaseRecord> all() {
        return records.values();
    }

    private boolean takeSlot(BlindedKey key, boolean mayEvict) {
        int slot = random.nextInt(slots.length);
        for (int probe = 1; probe < PROBES_FOR_A_FREE_SLOT && occupant(slot) != null; probe++) {
            slot = random.nextInt(slots.length);
        }
        BlindedKey occupant = occupant(slot);
        if (occupant != null) {
            if (!mayEvict) return false;
            records.remove(occupant);
            evictedAt = timers.now();
        }
        slots[slot] = key;
        return true;
    }

    private @Nullable BlindedKey occupant(int slot) {
        BlindedKey key = slots[slot];
        return key != null && records.has(key) ? key : null;
    }
}
