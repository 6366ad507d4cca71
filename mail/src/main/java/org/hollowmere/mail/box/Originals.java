package org.hollowmere.mail.box;

import java.util.List;
import java.util.Optional;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.mail.facts.Position;
import org.hollowmere.mail.facts.StorageFailure;

/**
 * What this run knows of the unacknowledged copies of keyed messages: which have been chosen for showing, and which readers have
 * gone past. {@link Election} decides both.
 */
record Originals(Scratch scratch) {
    /** {@code rank} is that of its highest pin, and {@code pass} the last that showed it. A copy with neither was only met first. */
    static final String CHOSEN = """
            CREATE TABLE chosen (digest BLOB, parcel BLOB, seq, stored_at, until, rank BLOB, pass, agreed,
                PRIMARY KEY (digest, parcel, seq)) WITHOUT ROWID""";

    static final String DETACHED = "CREATE TABLE detached (label TEXT PRIMARY KEY, copy BLOB, until) WITHOUT ROWID";

    static final String NAMED =
            "CREATE TABLE named (stream, seq, label, copy BLOB, until, PRIMARY KEY (stream, seq)) WITHOUT ROWID";
    static final String BY_LABEL = "CREATE INDEX by_label ON named (label, seq)";

    /** Each is a column of {@link #NAMED}. */
    enum By {
        STREAM,
        LABEL
    }

    private static final byte[] UNPINNED = {};
    private static final String LIKE_IT = " FROM chosen WHERE digest = ? AND stored_at <= ? AND until >= ?";

    /** The chosen copies of that message: first the one that this pass shows, unless its pin was refused, and then by their pins. */
    List<KeyPin> chosenLike(KeyPin copy, long pass, boolean withOnlyMet) throws StorageFailure {
        byte[] digest = copy.key().digest();
        return scratch.query(
                "SELECT parcel, stored_at, seq" + LIKE_IT
                        + " AND (? OR pass OR length(rank)) ORDER BY pass = ? AND (agreed OR ?) DESC, rank DESC, pass DESC",
                row -> new KeyPin(new MessageKey(digest, row.getLong(2)), ParcelIndex.position(row), row.getLong(3)),
                digest,
                copy.until(),
                copy.key().storedAt(),
                withOnlyMet,
                pass,
                withOnlyMet);
    }

    /** Whether another copy has been chosen or met first, and this one never. */
    boolean isOnlyARepeat(KeyPin copy) throws StorageFailure {
        List<KeyPin> chosen = chosenLike(copy, 0, true);
        return !chosen.isEmpty() && !chosen.contains(copy);
    }

    /** Whether this run has pinned it, and was not outbid. */
    boolean isAgreed(KeyPin copy) throws StorageFailure {
        String sql = "SELECT count(*) FROM chosen WHERE digest = ? AND parcel = ? AND seq = ? AND agreed";
        return scratch.number(sql, copy.key().digest(), copy.parcel(), copy.seq()) > 0;
    }

    /** Whether this run has pinned any copy of that message. */
    boolean hasAgreedLike(KeyPin copy) throws StorageFailure {
        return scratch.number(
                        "SELECT count(*)" + LIKE_IT + " AND agreed",
                        copy.key().digest(),
                        copy.until(),
                        copy.key().storedAt())
                > 0;
    }

    /** Whether that pass has shown another copy of that message, whose pin was refused. */
    boolean hasUnpinnedTwin(KeyPin copy, long pass) throws StorageFailure {
        String sql = "SELECT count(*)" + LIKE_IT + " AND pass = ? AND NOT agreed AND NOT (parcel = ? AND seq = ?)";
        return scratch.number(
                        sql, copy.key().digest(), copy.until(), copy.key().storedAt(), pass, copy.parcel(), copy.seq())
                > 0;
    }

    boolean hasPinIn(Parcel parcel) throws StorageFailure {
        String sql = "SELECT count(*) FROM chosen WHERE digest = ? AND parcel = ? AND length(rank)";
        for (KeyPin copy : parcel.keyed()) if (scratch.number(sql, copy.key().digest(), copy.parcel()) > 0) return true;
        return false;
    }

    boolean isDetached(KeyPin copy) throws StorageFailure {
        return detachedUnder(copy.ownLabel()).isPresent();
    }

    Optional<KeyPin> detachedUnder(String label) throws StorageFailure {
        return scratch
                .query(
                        "SELECT copy FROM detached WHERE label = ?",
                        row -> KeyPin.parse(row.getBytes(1)).getFirst(),
                        label)
                .stream()
                .findAny();
    }

    void onMet(KeyPin copy) throws StorageFailure {
        if (chosenLike(copy, 0, true).isEmpty()) add(copy, UNPINNED, 0, false);
    }

    void onChosen(KeyPin copy, long pass) throws StorageFailure {
        add(copy, UNPINNED, pass, false);
    }

    void onAgreed(KeyPin copy) throws StorageFailure {
        add(copy, UNPINNED, 0, true);
    }

    List<CopyList.Named> named(By by, String name, long upTo) throws StorageFailure {
        return scratch.query(
                "SELECT copy, stream, label FROM named WHERE " + by + " = ? AND seq <= ?",
                row -> new CopyList.Named(KeyPin.parse(row.getBytes(1)).getFirst(), row.getLong(2), row.getLong(3)),
                CopyList.Named.numberOf(name),
                upTo);
    }

    void forget(CopyList.Named it) throws StorageFailure {
        scratch.update(
                "DELETE FROM named WHERE stream = ? AND seq = ?",
                it.stream(),
                it.copy().seq());
    }

    void onPinned(CopyList.Named it, long ballot, Position record) throws StorageFailure {
        KeyPin copy = it.copy();
        if (it.stream() != 0)
            scratch.update(
                    "REPLACE INTO named VALUES (?, ?, ?, ?, ?)",
                    it.stream(),
                    copy.seq(),
                    it.label(),
                    KeyPin.toBytes(List.of(copy)),
                    copy.until());
        add(copy, new WireWriter().i64(ballot).bytes(record.toBytes()).toBytes(), 0, false);
    }

    void onDetached(KeyPin copy) throws StorageFailure {
        scratch.update(
                "REPLACE INTO detached VALUES (?, ?, ?)", copy.ownLabel(), KeyPin.toBytes(List.of(copy)), copy.until());
    }

    void forgetExpiredBy(long time) throws StorageFailure {
        scratch.update("DELETE FROM chosen WHERE until < ?", time);
        scratch.update("DELETE FROM named WHERE until < ?", time);
        scratch.update("DELETE FROM detached WHERE until < ?", time);
    }

    private void add(KeyPin copy, byte[] rank, long pass, boolean isAgreed) throws StorageFailure {
        scratch.update(
                """
                INSERT INTO chosen VALUES (?1, ?2, ?3, ?4, ?5, ?6, ?7, ?8)
                ON CONFLICT DO UPDATE SET rank = max(rank, ?6), pass = max(pass, ?7), agreed = max(agreed, ?8)""",
                copy.key().digest(),
                copy.parcel(),
                copy.seq(),
                copy.key().storedAt(),
                copy.until(),
                rank,
                pass,
                isAgreed);
    }
}
