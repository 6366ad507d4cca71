package org.hollowmere.mail.box;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.mail.box.Storage.Item;
import org.hollowmere.mail.box.Storage.Name;
import org.hollowmere.mail.box.Storage.Section;
import org.hollowmere.mail.facts.Position;
import org.hollowmere.mail.facts.StorageFailure;
import org.hollowmere.store.wire.Suite;

/**
 * Copies a mail file to a mailbox's hosts. They keep a fingerprint of each message that has come so, long after its
 * tombstone. So no copy of the file brings it again, even one that an upgrade has converted under other positions.
 */
public final class Move {
    private static final int FINGERPRINT_BYTES = 16;
    private static final String MOVED =
            "CREATE TABLE moved (fingerprint BLOB PRIMARY KEY, copies INTEGER) WITHOUT ROWID";
    private static final int RECORD_BYTES = 128 << 10;

    // The epochs of the records in that section which are not fingerprints.
    private static final long REACHES = 2;
    private static final long TAKEN_BACK = 3;

    /** Where the mail goes. */
    public interface Hosts extends Storage {
        long surelyPast() throws StorageFailure;

        /** The epoch up to which the section takes no more records. */
        long floor(Section section) throws StorageFailure;

        /** The highest floor of the parcels that any router may yet write without looking at them again. It is at least {@code raised}. */
        long announcedFloor(long raised) throws StorageFailure;

        /** Fails unless the hosts would now take so many parcels, of that length together. */
        void requireRoomFor(long parcels, long bytes) throws StorageFailure;

        /** Those that any host has. */
        List<Name> held(List<Name> names) throws StorageFailure;

        /** From now on the mailbox says that it was started from a copy. */
        void markRestored() throws StorageFailure;
    }

    private final Hosts hosts;
    private final Scratch scratch;
    private final NoteIndex noted;
    private final OwnRecords pinWriter = new OwnRecords(() -> Import.EPOCH);
    private final OwnRecords positions = new OwnRecords(() -> Import.EPOCH);
    /** Another file has moved before, whose reader may have acknowledged whatever else this one has. */
    private boolean mayBeACopy;

    /** For each writer, the count up to which a file that has moved has had its parcels. Those that it lacked were acknowledged. */
    private final Map<Long, Long> reaches = new HashMap<>();

    /** How many moves have been taken back. Their positions have tombstones, so each has its own, and its own fingerprints. */
    private long attempt;

    /** Below the announced floor, if that has not been written. An earlier try may have put mail just above this one. */
    private long raisedFloor;

    private Move(Hosts hosts, Scratch scratch) {
        this.hosts = hosts;
        this.scratch = scratch;
        noted = new NoteIndex(scratch);
    }

    /** The record with which a file remembers the last of a writer's parcels that it has erased. */
    static Item reachUpTo(Position parcel) {
        return new Item(new Name(Section.OWN, new Position(REACHES, parcel.writer(), 0)), parcel.count(), new byte[0]);
    }

    /** Fails if the hosts would refuse what has yet to move, or have revoked the token. */
    public static void check(Storage file, Hosts hosts) throws StorageFailure {
        var lengths = new LongSummaryStatistics();
        try (var scratch = new Scratch(MOVED, NoteIndex.NOTES)) {
            var move = new Move(hosts, scratch);
            move.load(file);
            file.forEachPage(Section.PARCELS, items -> {
                for (Item item : items)
                    move.unmoved(item)
                            .ifPresent(
                                    it -> lengths.accept(it.toItems().getLast().body().length));
            });
        }
        try {
            hosts.requireRoomFor(Math.max(1, lengths.getCount()), lengths.getSum());
        } catch (StorageFailure e) {
            boolean lacksRoom = e.isRefusal() && e.kind() != StorageFailure.Kind.REVOKED;
            if (!lacksRoom || lengths.getCount() > 0) throw e;
        }
    }

    /** It can be repeated, wherever it was cut short. */
    public static void copy(Storage file, Hosts hosts) throws StorageFailure {
        try (var scratch = new Scratch(MOVED, NoteIndex.NOTES, Originals.CHOSEN)) {
            new Move(hosts, scratch).copy(file);
        }
    }

