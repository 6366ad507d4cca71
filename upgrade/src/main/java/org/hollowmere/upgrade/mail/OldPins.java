package org.hollowmere.upgrade.mail;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.mail.box.Storage.Item;
import org.hollowmere.mail.facts.Fact;
import org.hollowmere.mail.facts.Key;
import org.hollowmere.mail.facts.MessageName;
import org.hollowmere.mail.facts.Position;
import org.hollowmere.mail.facts.StorageFailure;
import org.hollowmere.mail.facts.StoredLetter;
import org.hollowmere.store.wire.Encoding;
import org.hollowmere.store.wire.Suite;

/**
 * Gives each keyed message at hosts the name that an earlier release would show. That <i>pinned</i> the copy which it showed, and
 * <i>detached</i> those that it went past. It showed the stored copy with the highest pin, or else the first.
 */
final class OldPins {
    /** {@code stream} is null unless its letter is stored, and {@code rank} unless it is pinned. */
    static final String COPIES = """
            CREATE TABLE copies (letter BLOB, seq, high, low, at, until, stream, rank BLOB, is_detached DEFAULT 0,
                stream_hash DEFAULT 0, label_hash DEFAULT 0, PRIMARY KEY (letter, seq)) WITHOUT ROWID""";

    static final String BY_KEY = "CREATE INDEX by_key ON copies (high, low)";

    // The versions of their records.
    private static final long PINS_WITHOUT_BALLOT = 1;
    private static final long PINS = 3;
    private static final long DETACHED = 4;

    private static final int FORMAT = 1;
    private static final String ADD =
            "INSERT INTO copies (letter, seq, high, low, at, until) VALUES (?, ?, ?, ?, ?, ?) ON CONFLICT DO NOTHING";
    private static final String WHERE = " WHERE letter = ?1 AND seq = ?2";
    private static final String IS_LIKE_IT = "high = it.high AND low = it.low AND at <= it.until AND until >= it.at";
    private static final String IS_DONE = "EXISTS (SELECT 1 FROM done WHERE " + IS_LIKE_IT + ")";

    /** @param isBest whether it is stored, and is the one to be shown */
    private record Copy(
            Position letter,
            MessageName name,
            Key key,
            boolean isStored,
            boolean isPinned,
            boolean isDetached,
            boolean isDone,
            boolean isBest) {
        MessageName shownAs() {
            if (!isDetached) return name;
            byte[] hash = Suite.hash("mail repeat", letter.toBytes(), Bytes.of(name.seq()));
            return new MessageName(Bytes.i64(hash, 0), name.seq());
        }

        /** Readers went past a repeat in a file, and past an expired letter, without any record. */
        boolean mayHaveBeenPassed() {
            return isStored ? !isBest && !isPinned : letter.isInDrop();
        }
    }

    private final Tables tables;

    OldPins(Tables tables) {
        this.tables = tables;
    }

    static Position position(ResultSet row) throws SQLException, Malformed {
        return Position.read(new WireReader(row.getBytes(1)));
    }

    void take(Item record) throws StorageFailure, Malformed {
        var in = new WireReader(record.body());
        boolean hasBallot = record.version() != PINS_WITHOUT_BALLOT;
        if (hasBallot && record.version() != PINS && record.version() != DETACHED)
            throw new Malformed("a record of keys has an unknown version");
        if (hasBallot) Encoding.version(in, FORMAT, FORMAT);
        byte[] rank = new WireWriter()
                .i64(hasBallot ? in.i64() : 0)
                .bytes(record.name().position().toBytes())
                .toBytes();
        while (in.remaining() > 0) {
            long high = in.i64();
            long low = in.i64();
            long sentAt = in.i64();
            Position letter = Position.read(in);
            long seq = in.i64();
            long stream = hasBallot ? in.i64() : 0;
            long label = hasBallot ? in.i64() : 0;
            add(letter, seq, new Key(high, low, sentAt, letter.isInDrop()));
            if (record.version() == DETACHED) tables.update("UPDATE copies SET is_detached = 1" + WHERE, letter, seq);
            else tables.update("UPDATE copies SET rank = max(coalesce(rank, x''), ?3)" + WHERE, letter, seq, rank);
            if (stream != 0)
                tables.update(
                        "UPDATE copies SET stream_hash = ?3, label_hash = ?4" + WHERE, letter, seq, stream, label);
        }
    }

