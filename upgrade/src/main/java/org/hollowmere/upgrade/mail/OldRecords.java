package org.hollowmere.upgrade.mail;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.mail.box.Converter;
import org.hollowmere.mail.box.FactFormat;
import org.hollowmere.mail.box.Parcel;
import org.hollowmere.mail.box.Records;
import org.hollowmere.mail.box.Storage.Item;
import org.hollowmere.mail.box.Storage.Name;
import org.hollowmere.mail.box.Storage.PageReader;
import org.hollowmere.mail.box.Storage.Section;
import org.hollowmere.mail.facts.Asker;
import org.hollowmere.mail.facts.Fact;
import org.hollowmere.mail.facts.FactStore;
import org.hollowmere.mail.facts.Key;
import org.hollowmere.mail.facts.Position;
import org.hollowmere.mail.facts.StorageFailure;
import org.hollowmere.mail.facts.StoredLetter;
import org.hollowmere.mail.facts.StreamLabels;
import org.hollowmere.store.wire.Suite;

/**
 * Turns the notes and keys of bac96f4a and 4498513b into facts.
 * Letters stay as they are. The same records give the same facts under the same names, by no clock, so it can be repeated.
 * docs/protocol/mail.md has the old formats.
 */
final class OldRecords implements Converter.Conversion {
    // The versions of the records among the keys.
    private static final long KEYS_BY_ADDRESS = 0;
    private static final long KEYS_BY_DROP = 2;
    private static final long LABEL_USES = 5;

    /** No UTF-8 has it. */
    private static final byte END_OF_LABEL = (byte) 0xff;

    private static final long HALF_A_DAY_MILLIS = 12 * 3_600_000;

    private final boolean isRemote;
    private final Tables tables = new Tables(
            "CREATE TABLE done (high, low, at, until, in_drop, PRIMARY KEY (high, low, at, in_drop)) WITHOUT ROWID",
            "CREATE TABLE notes (letter BLOB PRIMARY KEY, stream, acknowledged, is_unique) WITHOUT ROWID",
            "CREATE TABLE uses (label, stream_hash, at, PRIMARY KEY (label, stream_hash)) WITHOUT ROWID",
            "CREATE TABLE letters (letter BLOB PRIMARY KEY, stream, label TEXT, label_hash, last, at) WITHOUT ROWID",
            "CREATE INDEX by_label ON letters (label_hash, at)",
            // Old records know a stream only by a hash of its router's label.
            "CREATE TABLE streams (hash INTEGER PRIMARY KEY, stream)",
            OldPins.COPIES,
            OldPins.BY_KEY);
    private final OldPins pins = new OldPins(tables);
    private boolean isEmpty = true;
    private boolean hasNotes;
    private long notesWithoutAsker;

    OldRecords(boolean isRemote) {
        this.isRemote = isRemote;
    }

    /**
     * Does it all for a mail file, and then erases the old records. It costs two lookups if there are none. On a disk that would take no mail they stay,
     * and the sink gets the facts, since only reading the mail can make room.
     */
    static void upgradeFile(Records file, FactStore.Sink sink) throws StorageFailure {
        try (var old = new OldRecords(false)) {
            for (Section section : Converter.OLD_SECTIONS) file.forEachPage(section, old::take);
            if (old.isEmpty()) return;
            old.separateStreams(file);
            file.forEachPage(Section.PARCELS, items -> {
                for (Item item : items) old.meet(Parcel.of(item).toLetter(false));
            });
            if (old.writeIfThereIsRoom(file)) {
                eraseOldRecords(file);
            } else {
                old.writeTo(
                        items -> {
                            giveFacts(items, sink);
                            takeBackKeys(items, file);
                        },
                        Long.MIN_VALUE);
            }
        }
    }

    private boolean writeIfThereIsRoom(Records file) throws StorageFailure {
        var isWhole = new AtomicBoolean(true);
        writeTo(items -> isWhole.set(isWhole.get() && file.writeIfThereIsRoom(items)), Long.MIN_VALUE);
        return isWhole.get();
    }

