package org.hollowmere.daemon.mail.box;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.daemon.mail.box.ParcelIndex.Row;
import org.hollowmere.daemon.mail.box.Storage.Item;
import org.hollowmere.daemon.mail.box.Storage.Name;
import org.hollowmere.daemon.mail.box.Storage.Section;

/**
 * Carries out some acknowledgements, and is all that erases confirmed mail. A message goes only if an ack names it, or if its
 * key is in a record, which says that an ack has named a copy. A parcel that has other messages left gets a {@link Note}.
 */
final class Removal {
    /** Each has a label of up to a kilobyte. */
    private static final int STEP_NOTES = 256;

    private static final int STEP_KEYS = 4096;
    private static final long NO_ACK = -1;

    private final Storage storage;
    private final OwnRecords own;
    private final KeyIndex keys;
    private final ParcelIndex parcels;
    private final NoteIndex noted;
    private final Originals originals;
    private final long networkTime;
    private final Set<Position> covered = new LinkedHashSet<>();
    private final List<Name> names = new ArrayList<>();
    private final List<Item> notes = new ArrayList<>();
    private final List<KeyPin> acknowledged = new ArrayList<>();

    Removal(Storage storage, Scratch scratch, OwnRecords own, KeyIndex keys, ParcelIndex parcels, long networkTime) {
        this.storage = storage;
        this.own = own;
        this.keys = keys;
        this.parcels = parcels;
        this.networkTime = networkTime;
        noted = new NoteIndex(scratch);
        originals = new Originals(scratch);
    }

    /** Messages after {@code shownUpTo} are kept, since no reader has seen them.
     *
     * @param wasShownHere whether the reader has been shown that message on this connection */
    void acknowledge(String stream, long seq, long shownUpTo, boolean wasShownHere) throws StorageFailure, Malformed {
        for (List<Row> rows = parcels.of(stream, 0);
                !rows.isEmpty();
                rows = parcels.of(stream, rows.getLast().id())) {
            for (Row row : rows) {
                long last = row.number() == 0
                        ? seq
                        : Math.min(seq, row.first() + Math.min(shownUpTo - row.number(), Integer.MAX_VALUE));
                if (last < row.first()) return;
                settle(row, last, wasShownHere);
                if (last < row.end()) return; // Mail of an early release may have a later stream under the same label.
            }
        }
    }

    /** Also erases the parcels that have nothing left to keep. */
    void finish() throws StorageFailure, Malformed {
        step();
        for (List<Row> rows = parcels.spent(); !rows.isEmpty(); rows = parcels.spent()) {
            for (Row row : rows) settle(row, NO_ACK, false);
            step();
        }
    }

    private void settle(Row row, long last, boolean wasShownHere) throws StorageFailure, Malformed {
        Note before = noted.orBlank(row.position(), row.label());
        long upTo = Math.max(before.acknowledged(), Math.min(last, row.end() - 1) + 1);
        boolean isNeeded = row.unkeyedEnd() > upTo;
        var spared = new HashSet<Long>();
        for (KeyPin copy : KeyPin.parse(row.keyed())) {
            if (isNeeded && copy.seq() >= upTo) break;
            if (keys.isAcknowledged(copy)) continue;
            if (isNamed(copy, last, wasShownHere, before)) {
                acknowledged.add(copy);
            } else if (!before.covers(copy.seq())) {
                isNeeded = true;
                if (copy.seq() < upTo) spared.add(copy.seq());
            }
        }
        if (!isNeeded) erase(row);
        else if (last == NO_ACK) parcels.onNotSpent(row.position());
        else if (upTo > before.acknowledged()) notes.add(new Note(row.position(), row.label(), upTo, spared).toItem());
        if (names.size() > Storage.MAX_RECORDS - 2 || notes.size() >= STEP_NOTES || acknowledged.size() >= STEP_KEYS)
            step();
    }

    /** An ack names its own message, and those before it that cannot have been hidden from its reader. */
    private boolean isNamed(KeyPin copy, long last, boolean wasShownHere, Note before) throws StorageFailure {
        if (copy.seq() == last) return true;
        if (copy.seq() > last && !before.covers(copy.seq())) return false;
        return (wasShownHere && originals.wasShown(copy))
                || !(before.spared().contains(copy.seq()) || originals.hasRival(copy));
    }

    private void erase(Row row) throws StorageFailure {
        if (!covered.add(row.position())) return;
        names.add(new Name(Section.PARCELS, row.position()));
        if (!StreamLabels.isRouters(row.label()) || noted.on(row.position()).isPresent())
            names.add(new Name(Section.NOTES, row.position()));
    }

    /** Keys are durable before their messages are erased. */
    private void step() throws StorageFailure, Malformed {
        var records = new ArrayList<Item>();
        for (boolean isInDrop : List.of(false, true)) {
            List<MessageKey> some = acknowledged.stream()
                    .filter(it -> it.parcel().isInDrop() == isInDrop)
                    .map(KeyPin::key)
                    .toList();
            if (some.isEmpty()) continue;
            long version = isInDrop ? MessageKey.DROP_RECORD_VERSION : 0;
            records.add(new Item(new Name(Section.KEYS, own.next(networkTime)), version, MessageKey.toBytes(some)));
        }
        var items = new ArrayList<>(records);
        items.addAll(notes);
        if (!items.isEmpty()) storage.write(items);
        for (Item record : records) keys.add(record);
        for (Item note : notes) noted.add(note);
        for (KeyPin copy : acknowledged) parcels.onAcknowledged(copy.key());
        if (!names.isEmpty()) storage.erase(List.copyOf(names));
        for (Position parcel : covered) parcels.onErased(parcel);
        covered.clear();
        names.clear();
        notes.clear();
        acknowledged.clear();
    }
}
