package org.hollowmere.core.netdb;

import java.util.List;
import org.hollowmere.core.time.Expiring;
import org.hollowmere.core.tunnel.Essentials;
import org.hollowmere.core.wire.Malformed;
import org.jspecify.annotations.Nullable;

/** Lease records, each kept only while its owner renews it. A full shelf keeps those it has and turns new ones away. */
final class Shelf {
    /** Well past its freshness, to tell a record that has lapsed from one that never was. */
    private static final long KEEP_MILLIS = 60_000;

    private final Essentials essentials;
    private final Expiring<BlindedKey, LeaseRecord> records;

    Shelf(Essentials essentials, int capacity) {
        this.essentials = essentials;
        this.records = new Expiring<>(essentials.timers(), KEEP_MILLIS, capacity);
    }

    /** The reader checks freshness for itself; checking here only saves sending what it would refuse. */
    @Nullable
    LeaseRecord fresh(BlindedKey key) {
        LeaseRecord record = records.get(key);
        return record != null && isFresh(record.proof()) ? record : null;
    }

    boolean hasHad(BlindedKey key) {
        return records.has(key);
    }

    /** Null if there is nothing that this proof could renew. */
    @Nullable
    LeaseRecord renewedBy(Proof proof) {
        LeaseRecord held = records.get(proof.key());
        return held == null || held.proof().version() != proof.version()
                ? null
                : new LeaseRecord(proof, held.ciphertext());
    }

    Reply.Word put(LeaseRecord record) throws Malformed {
        Proof proof = record.proof();
        LeaseRecord held = records.get(proof.key());
        if (!isFresh(proof) || (held == null && records.isFull())) return Reply.Word.UNSURE;
        if (!record.isAuthentic(essentials.crypto())) throw new Malformed("forged record");
        if (held == null || proof.isNewerThan(held.proof())) records.put(proof.key(), record);
        else if (proof.version() < held.proof().version()) return Reply.Word.SUPERSEDED;
        return Reply.Word.STORED;
    }

    List<LeaseRecord> all() {
        return records.values();
    }

    private boolean isFresh(Proof proof) {
        return !essentials.time().isSure() || proof.isFresh(essentials.time().now());
    }
}