    /** If the disk is too full for that, the next start does it. */
    private static void eraseOldRecords(Records file) throws StorageFailure {
        try {
            for (Section section : Converter.OLD_SECTIONS)
                file.forEachPage(
                        section,
                        items -> file.erase(items.stream().map(Item::name).toList()));
        } catch (StorageFailure e) {
            if (!e.isRefusal()) throw e;
        }
    }

    /** The old records have them too, and an earlier try may have written them into the room for acks. */
    private static void takeBackKeys(List<Item> facts, Records file) throws StorageFailure {
        try {
            List<Name> keys = facts.stream()
                    .map(Item::name)
                    .filter(it -> it.section() == Section.DONE)
                    .toList();
            if (!keys.isEmpty()) file.erase(keys);
        } catch (StorageFailure e) {
            if (!e.isRefusal()) throw e;
        }
    }

    private static void giveFacts(List<Item> items, FactStore.Sink sink) throws StorageFailure {
        for (Item item : items) sink.take(FactFormat.of(item));
    }

    static long hashOf(String name) {
        return Bytes.i64(Suite.hash("mail name", name.getBytes(StandardCharsets.UTF_8)), 0);
    }

    @Override
    public void take(List<Item> records) throws StorageFailure {
        try {
            for (Item record : records) {
                isEmpty = false;
                if (record.name().section() == Section.NOTES) takeNote(record);
                else if (record.version() == LABEL_USES) takeUses(record);
                else if (record.version() == KEYS_BY_ADDRESS || record.version() == KEYS_BY_DROP) takeKeys(record);
                else pins.take(record);
            }
        } catch (Malformed e) {
            throw StorageFailure.unreadable(e);
        }
    }

    @Override
    public boolean isEmpty() {
        return isEmpty;
    }

    @Override
    public boolean tellsOfLetters() throws StorageFailure {
        return hasNotes || pins.hasUnacknowledged();
    }

    @Override
    public void separateStreams(Records parcels) throws StorageFailure {
        if (notesWithoutAsker > 1) SharedLabels.separate(parcels, isRemote);
    }

    @Override
    public void meet(StoredLetter letter) throws StorageFailure {
        Object label = letter.label();
        tables.update(
                "REPLACE INTO letters VALUES (?, ?, ?, ?, ?, ?)",
                letter.position(),
                letter.stream(),
                label == null ? "" : label.toString(),
                label == null ? 0 : hashOf(label.toString()),
                letter.last(),
                letter.sentAt());
        onStream(letter.stream(), letter.stream());
        // A move has given it another number than it had in its file.
        if (label != null && letter.asker().equals(Asker.UNKNOWN))
            onStream(Parcel.streamOf(label.toString(), letter.position(), Asker.UNKNOWN, false), letter.stream());
        if (isRemote) pins.meet(letter);
    }

    @Override
    public void writeTo(PageReader to, long lastOldMail) throws StorageFailure {
        var out = new FactWriter(to);
        writeKeys(out);
        writeLabels(out);
        pins.writeTo(out, lastOldMail);
        out.flush(); // An ack would name whatever has no skip yet.
        writeAcks(out);
        out.flush();
    }

    @Override
    public void close() {
        tables.close();
    }

    /** Its version is how many of its letter's {@code seq}s were acknowledged. */
    private void takeNote(Item note) throws StorageFailure {
        hasNotes = true;
        byte[] body = note.body();
        int length = 0;
        while (length < body.length && body[length] != END_OF_LABEL) length++;
        String label = new String(Arrays.copyOf(body, length), StandardCharsets.UTF_8);
        Asker asker = body.length == length + 1 + Asker.SIZE ? Asker.of(body, length + 1) : Asker.UNKNOWN;
        Position letter = note.name().position();
        long stream = Parcel.streamOf(label, letter, asker, isRemote);
        onStream(stream, stream);
        boolean isUnique = StreamLabels.isRouters(label) || !asker.equals(Asker.UNKNOWN);
        if (!isUnique) notesWithoutAsker++;
        tables.update("REPLACE INTO notes VALUES (?, ?, ?, ?)", letter, stream, note.version(), isUnique);
    }

