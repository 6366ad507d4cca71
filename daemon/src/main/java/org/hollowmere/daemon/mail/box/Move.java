package org.hollowmere.daemon.mail.box;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.daemon.mail.box.Storage.Item;
import org.hollowmere.daemon.mail.box.Storage.Name;
import org.hollowmere.daemon.mail.box.Storage.Section;
import org.hollowmere.store.wire.Suite;

/**
 * Copies a mail file to a mailbox's hosts. They keep a fingerprint of each message that has come so, long after its
 * tombstone. So no copy of the file brings it again, even one that an upgrade has converted under other positions.
 */
public final class Move {
    private static final int FINGERPRINT_BYTES = 16;
    private static final int RECORD_BYTES = 128 << 10;

    /** Where the mail goes. */
    public interface Hosts extends Storage {
        /** The epoch up to which the section takes no more records. */
        long floor(Section section) throws StorageFailure;

        /** From now on the mailbox says that it was started from a copy. */
        void markRestored() throws StorageFailure;
    }

    private final Hosts hosts;
    private final Scratch scratch;
    private final OwnRecords positions = new OwnRecords(() -> Import.EPOCH);
    /** Another file has moved before, whose reader may have acknowledged whatever else this one has. */
    private boolean mayBeACopy;

    private Move(Hosts hosts, Scratch scratch) {
        this.hosts = hosts;
        this.scratch = scratch;
    }

    /** It can be repeated, wherever it was cut short. */
    public static void copy(Storage file, Hosts hosts) throws StorageFailure {
        try (var scratch = new Scratch(
                "CREATE TABLE moved (fingerprint BLOB PRIMARY KEY, copies INTEGER) WITHOUT ROWID", ParcelIndex.NOTES)) {
            new Move(hosts, scratch).copy(file);
        }
    }

    private void copy(Storage file) throws StorageFailure {
        hosts.forEachPage(Section.MOVED, this::loadFingerprints);
        if (file.continuity().isNews()) hosts.markRestored();

        long keysFloor = hosts.floor(Section.KEYS);
        file.forEachPage(Section.KEYS, items -> writeAbove(keysFloor, items));
        file.forEachPage(Section.NOTES, items -> {
            for (Item item : items)
                scratch.update(
                        "INSERT INTO notes VALUES (?, '', ?)", item.name().position(), item.version());
        });
        long floor = hosts.floor(Section.PARCELS);
        file.forEachPage(Section.PARCELS, items -> {
            try {
                copyParcels(floor, items);
            } catch (Malformed e) {
                throw StorageFailure.unreadable(e);
            }
        });
        writeFingerprints(new byte[0]);
    }

    /** An empty record marks the end of a move. */
    private void loadFingerprints(List<Item> items) throws StorageFailure {
        for (Item item : items) {
            mayBeACopy |= item.body().length == 0;
            for (int at = 0; at < item.body().length; at += FINGERPRINT_BYTES) {
                scratch.update("INSERT INTO moved VALUES (?, 1) ON CONFLICT DO UPDATE SET copies = copies + 1", (Object)
                        Arrays.copyOfRange(item.body(), at, at + FINGERPRINT_BYTES));
            }
        }
    }

    /** Each of the three writes is durable before the next begins. */
    private void copyParcels(long floor, List<Item> items) throws StorageFailure, Malformed {
        var notes = new ArrayList<Item>();
        var parcels = new ArrayList<Item>();
        var fingerprints = new WireWriter();
        for (Item item : items) {
            Parcel parcel = Parcel.of(item);
            long acknowledged =
                    scratch.number("SELECT max(acknowledged) FROM notes WHERE position = ?", parcel.position());
            long lastMoved = lastMoved(parcel, acknowledged);
            if (lastMoved == parcel.letters().getLast().seq()) continue;
            parcel.letters().removeIf(letter -> letter.seq() >= acknowledged && letter.seq() <= lastMoved);
            for (Parcel.Letter letter : parcel.letters()) {
                if (letter.seq() >= acknowledged) fingerprints.bytes(fingerprint(parcel, letter));
            }
            if (acknowledged > 0 || parcel.hasReadersLabel())
                notes.add(new Note(parcel.position(), parcel.label().toString(), acknowledged).toItem());
            parcels.add(parcel.toItems().getLast());
        }
        if (mayBeACopy && !parcels.isEmpty()) {
            hosts.markRestored();
            mayBeACopy = false;
        }
        writeAbove(floor, notes);
        writeAbove(floor, parcels);
        byte[] all = fingerprints.toBytes();
        for (int at = 0; at < all.length; at += RECORD_BYTES)
            writeFingerprints(Arrays.copyOfRange(all, at, Math.min(all.length, at + RECORD_BYTES)));
    }

    /** The {@code seq} of its last letter that has moved before, or -1. Those before it had moved too, or been acknowledged. */
    private long lastMoved(Parcel parcel, long acknowledged) throws StorageFailure {
        long last = -1;
        for (Parcel.Letter letter : parcel.letters()) {
            if (letter.seq() < acknowledged) continue;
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
    private void writeAbove(long floor, List<Item> items) throws StorageFailure {
        var lifted = new ArrayList<Item>();
        for (Item item : items) {
            Position at = item.name().position();
            if (at.began() <= floor) at = new Position(floor, (at.began() << 32) | (at.writer() >>> 32), at.count());
            lifted.add(new Item(new Name(item.name().section(), at), item.version(), item.body()));
        }
        hosts.write(lifted);
    }

    private static byte[] fingerprint(Parcel parcel, Parcel.Letter letter) {
        byte[] header = new WireWriter()
                .blob(parcel.label().toString().getBytes(StandardCharsets.UTF_8))
                .bytes(parcel.from().reveal())
                .i64(parcel.storedAt())
                .i64(letter.seq())
                .toBytes();
        return Arrays.copyOf(Suite.hash("mail moved", header, letter.data()), FINGERPRINT_BYTES);
    }
}