    /** Before a file is used again, of which a part may have moved. It lists its parcels, for the next move to erase those that are read. */
    public static void abandon(Storage file) throws StorageFailure {
        var records = new OwnRecords(() -> Import.EPOCH);
        file.forEachPage(Section.PARCELS, items -> {
            var list = new WireWriter();
            for (Item item : items) list.bytes(item.name().position().toBytes());
            file.write(List.of(new Item(new Name(Section.MOVED, records.next(0)), 0, list.toBytes())));
        });
    }

    /** After {@link #abandon}: erases the part that has moved, unless it may belong to a move that has ended. */
    public static void takeBack(Storage file, Hosts hosts) throws StorageFailure {
        try (var scratch = new Scratch(MOVED, NoteIndex.NOTES)) {
            var move = new Move(hosts, scratch);
            move.load(file);
            if (move.mayBeACopy) return;
            move.attempt++;
            hosts.write(List.of(
                    new Item(new Name(Section.MOVED, new Position(TAKEN_BACK, 0, move.attempt)), 0, new byte[1])));
            move.repeatAcks(file, move.readFloor());
        }
    }

    /** For a file that was emptied after a move was abandoned: erases what had moved. False if its token is revoked. */
    public static boolean eraseRead(Storage file, Hosts hosts) throws StorageFailure {
        try (var scratch = new Scratch(MOVED, NoteIndex.NOTES)) {
            var move = new Move(hosts, scratch);
            move.repeatAcks(file, move.readFloor());
            return true;
        } catch (StorageFailure e) {
            if (e.kind() != StorageFailure.Kind.REVOKED) throw e;
            return false;
        }
    }

    private void load(Storage file) throws StorageFailure {
        hosts.forEachPage(Section.MOVED, this::loadFingerprints);
        file.forEachPage(Section.NOTES, items -> {
            for (Item item : items) noted.add(item);
        });
    }

    private void copy(Storage file) throws StorageFailure {
        load(file);
        if (file.continuity().isNews()) hosts.markRestored();

        file.forEachPage(Section.KEYS, this::copyKeys);
        long floor = readFloor();
        repeatAcks(file, floor);
        file.forEachPage(Section.PARCELS, items -> copyParcels(floor, items));
        if (!file.continuity().restored())
            file.forEachPage(Section.OWN, this::copyReaches); // A torn copy may lack unread mail.
        writeFingerprints(new byte[0]);
    }

    /** Other runs look for new keys only in the last epochs. Tries within one hour write the same records, unless a sweep may have erased those. */
    private void copyKeys(List<Item> records) throws StorageFailure {
        long swept = hosts.floor(Section.KEYS);
        List<Item> renamed = records.stream()
                .map(it -> new Item(new Name(Section.KEYS, in(swept, it.name().position())), it.version(), it.body()))
                .toList();
        writeAbove(hosts.surelyPast() / 1000 / OwnRecords.EPOCH_SECONDS * OwnRecords.EPOCH_SECONDS, renamed);
    }

    private long readFloor() throws StorageFailure {
        raisedFloor = hosts.floor(Section.PARCELS);
        return hosts.announcedFloor(raisedFloor);
    }

    private void copyReaches(List<Item> items) throws StorageFailure {
        var list = new WireWriter();
        for (Item item : items)
            if (item.name().position().began() == REACHES)
                list.i64(item.name().position().writer()).i64(item.version());
        Position next = positions.next(0);
        hosts.write(List.of(new Item(
                new Name(Section.MOVED, new Position(REACHES, next.writer(), next.count())), 0, list.toBytes())));
    }

    /** Those that the file has had since a move was abandoned. It also erases what is left of moves that were taken back. */
    private void repeatAcks(Storage file, long floor) throws StorageFailure {
        file.forEachPage(Section.MOVED, lists -> {
            for (Item list : lists) repeatAcks(file, floor, list);
        });
    }