    private void takeKeys(Item record) throws StorageFailure, Malformed {
        for (var in = new WireReader(record.body()); in.remaining() > 0; ) {
            var key = new Key(in.i64(), in.i64(), in.i64(), record.version() == KEYS_BY_DROP);
            tables.update(
                    "REPLACE INTO done VALUES (?, ?, ?, ?, ?)",
                    key.high(),
                    key.low(),
                    key.sentAt(),
                    key.until(),
                    key.isInDrop());
        }
    }

    private void takeUses(Item record) throws StorageFailure, Malformed {
        for (var in = new WireReader(record.body()); in.remaining() > 0; )
            tables.update(
                    "INSERT INTO uses VALUES (?1, ?2, ?3) ON CONFLICT DO UPDATE SET at = max(at, ?3)",
                    in.i64(),
                    in.i64(),
                    in.i64());
    }

    private void onStream(long formerly, long stream) throws StorageFailure {
        tables.update("REPLACE INTO streams VALUES (?, ?)", hashOf(StreamLabels.of(formerly)), stream);
    }

    private void writeKeys(FactWriter out) throws StorageFailure {
        tables.forEach(
                "SELECT high, low, at, in_drop FROM done ORDER BY at, high, low",
                row -> new Key(row.getLong(1), row.getLong(2), row.getLong(3), row.getBoolean(4)),
                out::addDone);
    }

    /**
     * Every use of a label counted against a stored stream of that label, however old. So each gets the time of the label's last. A
     * pin that outlived its letter counted too.
     */
    private void writeLabels(FactWriter out) throws StorageFailure {
        pins.addUses();
        String lastUse = "max(coalesce((SELECT max(at) FROM uses WHERE label = %1$s), 0),"
                + " coalesce((SELECT max(at) FROM letters WHERE label_hash = %1$s), 0))";
        tables.forEach(
                "SELECT letter, label, stream, last, " + lastUse.formatted("it.label_hash")
                        + " FROM letters it WHERE label_hash != 0",
                row -> label(OldPins.position(row), row.getString(2), row.getLong(3), row.getLong(4), row.getLong(5)),
                isRemote ? out::add : out::addToFile);
        tables.forEach(
                "SELECT label, coalesce(stream, stream_hash),"
                        + " iif(label IN (SELECT label_hash FROM letters), " + lastUse.formatted("it.label") + ", at)"
                        + " FROM uses it LEFT JOIN streams ON hash = stream_hash",
                row -> label(
                        new Position(row.getLong(3) / 1000, 0, 0),
                        "\0" + HexFormat.of().toHexDigits(row.getLong(1)),
                        row.getLong(2),
                        0,
                        row.getLong(3)),
                out::add);
    }

    private static Fact.Label label(Position letter, String label, long stream, long last, long at) {
        return new Fact.Label(letter, label, stream, last, at - at % HALF_A_DAY_MILLIS);
    }

    /**
     * A note only passes, since the keys say what its ack named. Without an asker or its letter, it may be of any stream that had
     * its label.
     */
    private void writeAcks(FactWriter out) throws StorageFailure {
        record Noted(Position letter, long stream, long acknowledged) {}
        tables.forEach(
                """
                SELECT letter, coalesce(letters.stream, notes.stream), acknowledged FROM notes LEFT JOIN letters USING (letter)
                WHERE acknowledged > 0 AND (letters.stream IS NOT NULL OR is_unique) ORDER BY letter""",
                row -> new Noted(OldPins.position(row), row.getLong(2), row.getLong(3)),
                it -> out.addAck(new Fact.Ack.Entry(it.stream, it.acknowledged - 1, Long.MAX_VALUE, false), it.letter));
    }
}
