package org.hollowmere.mail.box;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.OptionalLong;
import java.util.TreeSet;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.mail.box.MailStore.Shown;
import org.hollowmere.mail.facts.Asker;
import org.hollowmere.mail.facts.Position;
import org.hollowmere.mail.facts.StorageFailure;

/** The parcels that this run has fetched and not erased, without their data. */
final class ParcelIndex {
    static final String PARCELS = """
            CREATE TABLE parcels (
                id INTEGER PRIMARY KEY, position BLOB UNIQUE, stream TEXT, label TEXT, first INTEGER, end INTEGER,
                unkeyed_end INTEGER, number INTEGER, stored_at INTEGER, keyed BLOB, pass INTEGER, spent INTEGER, asker BLOB)""";
    static final String BY_STREAM = "CREATE INDEX by_stream ON parcels (stream, id)";
    static final String SPENT = "CREATE INDEX spent ON parcels (id) WHERE spent";

    /** The parcels that stay for the sake of a hidden repeat. */
    static final String REPEATS =
            "CREATE TABLE repeats (digest BLOB, position BLOB, PRIMARY KEY (digest, position)) WITHOUT ROWID";

    /** The streams whose next message follows a gap, which may lie before a letter that has nothing to show. */
    static final String GAPS = "CREATE TABLE gaps (stream TEXT PRIMARY KEY, pass INTEGER) WITHOUT ROWID";

    /** What it has lately erased, which a slow host or a page on its way may yet bring. */
    static final String ERASED = "CREATE TABLE erased (id INTEGER PRIMARY KEY, position BLOB UNIQUE, pass INTEGER)";

    /** It remembers so many, and all that are less than three minutes older than the one that it erases. */
    private static final int REMEMBERED_ERASURES = 16_384;

