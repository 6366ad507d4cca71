package org.hollowmere.core.netdb.floodfill;

import java.util.List;
import java.util.random.RandomGenerator;
import org.hollowmere.core.netdb.record.LeaseRecord;
import org.hollowmere.core.netdb.record.RecordKey;
import org.hollowmere.core.time.ExpiringMap;
import org.hollowmere.core.time.Timers;
import org.jspecify.annotations.Nullable;

/**
 * The overflow half of a {@link LeaseRecordStore}. When it is full, a new record evicts a random one. An attacker could
 * steer any deterministic policy with cheap renewals. Here each attempt costs a whole record and has one chance in
 * thousands of hitting a given victim, whose owner stores it again at its next renewal.
 */
final class RandomEvictionMap {
    private static final int PROBES_FOR_A_FREE_PLACE = 16;

    private final RandomGenerator random;
    private final ExpiringMap<RecordKey, LeaseRecord> records;

    /** A place is free once its key has no record. */
    private final @Nullable RecordKey[] places;

    RandomEvictionMap(Timers timers, RandomGenerator random, long keepMillis, int capacity) {
        this.random = random;
        records = new ExpiringMap<>(timers, keepMillis, capacity);
        places = new RecordKey[capacity];
    }

    @Nullable
    LeaseRecord get(RecordKey key) {
        return records.get(key);
    }

    /** False if the record was refused. */
    boolean put(LeaseRecord record) {
        RecordKey key = record.freshness().recordKey();
        if (!records.has(key) && !takePlace(key, record.isLongEnoughToBeReal())) return false;
        records.put(key, record);
        return true;
    }

    void remove(RecordKey key) {
        records.remove(key);
    }

    List<LeaseRecord> all() {
        return records.values();
    }

    private boolean takePlace(RecordKey key, boolean mayEvict) {
        int place = random.nextInt(places.length);
        for (int probe = 1; probe < PROBES_FOR_A_FREE_PLACE && occupant(place) != null; probe++) {
            place = random.nextInt(places.length);
        }
        RecordKey occupant = occupant(place);
        if (occupant != null) {
            if (!mayEvict) return false;
            records.remove(occupant);
        }
        places[place] = key;
        return true;
    }

    private @Nullable RecordKey occupant(int place) {
        RecordKey key = places[place];
        return key != null && records.has(key) ? key : null;
    }
}
