package org.hollowmere.daemon.mail.box;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.daemon.mail.box.MailStore.Shown;

/** The parcels that this run has fetched and not erased, without their data. */
final class ParcelIndex {
    static final String PARCELS = """
            CREATE TABLE parcels (
                id INTEGER PRIMARY KEY, position BLOB UNIQUE, stream TEXT, label TEXT, first INTEGER, end INTEGER,
                unkeyed_end INTEGER, number INTEGER, stored_at INTEGER, keyed BLOB, pass INTEGER, spent INTEGER)""";
    static final String BY_STREAM = "CREATE INDEX by_stream ON parcels (stream, id)";
    static final String SPENT = "CREATE INDEX spent ON parcels (id) WHERE spent";

    /** The parcels that stay for the sake of a hidden repeat. */
    static final String REPEATS =
            "CREATE TABLE repeats (digest BLOB, position BLOB, PRIMARY KEY (digest, position)) WITHOUT ROWID";

    /** The streams whose next message follows a gap, which may lie before a letter that has nothing to show. */
    static final String GAPS = "CREATE TABLE gaps (stream TEXT PRIMARY KEY, pass INTEGER) WITHOUT ROWID";

    /** What it has lately erased, which a slow host or a page on its way may yet bring. */
    static final String ERASED = "CREATE TABLE erased (id INTEGER PRIMARY KEY, position BLOB UNIQUE)";

    /** It remembers so many, and all that are less than three minutes older than the one that it erases. */
    private static final int REMEMBERED_ERASURES = 16_384;

    private static final String ROWS =
            "SELECT position, id, label, first, end, unkeyed_end, number, keyed FROM parcels WHERE ";

    /**
     * @param end one more than its last {@code seq}
     * @param unkeyedEnd the same, of its messages without a key, or 0
     * @param number that of its first letter, as in {@link Shown}
     * @param keyed the {@link KeyPin}s of its messages with a key
     */
    record Row(
            Position position,
            long id,
            String label,
            long first,
            long end,
            long unkeyedEnd,
            long number,
            byte[] keyed) {}

    /**
     * What says that no reader at another router has been shown a message before this one came.
     *
     * @param isNew whether it was stored since
     * @param hasMetOldMail whether every older copy of it would be known by now
     */
    record Novelty(boolean isNew, boolean hasMetOldMail) {}

    private final Storage storage;
    private final Scratch scratch;
    private final KeyIndex keys;
    private final Originals originals;
    private final NoteIndex notes;
    private final OwnRecords own;
    /** Two threads read and one removes, and each must see what the others have chosen or erased. */
    private final Turns turns = new Turns();

    /** The keyed messages that have lately been shown. */
    private final BlockingQueue<KeyPin> toPin = new LinkedBlockingQueue<>(KeyPin.MAX_PER_RECORD);

    private long nextNumber = 1;
    private long erasures;
    private volatile boolean hasHadGap;

    ParcelIndex(Storage storage, Scratch scratch, KeyIndex keys, OwnRecords own) {
        this.storage = storage;
        this.scratch = scratch;
        this.keys = keys;
        this.own = own;
        originals = new Originals(scratch);
        notes = new NoteIndex(scratch);
    }

    static Position position(ResultSet row) throws SQLException, Malformed {
        return Position.read(new WireReader(row.getBytes(1)));
    }

    /** For an ack to find. A file has no pins, so there every run must choose the first copy of a message. */
    void add(Parcel parcel) throws StorageFailure {
        var _ = add(parcel, 0, new Novelty(false, false));
        if (!storage.isRemote()) for (KeyPin copy : parcel.keyed()) originals.choose(copy, 0, _ -> true);
    }