    private static final String ROWS =
            "SELECT position, id, label, first, end, unkeyed_end, number, keyed, stream, asker FROM parcels WHERE ";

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
            byte[] keyed,
            String stream,
            Asker asker) {}

    private final Storage storage;
    private final Scratch scratch;

    private final Originals originals;
    private final NoteIndex notes;
    private final OwnRecords own;
    /** Two threads read and one removes, and each must see what the others have chosen or erased. */
    private final Turns turns = new Turns();

    private long nextNumber = 1;
    private long erasures;
    private volatile boolean hasHadGap;
    private volatile boolean hasHadLink;

    ParcelIndex(Storage storage, Scratch scratch, OwnRecords own) {
        this.storage = storage;
        this.scratch = scratch;

        this.own = own;
        originals = new Originals(scratch);
        notes = new NoteIndex(scratch);
    }

    static Position position(ResultSet row) throws SQLException, Malformed {
        return Position.read(new WireReader(row.getBytes(1)));
    }

    /** For an ack to find. */
    void add(Parcel parcel) throws StorageFailure {
        if (add(parcel, 0, false)) for (KeyPin copy : parcel.keyed()) originals.onMet(copy);
    }

    /** False if that pass has met it before. A parcel keeps the mark of the latest reader's. */
    boolean add(Parcel parcel, long pass, boolean isNew) throws StorageFailure {
        Position position = parcel.position();
        try (var _ = turns.take()) {
            if (hasMet(position, pass)) return false;
            if (!hasMet(position, 0)) insert(parcel, own.has(position) || isNew ? number(parcel) : 0);
            scratch.update("UPDATE parcels SET pass = ? WHERE position = ?", pass, position);
            return true;
        }
    }

    /** Whether that pass has no need of a parcel. Pass 0 has met whatever any has. */
    boolean hasMet(Position parcel, long pass) throws StorageFailure {
        return scratch.number("SELECT count(*) FROM parcels WHERE position = ? AND pass >= ?", parcel, pass) > 0
                || wasErased(parcel);
    }

    /** The parcels that come before these on their streams, and that the pass has not met. */
    List<Position> unmetBefore(List<Parcel> page, long pass) throws StorageFailure {
        var previous = new TreeSet<Position>();
        page.forEach(it -> previous.add(it.previous()));
        page.forEach(it -> previous.remove(it.position()));
        previous.remove(Position.START);
        var unmet = new ArrayList<Position>();
        for (Position parcel : previous) if (!hasMet(parcel, pass)) unmet.add(parcel);
        return unmet;
    }

    List<KeyPin> keyedIn(Position parcel) throws StorageFailure {
        return scratch
                .query(
                        "SELECT keyed FROM parcels WHERE position = ?",
                        row -> KeyPin.parse(Scratch.bytes(row, 1)),
                        parcel)
                .stream()
                .flatMap(List::stream)
                .toList();
    }

    boolean isFirstOfItsStream(Row row) throws StorageFailure {
        return scratch.number("SELECT min(id) FROM parcels WHERE stream = ?", row.stream()) == row.id();
    }

    /** Forgets what another run has erased before these on their streams, which would keep them waiting for ever. */
    void forgetErasedBefore(List<Row> rows) throws StorageFailure {
        if (!(storage instanceof LogRecovery.Hosts hosts)) return;
        var lastOfStream = new HashMap<String, Row>();
        for (Row row : rows) if (!row.position().isInDrop()) lastOfStream.put(row.stream(), row);
        var unlisted = new TreeSet<Position>();
        for (Row row : lastOfStream.values())
            unlisted.addAll(scratch.query(
                    "SELECT position FROM parcels WHERE stream = ?1 AND id < ?2 AND pass < (SELECT pass FROM parcels WHERE id = ?2)",
                    ParcelIndex::position,
                    row.stream(),
                    row.id()));
        hosts.notErased(List.copyOf(unlisted)).forEach(unlisted::remove);
        for (Position parcel : unlisted) onErased(parcel);
    }

    /** For a pass that has met it, it stays so, or that pass would show a message twice. */
    boolean isStored(Position parcel, long pass) throws StorageFailure {
        if (wasErased(parcel))
            return scratch.number("SELECT count(*) FROM erased WHERE position = ? AND pass >= ?", parcel, pass) > 0;
        return hasMet(parcel, pass) || (!own.hidden().contains(parcel) && storage.holds(parcel));
    }

    /** That of its first letter, as in {@link Shown}, unless it has been erased. */
    OptionalLong numberOf(Position parcel) throws StorageFailure {
        return scratch.query("SELECT number FROM parcels WHERE position = ?", row -> row.getLong(1), parcel).stream()
                .mapToLong(it -> it)
                .findAny();
    }

    /** @param repeats the digests of its messages that wait for an ack of their key */
    void onRead(Parcel parcel, long pass, boolean hasShown, List<byte[]> repeats) throws StorageFailure {
        // Its erasure would hide the gap from later readers, so it waits for the ack of its successor.
        if (!hasShown && hasGap(parcel.label().toString(), pass)) return;
        for (byte[] digest : repeats) scratch.update("REPLACE INTO repeats VALUES (?, ?)", digest, parcel.position());
        if (!hasShown && repeats.isEmpty()) onSpent(parcel.position());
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

    /** The end of the stream's first parcels, as far as the storage no longer has them. */
    long erasedBelow(String stream) throws StorageFailure {
        long end = 0;
        for (List<Row> rows = of(stream, 0);
                !rows.isEmpty();
                rows = of(stream, rows.getLast().id())) {
            for (Row row : rows) {
                if (storage.holds(row.position())) return row.first();
                end = row.end();
            }
        }
        return end;
    }

    /** Some of those that may have nothing left to keep. */
    List<Row> spent() throws StorageFailure {
        return rows("spent ORDER BY id LIMIT " + Storage.MAX_RECORDS);
    }

    void onSpent(Position parcel) throws StorageFailure {
        scratch.update("UPDATE parcels SET spent = 1 WHERE position = ?", parcel);
    }

    void onNotSpent(Position parcel) throws StorageFailure {
        scratch.update("UPDATE parcels SET spent = 0 WHERE position = ?", parcel);
    }

    /** It counts as spent again once the parcel before it is erased. */
    void onSpentOnceFirst(Position parcel) throws StorageFailure {
        scratch.update("UPDATE parcels SET spent = NULL WHERE position = ?", parcel);
        hasHadLink = true;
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
            if (hasHadLink) scratch.update("""
                UPDATE parcels SET spent = 1 WHERE spent IS NULL AND id = (
                    SELECT (SELECT min(id) FROM parcels WHERE stream = it.stream AND id > it.id)
                    FROM parcels it WHERE position = ?)""", parcel);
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
                "INSERT INTO parcels VALUES (NULL, ?, ?, ?, ?, ?, ?, ?, ?, ?, 0, 0, ?)",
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
                KeyPin.toBytes(parcel.keyed()),
                parcel.asker().toBytes());
    }

    private void rememberErasure(Position parcel) throws StorageFailure {
        scratch.update(
                "REPLACE INTO erased VALUES (?1, ?2, (SELECT pass FROM parcels WHERE position = ?2))",
                ++erasures,
                parcel);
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
                        Scratch.bytes(row, 8),
                        row.getString(9),
                        Asker.of(row.getBytes(10), 0)),
                values);
    }
}
