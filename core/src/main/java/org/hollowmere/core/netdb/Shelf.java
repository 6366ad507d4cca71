package org.hollowmere.core.netdb;

import java.util.List;
import org.hollowmere.core.time.Expiring;
import org.hollowmere.core.tunnel.Essentials;
import org.hollowmere.core.wire.Malformed;
import org.jspecify.annotations.Nullable;

/**
 * Lease records, each kept only while its owner renews it. Half the room goes to those that came first, which nothing
 * displaces. The other half is a {@link Lobby}, so that whoever came first with junk cannot keep the rest out.
 */
final class Shelf {
    /** Well past its freshness, to tell a record that has lapsed from one that never was. */
    private static final long KEEP_MILLIS = 60_000;

    private final Essentials essentials;
    private final Expiring<BlindedKey, LeaseRecord> settled;
    private final Lobby lobby;

    Shelf(Essentials essentials, int capacity) {
        this.essentials = essentials;
        this.settled = new Expiring<>(essentials.timers(), KEEP_MILLIS, capacity / 2);
        this.lobby = new Lobby(essentials.timers(), essentials.random(), KEEP_MILLIS, capacity - capacity / 2);
    }

    /** The reader checks freshness for itself; checking here only saves sending what it would refuse. */
    @Nullable
    LeaseRecord fresh(BlindedKey key) {
        LeaseRecord record = held(key);
        return record != null && isFresh(record.proof()) ? record : null;
    }

    boolean hasHad(BlindedKey key) {
        return held(key) != null;
    }

    /** Whether "not found" might only mean "pushed out". */
    boolean isOverrun() {
        return lobby.mayHaveLostOne();
    }

    /** Null if there is nothing that this proof could renew. */
    @Nullable
    LeaseRecord renewedBy(Proof proof) {
        LeaseRecord held = held(proof.key());
        return held == null || held.proof().version() != proof.version()
                ? null
                : new LeaseRecord(proof, held.ciphertext());
    }

    /** Null unless the record that is held has the key part that this proof covers. */
    @Nullable
    LeaseRecord updatedBy(Proof proof, byte[] leasePart) {
        LeaseRecord held = held(proof.key());
        LeaseRecord updated = held == null ? null : held.updated(proof, leasePart);
        return updated != null && updated.isAuthentic(essentials.crypto()) ? updated : null;
    }

    Reply.Word put(LeaseRecord record) throws Malformed {
        Proof proof = record.proof();
        LeaseRecord held = held(proof.key());
        if (!isFresh(proof)) return Reply.Word.UNSURE;
        if (!record.isAuthentic(essentials.crypto())) throw new Malformed("forged record");
        if (held == null || proof.isNewerThan(held.proof()))
            return keep(record) ? Reply.Word.STORED : Reply.Word.UNSURE;
        return proof.version() < held.proof().version() ? Reply.Word.SUPERSEDED : Reply.Word.STORED;
    }

    List<LeaseRecord> all() {
        List<LeaseRecord> all = settled.values();
        all.addAll(lobby.all());
        return all;
    }

    private @Nullable LeaseRecord held(BlindedKey key) {
        LeaseRecord record = settled.get(key);
        return record != null ? record : lobby.get(key);
    }

    private boolean keep(LeaseRecord record) {
        BlindedKey key = record.proof().key();
        if (!settled.has(key) && settled.isFull()) return lobby.put(record);
        lobby.remove(key);
        settled.put(key, record);
        return true;
    }

    private boolean isFresh(Proof proof) {
        return !essentials.time().isSure() || proof.isFresh(essentials.time().now());
    }
}