    /** Returns the messages that this pass has yet to show. Pass 0 shows none. A parcel keeps the mark of the latest reader's. */
    List<Shown> add(Parcel parcel, long pass, Novelty novelty) throws StorageFailure {
        Position position = parcel.position();
        try (var _ = turns.take()) {
            if (hasMet(position, pass)) return List.of();
            if (!hasMet(position, 0)) insert(parcel, own.has(position) || novelty.isNew ? number(parcel) : 0);
            return pass == 0 ? List.of() : show(parcel, pass, novelty);
        }
    }

    /** Whether that pass has no need of a parcel. Pass 0 has met whatever any has. */
    boolean hasMet(Position parcel, long pass) throws StorageFailure {
        return scratch.number("SELECT count(*) FROM parcels WHERE position = ? AND pass >= ?", parcel, pass) > 0
                || wasErased(parcel);
    }

    boolean hasShownToPin() {
        return !toPin.isEmpty();
    }

    void pinShown() throws StorageFailure {
        var unpinned = new ArrayList<KeyPin>();
        var shown = new ArrayList<KeyPin>();
        toPin.drainTo(shown);
        for (KeyPin copy : shown) if (!keys.isAcknowledged(copy) && !originals.isPinned(copy)) unpinned.add(copy);
        keys.pin(unpinned);
    }

    void onGap(String stream, long pass) throws StorageFailure {
        if (pass > 0) scratch.update("REPLACE INTO gaps VALUES (?, ?)", stream, pass);
        hasHadGap = true;
    }

    boolean takeGap(String stream, long pass) throws StorageFailure {
        if (!hasGap(stream, pass)) return false;
        scratch.update("DELETE FROM gaps WHERE stream = ?", stream);
        return true;
    }

    /** The next few of a stream's, in order. */
    List<Row> of(String stream, long afterId) throws StorageFailure {
        return rows("stream = ? AND id > ? ORDER BY id LIMIT " + Storage.MAX_RECORDS, stream, afterId);
    }

    /** Some of those that may have nothing left to keep. */
    List<Row> spent() throws StorageFailure {
        return rows("spent ORDER BY id LIMIT " + Storage.MAX_RECORDS);
    }

    void onNotSpent(Position parcel) throws StorageFailure {
        scratch.update("UPDATE parcels SET spent = 0 WHERE position = ?", parcel);
    }

    void onAcknowledged(MessageKey key) throws StorageFailure {
        Object digest = key.digest();
        scratch.update(
                "UPDATE parcels SET spent = 1 WHERE position IN (SELECT position FROM repeats WHERE digest = ?)",
                digest);
        scratch.update("DELETE FROM repeats WHERE digest = ?", digest);
    }

    boolean reaches(String stream, long seq) throws StorageFailure {
        return scratch.number("SELECT EXISTS (SELECT 1 FROM parcels WHERE stream = ? AND end > ?)", stream, seq) == 1;
    }

    long oldestOr(long time) throws StorageFailure {
        return scratch.number("SELECT min(?1, coalesce(min(stored_at), ?1)) FROM parcels", time);
    }

    void onErased(Position parcel) throws StorageFailure {
        try (var _ = turns.take()) {
            rememberErasure(parcel);
            scratch.update("DELETE FROM parcels WHERE position = ?", parcel);
            notes.remove(parcel);
        }
    }

    private boolean hasGap(String stream, long pass) throws StorageFailure {
        return hasHadGap && scratch.number("SELECT count(*) FROM gaps WHERE stream = ? AND pass = ?", stream, pass) > 0;
    }

    private void insert(Parcel parcel, long number) throws StorageFailure {
        List<Parcel.Letter> letters = parcel.letters();
        scratch.update(
                "INSERT INTO parcels VALUES (NULL, ?, ?, ?, ?, ?, ?, ?, ?, ?, 0, 0)",
                parcel.position(),
                LabelOwners.streamOf(parcel, storage),
                parcel.label().toString(),
                letters.getFirst().seq(),
                letters.getLast().seq() + 1,
                letters.stream()
                        .filter(it -> it.digest().length == 0)
                        .mapToLong(it -> it.seq() + 1)
                        .max()
                        .orElse(0),
                number,
                parcel.storedAt(),
                KeyPin.toBytes(parcel.keyed()));
    }