    void meet(StoredLetter letter) throws StorageFailure {
        for (StoredLetter.Part part : letter.messages()) {
            Key key = part.key();
            if (key == null) continue;
            add(letter.position(), part.seq(), key);
            tables.update("UPDATE copies SET stream = ?3" + WHERE, letter.position(), part.seq(), letter.stream());
            // A move of this release may have come first. Its file's readers were shown its copies, as if they had the
            // lowest pin.
            if (letter.position().isMoved())
                tables.update("UPDATE copies SET rank = x'00'" + WHERE, letter.position(), part.seq());
        }
    }

    boolean hasUnacknowledged() throws StorageFailure {
        var found = new AtomicBoolean();
        tables.forEach("SELECT 1 FROM copies it WHERE NOT " + IS_DONE + " LIMIT 1", _ -> true, found::set);
        return found.get();
    }

    /** Of the readers' labels under which copies were shown whose letters are gone. A router's label is its own stream's name. */
    void addUses() throws StorageFailure {
        tables.update("INSERT INTO uses SELECT label_hash, stream_hash, at FROM copies it"
                + " WHERE stream IS NULL AND label_hash != stream_hash AND NOT is_detached AND NOT " + IS_DONE
                + " ON CONFLICT DO NOTHING");
    }

    /**
     * A stream of which nothing is stored has no known number, so its hash stands in. No ack names that, and the resend of such a
     * copy is then shown.
     */
    void writeTo(FactWriter out, long lastOldMail) throws StorageFailure {
        var ofLetter = new ArrayList<Copy>();
        tables.forEach("""
                SELECT letter, seq, high, low, at, stream IS NOT NULL, rank IS NOT NULL, is_detached, %s,
                    coalesce(stream, (SELECT streams.stream FROM streams WHERE hash = it.stream_hash), stream_hash),
                    (letter, seq) IS (SELECT letter, seq FROM copies WHERE stream IS NOT NULL AND %s
                        ORDER BY rank DESC, is_detached, at, letter, seq LIMIT 1)
                FROM copies it ORDER BY letter, seq""".formatted(IS_DONE, IS_LIKE_IT), OldPins::copy, copy -> {
            if (!ofLetter.isEmpty() && !ofLetter.getLast().letter.equals(copy.letter)) {
                write(ofLetter, out, lastOldMail);
                ofLetter.clear();
            }
            ofLetter.add(copy);
        });
        write(ofLetter, out, lastOldMail);
    }

    private void add(Position letter, long seq, Key key) throws StorageFailure {
        tables.update(ADD, letter, seq, key.high(), key.low(), key.sentAt(), key.until());
    }

    private static Copy copy(ResultSet row) throws SQLException, Malformed {
        Position letter = position(row);
        return new Copy(
                letter,
                new MessageName(row.getLong(10), row.getLong(2)),
                new Key(row.getLong(3), row.getLong(4), row.getLong(5), letter.isInDrop()),
                row.getBoolean(6),
                row.getBoolean(7),
                row.getBoolean(8),
                row.getBoolean(9),
                row.getBoolean(11));
    }

    /** The pick of a stored letter outranks that of one which is gone. */
    private static void write(List<Copy> ofLetter, FactWriter out, long lastOldMail) throws StorageFailure {
        var entries = new ArrayList<Fact.Pick.Copy>();
        var skips = new ArrayList<Fact.Skip.Range>();
        for (Copy it : ofLetter) {
            if (it.isDone || !(it.isPinned || it.isDetached || it.key.sentAt() <= lastOldMail)) continue;
            boolean isShown = it.isStored ? it.isBest : it.isPinned;
            entries.add(new Fact.Pick.Copy(it.name.seq(), it.key, isShown ? it.shownAs() : null));
            if (it.isDetached || it.mayHaveBeenPassed()) skips.add(new Fact.Skip.Range(it.name.seq(), it.name.seq()));
        }
        if (entries.isEmpty()) return;
        // Not every pin names its stream.
        Copy named = ofLetter.stream()
                .filter(it -> it.name.stream() != 0)
                .findFirst()
                .orElse(ofLetter.getFirst());
        if (!skips.isEmpty()) out.add(new Fact.Skip(named.letter, named.name.stream(), skips));
        out.add(new Fact.Pick(named.letter, named.name.stream(), 0, named.isStored ? 1 : 0, entries));
    }
}
