package org.hollowmere.daemon.mail.box;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.daemon.mail.box.MailStore.Shown;
import org.hollowmere.daemon.mail.box.Storage.Name;
import org.hollowmere.daemon.mail.box.Storage.Section;

/** The parcels that this run has fetched and not erased, without their data, and the {@link Note}s on any. */
final class ParcelIndex {
    static final String PARCELS = """
            CREATE TABLE parcels (
                id INTEGER PRIMARY KEY, position BLOB UNIQUE, label TEXT, first INTEGER, end INTEGER, number INTEGER,
                stored_at INTEGER, keys BLOB, pass INTEGER, spent INTEGER, refused_pins BLOB)""";
    static final String BY_LABEL = "CREATE INDEX by_label ON parcels (label, id)";
    static final String SPENT = "CREATE INDEX spent ON parcels (id) WHERE spent";
    static final String NOTES =
            "CREATE TABLE notes (position BLOB PRIMARY KEY, label TEXT, acknowledged INTEGER) WITHOUT ROWID";

    /** The letters of the drop that it has lately erased, which a slow host may yet list or push. */
    static final String ERASED = "CREATE TABLE erased (id INTEGER PRIMARY KEY, position BLOB UNIQUE)";

    /** It remembers so many, and all that are less than three minutes older than the one that it erases. */
    private static final int REMEMBERED_ERASURES = 16_384;

    private static final String ROWS = """
            SELECT position, id, p.label, first, end, number, keys, pass, coalesce(acknowledged, -1), refused_pins
            FROM parcels p LEFT JOIN notes USING (position) WHERE\s""";

    /**
     * @param end one more than the last {@code seq} that can be shown, which a repeated message's cannot
     * @param number that of its first letter, as in {@link Shown}
     * @param noted as in its {@link Note}, or -1
     * @param refusedPins those that must be written before an ack may pass over its repeats
     */
    record Row(
            Position position,
            long id,
            String label,
            long first,
            long end,
            long number,
            byte[] keys,
            long pass,
            long noted,
            List<KeyPin> refusedPins) {
        List<Name> names() {
            var parcel = new Name(Section.PARCELS, position);
            return noted < 0 ? List.of(parcel) : List.of(parcel, new Name(Section.NOTES, position));
        }
    }

    private final Scratch scratch;
    private final KeyIndex keys;
    private final OwnRecords own;
    private long nextNumber = 1;
    private long erasures;

    ParcelIndex(Scratch scratch, KeyIndex keys, OwnRecords own) {
        this.scratch = scratch;
        this.keys = keys;
        this.own = own;
    }

    static Position position(ResultSet row) throws SQLException, Malformed {
        return Position.read(new WireReader(row.getBytes(1)));
    }

    /** Returns the messages that this pass has yet to show. Pass 0 shows none. A parcel keeps the mark of the latest reader's. */
    List<Shown> add(Parcel parcel, long pass) throws StorageFailure {
        return add(parcel, pass, own.has(parcel.position()));
    }

    /** @param isNew whether no other run can have shown it */
    synchronized List<Shown> add(Parcel parcel, long pass, boolean isNew) throws StorageFailure {
        if (wasErased(parcel.position())) return List.of();
        List<Row> known = rows("position = ?", parcel.position());
        if (!known.isEmpty() && (pass == 0 || known.getFirst().pass == pass)) return List.of();
        long first = parcel.letters().getFirst().seq();
        long number = known.isEmpty() ? (isNew ? number(parcel) : 0) : known.getFirst().number;
        long acknowledged = scratch.number("SELECT max(acknowledged) FROM notes WHERE position = ?", parcel.position());

        var shown = new ArrayList<Shown>();
        var claimed = new ArrayList<MessageKey>();
        var originals = new ArrayList<KeyPin>();
        long end = first;
        for (Parcel.Letter letter : parcel.letters()) {
            if (letter.digest().length > 0) {
                keys.secureOriginalOf(parcel, letter);
                if (!keys.claim(parcel, letter)) {
                    keys.pinOfOriginal(parcel, letter).ifPresent(originals::add);
                    continue;
                }
                claimed.add(new MessageKey(letter.digest(), parcel.storedAt()));
            }
            end = letter.seq() + 1;
            if (letter.seq() < acknowledged) continue;
            var message = new StoredMessage(parcel.label(), letter.seq(), parcel.from(), letter.data());
            shown.add(new Shown(message, number == 0 ? 0 : number + letter.seq() - first));
        }
        boolean arePinned = keys.writeUnlessRefused(originals); // Before the row that lets their repeats be erased.
        scratch.update(
                "INSERT INTO parcels VALUES (NULL, ?1, ?2, ?3, ?4, ?5, ?6, ?7, ?8, ?9, ?10) ON CONFLICT DO UPDATE SET pass = max(pass, ?8), spent = ?9, refused_pins = ?10",
                parcel.position(),
                parcel.label().toString(),
                first,
                end,
                number,
                parcel.storedAt(),
                MessageKey.toBytes(claimed),
                pass,
                shown.isEmpty() && arePinned,
                arePinned ? new byte[0] : KeyPin.toBytes(originals));
        return shown;
    }