    private List<Shown> show(Parcel parcel, long pass, Novelty novelty) throws StorageFailure {
        Position position = parcel.position();
        long first = parcel.letters().getFirst().seq();
        long number = scratch.number("SELECT number FROM parcels WHERE position = ?", position);
        Note note = notes.orBlank(position, parcel.label());
        var shown = new ArrayList<Shown>();
        var unpinned = new ArrayList<KeyPin>();
        var asked = new HashMap<Position, Boolean>();
        var repeats = new ArrayList<byte[]>();
        for (Parcel.Letter letter : parcel.letters()) {
            boolean isNew = novelty.isNew;
            if (letter.digest().length > 0) {
                KeyPin copy = KeyPin.of(parcel, letter);
                if (keys.isAcknowledged(copy)) continue;
                KeyPin original = originals.choose(copy, pass, other -> isStored(other, pass, asked));
                if (!original.isSameCopy(copy) && !note.covers(letter.seq())) {
                    if (!originals.isPinned(original)) unpinned.add(original);
                    repeats.add(letter.digest());
                    continue;
                }
                if (storage.isRemote() && !note.covers(letter.seq())) toPin.offer(copy);
                isNew = isNew && novelty.hasMetOldMail && !originals.hasRival(copy);
            }
            if (note.covers(letter.seq())) continue;
            var message = new StoredMessage(parcel.label(), letter.seq(), parcel.from(), letter.data());
            shown.add(
                    new Shown(message, number == 0 ? 0 : number + letter.seq() - first, storage.isRemote() && !isNew));
        }
        keys.pin(unpinned); // Before a reader sees what follows a repeat, and acknowledges that to another run.
        // Its erasure would hide the gap from later readers, so it waits for the ack of its successor.
        boolean marksGap = shown.isEmpty() && hasGap(parcel.label().toString(), pass);
        if (!marksGap)
            for (byte[] digest : repeats) scratch.update("REPLACE INTO repeats VALUES (?, ?)", digest, position);
        scratch.update(
                "UPDATE parcels SET pass = ?, spent = spent OR ? WHERE position = ?",
                pass,
                shown.isEmpty() && repeats.isEmpty() && !marksGap,
                position);
        return shown;
    }

    private boolean isStored(Position parcel, long pass, Map<Position, Boolean> asked) throws StorageFailure {
        Boolean isStored = asked.get(parcel);
        if (isStored == null)
            isStored = hasMet(parcel, pass) || (!own.hidden().contains(parcel) && storage.holds(parcel));
        asked.put(parcel, isStored);
        return isStored;
    }

    private void rememberErasure(Position parcel) throws StorageFailure {
        scratch.update("REPLACE INTO erased VALUES (?, ?)", ++erasures, parcel);
        if (erasures % REMEMBERED_ERASURES != 0) return;
        scratch.update(
                "DELETE FROM erased WHERE id <= ? AND position < ?",
                erasures - REMEMBERED_ERASURES,
                new Position(Math.max(0, parcel.began() - 180), 0, 0));
    }

    private boolean wasErased(Position parcel) throws StorageFailure {
        return scratch.number("SELECT count(*) FROM erased WHERE position = ?", parcel) > 0;
    }

    private long number(Parcel parcel) {
        long first = nextNumber;
        nextNumber +=
                parcel.letters().getLast().seq() - parcel.letters().getFirst().seq() + 1;
        return first;
    }

    private List<Row> rows(String condition, Object... values) throws StorageFailure {
        return scratch.query(
                ROWS + condition,
                row -> new Row(
                        position(row),
                        row.getLong(2),
                        row.getString(3),
                        row.getLong(4),
                        row.getLong(5),
                        row.getLong(6),
                        row.getLong(7),
                        Scratch.bytes(row, 8)),
                values);
    }
}