    private void repeatAcks(Storage file, long floor, Item list) throws StorageFailure {
        var read = new LinkedHashSet<Name>();
        var takenBack = new LinkedHashSet<Name>();
        var notes = new ArrayList<Item>();
        try {
            for (var in = new WireReader(list.body()); in.remaining() > 0; ) {
                Position at = Position.read(in);
                noted.on(at).filter(it -> it.acknowledged() > 0).ifPresent(it -> notes.add(it.toItem()));
                for (long earlier = 0; earlier < attempt; earlier++) takenBack.addAll(namesOf(in(earlier, at), floor));
                if (!file.holds(at)) read.addAll(namesOf(in(attempt, at), floor));
            }
        } catch (Malformed e) {
            throw StorageFailure.unreadable(e);
        }
        writeAbove(floor, notes);
        read.addAll(hosts.held(List.copyOf(takenBack)));
        hosts.erase(List.copyOf(read));
    }

    private List<Name> namesOf(Position parcel, long floor) {
        return Stream.of(parcel, above(raisedFloor, parcel), above(floor, parcel))
                .distinct()
                .flatMap(at -> Stream.of(new Name(Section.PARCELS, at), new Name(Section.NOTES, at)))
                .toList();
    }

    private static Position in(long attempt, Position at) {
        return new Position(at.began(), at.writer() ^ (attempt << 32), at.count());
    }

    /** An empty record marks the end of a move. */
    private void loadFingerprints(List<Item> items) throws StorageFailure {
        for (Item item : items) {
            Position position = item.name().position();
            mayBeACopy |= position.began() == REACHES || (item.body().length == 0 && item.version() == 0);
            if (position.began() == TAKEN_BACK) attempt = Math.max(attempt, position.count());
            if (position.began() == REACHES)
                for (var in = ByteBuffer.wrap(item.body()); in.remaining() >= 2 * Long.BYTES; )
                    reaches.merge(in.getLong(), in.getLong(), Math::max);
            if (position.began() != Import.EPOCH) continue;
            for (int at = 0; at < item.body().length; at += FINGERPRINT_BYTES) {
                scratch.update("INSERT INTO moved VALUES (?, 1) ON CONFLICT DO UPDATE SET copies = copies + 1", (Object)
                        Arrays.copyOfRange(item.body(), at, at + FINGERPRINT_BYTES));
            }
        }
    }

    /** Each of the writes is durable before the next begins. */
    private void copyParcels(long floor, List<Item> items) throws StorageFailure {
        var notes = new ArrayList<Item>();
        var parcels = new ArrayList<Item>();
        var pins = new ArrayList<CopyList.Named>();
        var fingerprints = new WireWriter();
        var ofEarlierTries = new ArrayList<Name>();
        for (Item item : items) {
            Set<Long> firstCopies = meet(item);
            Parcel parcel = unmoved(item).orElse(null);
            if (parcel == null) continue;
            Note note = noted.orBlank(parcel);
            for (Parcel.Letter letter : parcel.letters()) {
                if (!note.covers(letter.seq())) fingerprints.bytes(fingerprint(parcel, letter));
            }
            if (note.acknowledged() > 0 || parcel.hasReadersLabel()) notes.add(note.toItem());
            parcels.add(parcel.toItems().getLast());
            Position at = above(floor, in(attempt, parcel.position()));
            for (Name name : namesOf(in(attempt, parcel.position()), floor))
                if (!name.position().equals(at)) ofEarlierTries.add(name);
            // Without their streams, which get other names if the move is taken back.
            for (KeyPin copy : parcel.at(at).keyed())
                if (firstCopies.contains(copy.seq())) pins.add(CopyList.Named.without(copy));
        }
        if (mayBeACopy && !parcels.isEmpty()) {
            hosts.markRestored();
            mayBeACopy = false;
        }
        writeAbove(floor, notes);
        writeAbove(floor, parcels);
        if (!parcels.isEmpty())
            requireFloorBelow(above(floor, parcels.getFirst().name().position()));
        if (raisedFloor < floor) hosts.erase(ofEarlierTries);
        pin(pins);
        byte[] all = fingerprints.toBytes();
        for (int at = 0; at < all.length; at += RECORD_BYTES)
            writeFingerprints(Arrays.copyOfRange(all, at, Math.min(all.length, at + RECORD_BYTES)));
    }