    /** Whether that pass has no need of a letter. Pass 0 has met whatever any has. */
    synchronized boolean hasMet(Position letter, long pass) throws StorageFailure {
        return wasErased(letter)
                || scratch.number(
                                "SELECT count(*) FROM parcels WHERE position = ? AND (spent OR ? IN (0, pass))",
                                letter,
                                pass)
                        > 0;
    }

    void add(Note note) throws StorageFailure {
        scratch.update(
                "INSERT INTO notes VALUES (?1, ?2, ?3) ON CONFLICT DO UPDATE SET acknowledged = max(acknowledged, ?3)",
                note.parcel(),
                note.label(),
                note.acknowledged());
    }

    /** The next few of a stream's, in order. */
    List<Row> of(String label, long afterId) throws StorageFailure {
        return rows("p.label = ? AND id > ? ORDER BY id LIMIT " + Storage.MAX_RECORDS, label, afterId);
    }

    /** Some of those that have nothing left to show. */
    List<Row> spent() throws StorageFailure {
        return rows("spent ORDER BY id LIMIT " + Storage.MAX_RECORDS);
    }

    boolean reaches(String label, long seq) throws StorageFailure {
        return scratch.number("SELECT EXISTS (SELECT 1 FROM parcels WHERE label = ? AND end > ?)", label, seq) == 1;
    }

    long oldestOr(long time) throws StorageFailure {
        return scratch.number("SELECT min(?1, coalesce(min(stored_at), ?1)) FROM parcels", time);
    }

    /** Those that a reader chose, and not the router. */
    List<String> readersLabels(int limit) throws StorageFailure {
        return scratch.query(
                "SELECT DISTINCT label FROM notes WHERE label NOT GLOB ? LIMIT ?",
                row -> row.getString(1),
                StreamLabels.GLOB,
                limit);
    }

    synchronized void onErased(Position parcel) throws StorageFailure {
        scratch.update("DELETE FROM parcels WHERE position = ?", parcel);
        scratch.update("DELETE FROM notes WHERE position = ?", parcel);
        if (!parcel.isInDrop()) return;
        scratch.update("REPLACE INTO erased VALUES (?, ?)", ++erasures, parcel);
        if (erasures % REMEMBERED_ERASURES != 0) return;
        scratch.update(
                "DELETE FROM erased WHERE id <= ? AND position < ?",
                erasures - REMEMBERED_ERASURES,
                new Position(parcel.began() - 180, 0, 0));
    }

    private boolean wasErased(Position parcel) throws StorageFailure {
        return parcel.isInDrop() && scratch.number("SELECT count(*) FROM erased WHERE position = ?", parcel) > 0;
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
                row -> {
                    byte[] claimed = row.getBytes(7);
                    byte[] refusedPins = row.getBytes(10);
                    return new Row(
                            position(row),
                            row.getLong(2),
                            row.getString(3),
                            row.getLong(4),
                            row.getLong(5),
                            row.getLong(6),
                            claimed == null ? new byte[0] : claimed,
                            row.getLong(8),
                            row.getLong(9),
                            refusedPins == null ? List.of() : KeyPin.parse(refusedPins));
                },
                values);
    }
}
