package org.hollowmere.daemon.mail.box;

import java.util.List;

/**
 * Chooses which of the unacknowledged copies of a keyed message a reader is shown: the one that was last pinned, or else the
 * first that is met. The others are only hidden. So runs that choose differently lose nothing.
 */
record Originals(Scratch scratch) {
    /** {@code pin} is the position of the last record that names the copy, and {@code pass} the one that showed it, or 0. */
    static final String CHOSEN = """
            CREATE TABLE chosen (digest BLOB, parcel BLOB, seq, stored_at, until, pin BLOB, pass,
                PRIMARY KEY (digest, parcel, seq)) WITHOUT ROWID""";

    private static final String THAT_COPY = " WHERE digest = ? AND parcel = ? AND seq = ?";

    @FunctionalInterface
    interface Stored {
        boolean has(Position parcel) throws StorageFailure;
    }

    /** The copy that this pass shows, which may be the one given. */
    KeyPin choose(KeyPin copy, long pass, Stored stored) throws StorageFailure {
        for (KeyPin other : chosenLike(copy, pass)) {
            if (other.isSameCopy(copy)) break;
            if (other.parcel().equals(copy.parcel()) || stored.has(other.parcel())) {
                scratch.update(
                        "UPDATE chosen SET pass = 0" + THAT_COPY, copy.key().digest(), copy.parcel(), copy.seq());
                return other;
            }
        }
        add(copy, Position.START, pass);
        return copy;
    }

    /** Whether some run is known to have chosen another copy, so that a reader may have seen that and not this one. */
    boolean hasRival(KeyPin copy) throws StorageFailure {
        return !chosenLike(copy, 0).stream().allMatch(copy::isSameCopy);
    }

    boolean wasShown(KeyPin copy) throws StorageFailure {
        return is(copy, "pass > 0");
    }

    boolean isPinned(KeyPin copy) throws StorageFailure {
        return is(copy, "pin > zeroblob(" + Position.SIZE + ")");
    }

    boolean hasPinIn(Parcel parcel) throws StorageFailure {
        for (KeyPin copy : parcel.keyed()) if (isPinned(copy)) return true;
        return false;
    }

    void onPinned(KeyPin copy, Position record) throws StorageFailure {
        add(copy, record, 0);
    }

    void forgetExpiredBy(long time) throws StorageFailure {
        scratch.update("DELETE FROM chosen WHERE until < ?", time);
    }

    private boolean is(KeyPin copy, String condition) throws StorageFailure {
        String sql = "SELECT count(*) FROM chosen" + THAT_COPY + " AND " + condition;
        return scratch.number(sql, copy.key().digest(), copy.parcel(), copy.seq()) > 0;
    }

    private void add(KeyPin copy, Position pin, long pass) throws StorageFailure {
        scratch.update(
                "INSERT INTO chosen VALUES (?1, ?2, ?3, ?4, ?5, ?6, ?7) ON CONFLICT DO UPDATE SET pin = max(pin, ?6), pass = max(pass, ?7)",
                copy.key().digest(),
                copy.parcel(),
                copy.seq(),
                copy.key().storedAt(),
                copy.until(),
                pin,
                pass);
    }

    private List<KeyPin> chosenLike(KeyPin copy, long pass) throws StorageFailure {
        byte[] digest = copy.key().digest();
        return scratch.query(
                """
                SELECT parcel, stored_at, seq FROM chosen WHERE digest = ? AND stored_at <= ? AND until >= ?
                ORDER BY pass = ? DESC, pin DESC, pass DESC""",
                row -> new KeyPin(new MessageKey(digest, row.getLong(2)), ParcelIndex.position(row), row.getLong(3)),
                digest,
                copy.until(),
                copy.key().storedAt(),
                pass);
    }
}
