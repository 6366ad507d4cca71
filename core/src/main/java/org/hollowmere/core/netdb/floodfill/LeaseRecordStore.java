package org.hollowmere.core.netdb.floodfill;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.hollowmere.core.env.Environment;
import org.hollowmere.core.garlic.Slot;
import org.hollowmere.core.netdb.record.BlindedKey;
import org.hollowmere.core.netdb.record.FreshnessSignature;
import org.hollowmere.core.netdb.record.LeaseRecord;
import org.hollowmere.core.netdb.record.NetDbReply;
import org.hollowmere.core.netdb.record.RecordKey;
import org.hollowmere.core.netdb.record.Replication;
import org.hollowmere.core.time.ExpiringMap;
import org.hollowmere.core.wire.Malformed;
import org.jspecify.annotations.Nullable;

/**
 * Lease records, one for each key and slot, each kept only while its owner renews it. Half of the capacity is first come, first served, with no
 * eviction. The other half is a {@link RandomEvictionMap}, so that an attacker who fills the store cannot lock others
 * out.
 */
public final class LeaseRecordStore {
    /** Much longer than a record stays fresh, so that an owner whose renewals are late need not send it again. */
    private static final long KEEP_MILLIS = 60_000;

    /** So many keys are remembered for each record that fits, since keys come and go, and change at midnight. */
    private static final int KEYS_PER_RECORD = 4;

    private final Environment env;
    private final ExpiringMap<RecordKey, LeaseRecord> settled;
    private final RandomEvictionMap probation;
    private final ExpiringMap<Long, Boolean> recentKeys;

    /** So that a renewal or an update is not verified again when it is put. */
    private @Nullable LeaseRecord lastVerified;

    public LeaseRecordStore(Environment env, int capacity) {
        this.env = env;
        this.settled = new ExpiringMap<>(env.timers(), KEEP_MILLIS, capacity / 2);
        this.probation = new RandomEvictionMap(env.timers(), env.random(), KEEP_MILLIS, capacity - capacity / 2);
        this.recentKeys = new ExpiringMap<>(env.timers(), Replication.DOUBT_MILLIS, KEYS_PER_RECORD * capacity);
    }

    /** The reader checks freshness itself. Checking here only avoids sending a record that it would reject. */
    FreshRecords allFresh(BlindedKey key) {
        List<LeaseRecord> records = held(key);
        records.removeIf(record -> !isFresh(record.freshness()));
        return new FreshRecords(records);
    }

    /** Of the slot that was renewed last. */
    @Nullable
    LeaseRecord fresh(BlindedKey key) {
        return allFresh(key).latest();
    }

    @Nullable
    LeaseRecord fresh(RecordKey id) {
        LeaseRecord record = held(id);
        return record != null && isFresh(record.freshness()) ? record : null;
    }

    /** Fresh or not. */
    @Nullable
    LeaseRecord held(RecordKey id) {
        LeaseRecord record = settled.get(id);
        return record != null ? record : probation.get(id);
    }

    private List<LeaseRecord> held(BlindedKey key) {
        var records = new ArrayList<LeaseRecord>(1);
        for (int slot = 0; slot < Slot.COUNT; slot++) {
            LeaseRecord record = held(new RecordKey(key, slot));
            if (record != null) records.add(record);
        }
        return records;
    }

    /** Whether the key's owner may have been renewing it lately, and so may only be late or cut off. */
    boolean mayHaveHad(BlindedKey key) {
        return recentKeys.isFull() || recentKeys.has(key.revealPrefix());
    }

    /** The held record with this signature. Null unless the signature covers it. */
    @Nullable
    LeaseRecord renewedBy(FreshnessSignature freshness) {
        LeaseRecord held = held(freshness.recordKey());
        if (held == null || held.freshness().version() != freshness.version()) return null;
        var renewed = new LeaseRecord(freshness, held.ciphertext());
        return isAuthentic(renewed) ? renewed : null;
    }

    /** Null unless the held record has the key part that this signature covers. */
    @Nullable
    LeaseRecord updatedBy(FreshnessSignature freshness, byte[] leasePart) {
        LeaseRecord held = held(freshness.recordKey());
        LeaseRecord updated = held == null ? null : held.updated(freshness, leasePart);
        return updated != null && isAuthentic(updated) ? updated : null;
    }

    public NetDbReply.Status put(LeaseRecord record) throws Malformed {
        FreshnessSignature freshness = record.freshness();
        LeaseRecord held = held(freshness.recordKey());
        if (!isFresh(freshness)) return NetDbReply.Status.UNSURE;
        if (!isAuthentic(record)) throw new Malformed("forged record");
        // Two incarnations can make the same version in one second. The later is told, and makes a higher one.
        if (held != null && isRival(record, held)) return NetDbReply.Status.SUPERSEDED;
        if (held == null || replaces(freshness, held.freshness()))
            return keep(record) ? NetDbReply.Status.STORED : NetDbReply.Status.UNSURE;
        return freshness.version() < held.freshness().version()
                ? NetDbReply.Status.SUPERSEDED
                : NetDbReply.Status.STORED;
    }

    List<LeaseRecord> all() {
        List<LeaseRecord> all = settled.values();
        all.addAll(probation.all());
        return all;
    }

    private static boolean isRival(LeaseRecord record, LeaseRecord held) {
        return record.freshness().version() == held.freshness().version()
                && !Arrays.equals(record.ciphertext(), held.ciphertext());
    }

    private boolean isAuthentic(LeaseRecord record) {
        if (!record.equals(lastVerified) && !record.isAuthentic(env.crypto())) return false;
        lastVerified = record;
        return true;
    }

    /** After the clocks went back, a version's later signatures bear earlier times. A lower version never wins. */
    private boolean replaces(FreshnessSignature fresh, FreshnessSignature held) {
        return fresh.isNewerThan(held) || (fresh.version() == held.version() && !isFresh(held));
    }

    private boolean keep(LeaseRecord record) {
        RecordKey key = record.freshness().recordKey();
        assert !(settled.has(key) && probation.get(key) != null);
        if (settled.has(key) || !settled.isFull()) {
            probation.remove(key);
            settled.put(key, record);
        } else if (!probation.put(record)) {
            return false;
        }
        recentKeys.put(record.freshness().key().revealPrefix(), true);
        return true;
    }

    private boolean isFresh(FreshnessSignature freshness) {
        return !env.time().isSynchronised() || freshness.isFresh(env.time().now());
    }
}