    /** Hosts also sign for what is below a floor, and another router may have raised that meanwhile. */
    private void requireFloorBelow(Position first) throws StorageFailure {
        if (hosts.announcedFloor(hosts.floor(Section.PARCELS)) > first.began())
            throw new StorageFailure(
                    StorageFailure.Kind.CONGESTED,
                    "Another router has tidied the mailbox while its mail was moving.",
                    "Open it again.");
    }

    /** For each of the file's parcels, even one that has moved before. Returns the {@code seq}s of its keyed messages that repeat none. */
    private Set<Long> meet(Item parcel) throws StorageFailure {
        var originals = new Originals(scratch);
        var first = new HashSet<Long>();
        for (KeyPin copy : MailStore.checked(() -> Parcel.of(parcel)).keyed()) {
            originals.onMet(copy);
            if (!originals.isOnlyARepeat(copy)) first.add(copy.seq());
        }
        return first;
    }

    /** The file's readers may have been shown these copies, so no resend may take their place. */
    private void pin(List<CopyList.Named> copies) throws StorageFailure {
        for (int from = 0; from < copies.size(); from += CopyList.MAX_COPIES) {
            var list = new CopyList(
                    CopyList.PINS, 0, copies.subList(from, Math.min(copies.size(), from + CopyList.MAX_COPIES)));
            hosts.write(List.of(list.toItem(pinWriter.next(hosts.surelyPast()))));
        }
    }

    /** The parcel without the letters that have moved before, unless all have. It may be asked once for each. */
    private Optional<Parcel> unmoved(Item item) throws StorageFailure {
        Parcel parcel = MailStore.checked(() -> Parcel.of(item));
        Note note = noted.orBlank(parcel);
        if (parcel.position().count() <= reaches.getOrDefault(parcel.position().writer(), 0L)) return Optional.empty();
        long lastMoved = lastMoved(parcel, note);
        if (parcel.letters().stream().allMatch(it -> it.seq() <= lastMoved)) return Optional.empty();
        parcel.letters().removeIf(letter -> !note.covers(letter.seq()) && letter.seq() <= lastMoved);
        return Optional.of(parcel);
    }

    /** The {@code seq} of its last letter that has moved before, or -1. Those before it had moved too, or been acknowledged. */
    private long lastMoved(Parcel parcel, Note note) throws StorageFailure {
        long last = -1;
        for (Parcel.Letter letter : parcel.letters()) {
            if (note.covers(letter.seq())) continue;
            Object fingerprint = fingerprint(parcel, letter);
            if (scratch.number("SELECT max(copies) FROM moved WHERE fingerprint = ?", fingerprint) == 0) {
                // Converted mail has no time, and a reader may use a label again, so this may be another stream.
                if (parcel.storedAt() == Import.UNDATED && parcel.hasReadersLabel()) break;
                continue;
            }
            // An early release could store two messages that are alike in everything.
            scratch.update("UPDATE moved SET copies = copies - 1 WHERE fingerprint = ?", fingerprint);
            last = letter.seq();
        }
        return last;
    }

    private void writeFingerprints(byte[] some) throws StorageFailure {
        hosts.write(List.of(new Item(new Name(Section.MOVED, positions.next(0)), 0, some)));
    }

    /** Records that are not above the floor go just above it, in their order: their epoch becomes a part of their writer. */
    private static Position above(long floor, Position at) {
        return at.began() > floor ? at : new Position(floor, (at.began() << 32) | (at.writer() >>> 32), at.count());
    }

    private void writeAbove(long floor, List<Item> items) throws StorageFailure {
        var lifted = new ArrayList<Item>();
        for (Item item : items) {
            Position at = item.name().position();
            at = above(floor, item.name().section() == Section.KEYS ? at : in(attempt, at));
            lifted.add(new Item(new Name(item.name().section(), at), item.version(), item.body()));
        }
        hosts.write(lifted);
    }

    private byte[] fingerprint(Parcel parcel, Parcel.Letter letter) {
        byte[] header = new WireWriter()
                .blob(parcel.label().toString().getBytes(StandardCharsets.UTF_8))
                .bytes(parcel.from().reveal())
                .i64(parcel.storedAt())
                .i64(letter.seq() ^ (attempt << 48))
                .toBytes();
        return Arrays.copyOf(Suite.hash("mail moved", header, letter.data()), FINGERPRINT_BYTES);
    }
}
