package org.hollowmere.mail.box;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.mail.box.ParcelIndex.Row;
import org.hollowmere.mail.box.Storage.Item;
import org.hollowmere.mail.box.Storage.Name;
import org.hollowmere.mail.box.Storage.Section;
import org.hollowmere.mail.facts.Position;
import org.hollowmere.mail.facts.StorageFailure;
import org.hollowmere.mail.facts.StreamLabels;

/**
 * Carries out some acknowledgements, and is all that erases confirmed mail. A message goes only if an ack names it, or if its
 * key is in a record, which says that an ack has named a copy. A parcel that has other messages left gets a {@link Note}.
 */
final class Removal {
    /** Each has a label of up to a kilobyte. */
    private static final int STEP_NOTES = 256;

    private static final int STEP_KEYS = 4096;
    private static final long NO_ACK = -1;
    private static final long CLOCKS_DIFFER_MILLIS = 10_000;

    private final Storage storage;
    private final OwnRecords own;
    private final KeyIndex keys;
    private final ParcelIndex parcels;
    private final NoteIndex noted;
    private final Originals originals;
    private final Election election;

    private long networkTime;
    private long recordsKnownFrom = Long.MAX_VALUE;
    private final Set<Position> covered = new LinkedHashSet<>();
    private final List<Name> names = new ArrayList<>();
    private final List<Item> notes = new ArrayList<>();
    private final List<KeyPin> acknowledged = new ArrayList<>();

    private final List<KeyPin> passedOver = new ArrayList<>();
    private final Map<String, LabelUse> labelUses = new LinkedHashMap<>();

    Removal(
            Storage storage,
            Scratch scratch,
            OwnRecords own,
            KeyIndex keys,
            ParcelIndex parcels,
            Election election,
            long networkTime) {
        this.election = election;

        this.storage = storage;
        this.own = own;
        this.keys = keys;
        this.parcels = parcels;
        this.networkTime = networkTime;
        noted = new NoteIndex(scratch);
        originals = new Originals(scratch);
    }

    /** Messages after {@code shownUpTo} are kept, since no reader has seen them. False if it names nothing. */
    boolean acknowledge(String stream, long seq, long shownUpTo) throws StorageFailure, Malformed {
        boolean hasNamed = false;
        for (List<Row> rows = parcels.of(stream, 0);
                !rows.isEmpty();
                rows = parcels.of(stream, rows.getLast().id())) {
            for (Row row : rows) {
                long last = row.number() == 0
                        ? seq
                        : Math.min(seq, row.first() + Math.min(shownUpTo - row.number(), Integer.MAX_VALUE));
                if (last < row.first()) return hasNamed;
                hasNamed = true;
                settle(row, last);
                if (last < row.end())
                    return true; // Mail of an early release may have a later stream under the same label.
            }
        }
        return hasNamed;
    }

    /** Of a copy that is detached from its stream. */
    void acknowledge(KeyPin copy) throws StorageFailure, Malformed {
        if (!keys.isAcknowledged(copy)) acknowledged.add(copy);
        if (acknowledged.size() >= STEP_KEYS) step();
    }

    /** Of a copy that is no longer stored, by an ack of its stream up to {@code seq}. */
    void acknowledgeGone(KeyPin copy, long seq) throws StorageFailure, Malformed {
        if (copy.seq() == seq || !mayHaveExpired(copy)) acknowledge(copy);
    }

    /** Also erases the parcels that have nothing left to keep. */
    void finish() throws StorageFailure, Malformed {
        step();
        for (List<Row> rows = parcels.spent(); !rows.isEmpty(); rows = parcels.spent()) {
            parcels.forgetErasedBefore(rows);
            for (Row row : rows) settle(row, NO_ACK);
            step();
        }
    }

    private void settle(Row row, long last) throws StorageFailure, Malformed {
        long before = noted.on(row.position()).map(Note::acknowledged).orElse(0L);
        long upTo = Math.max(before, Math.min(last, row.end() - 1) + 1);
        // Readers take its erasure for that of all before it.
        boolean isLink =
                last == NO_ACK && storage.isRemote() && !row.position().isInDrop() && !parcels.isFirstOfItsStream(row);
        boolean isNeeded = row.unkeyedEnd() > upTo;
        for (KeyPin copy : KeyPin.parse(row.keyed())) {
            if (isNeeded && copy.seq() >= upTo) break;
            if (keys.isAcknowledged(copy)) {
                if (keys.isFirstInDrop(copy)) acknowledged.add(copy);
                continue;
            }
            if (copy.seq() >= before && copy.seq() < last)
                recordsKnownFrom = election.requireRecordOf(copy, recordsKnownFrom);
            if (copy.seq() >= upTo || (copy.seq() != last && originals.isDetached(copy))) {
                isNeeded = true;
            } else if (copy.seq() == last || !originals.isOnlyARepeat(copy)) {
                if (copy.seq() == last || !mayHaveExpired(copy)) acknowledged.add(copy);
            } else if (copy.seq() >= before
                    && storage.isRemote()) { // A file, or an earlier release, hid it without a record.
                passedOver.add(copy);
                isNeeded = true;
            }
        }
        if (!isNeeded && isLink) parcels.onSpentOnceFirst(row.position());
        else if (!isNeeded) erase(row);
        else if (last == NO_ACK) keepUnread(row);
        else if (upTo > before) notes.add(new Note(row.position(), row.label(), upTo, row.asker()).toItem());
        if (names.size() > Storage.MAX_RECORDS - 2 || notes.size() >= STEP_NOTES || acknowledged.size() >= STEP_KEYS)
            step();
    }

    /** Its repeats of acknowledged messages lose their data. */
    private void keepUnread(Row row) throws StorageFailure, Malformed {
        var repeats = new HashSet<Long>();
        for (KeyPin copy : KeyPin.parse(row.keyed())) if (keys.isAcknowledged(copy)) repeats.add(copy.seq());
        parcels.onNotSpent(row.position()); // First, so that a full disk does not fail every later ack.
        if (!repeats.isEmpty()) storage.eraseData(row.position(), repeats);
    }

    /** Readers are shown what follows such a letter without it, so an ack that passes over it does not name it. */
    private boolean mayHaveExpired(KeyPin copy) {
        return copy.parcel().isInDrop()
                && storage.drop().orElseThrow().keepsUntil(copy.parcel()) <= networkTime + CLOCKS_DIFFER_MILLIS;
    }

    private void erase(Row row) throws StorageFailure {
        if (!covered.add(row.position())) return;
        names.add(new Name(Section.PARCELS, row.position()));
        if (!StreamLabels.isRouters(row.label())
                && !labelUses.containsKey(row.stream())
                && !keys.hasFreshUse(row.label(), row.stream(), networkTime))
            labelUses.put(row.stream(), LabelUse.of(row.label(), row.stream(), networkTime));
        if (!StreamLabels.isRouters(row.label()) || noted.on(row.position()).isPresent())
            names.add(new Name(Section.NOTES, row.position()));
    }

    /** Keys are durable before their messages are erased. */
    private void step() throws StorageFailure, Malformed {
        election.detach(passedOver);
        List<Item> records;
        do {
            records = recordsOfKeys();
            var items = new ArrayList<>(records);
            items.addAll(notes);
            if (!items.isEmpty()) storage.write(items);
        } while (!records.isEmpty() && isOverlooked(records.getFirst()));
        for (Item record : records) keys.add(record);
        for (Item note : notes) noted.add(note);
        for (KeyPin copy : acknowledged) parcels.onAcknowledged(copy.key());
        if (!names.isEmpty()) storage.erase(List.copyOf(names));
        for (Position parcel : covered) parcels.onErased(parcel);
        covered.clear();
        names.clear();
        notes.clear();
        acknowledged.clear();
        passedOver.clear();
        labelUses.clear();
    }

    private boolean isOverlooked(Item record) throws StorageFailure {
        if (!(storage instanceof Election.Hosts hosts)) return false;
        networkTime = Math.max(networkTime, hosts.surelyPast());
        return KeyIndex.isOverlooked(record.name().position(), networkTime);
    }

    private List<Item> recordsOfKeys() {
        var byVersion = new TreeMap<Long, List<MessageKey>>();
        for (KeyPin copy : acknowledged)
            byVersion
                    .computeIfAbsent(
                            copy.parcel().isInDrop() ? MessageKey.DROP_RECORD_VERSION : 0, _ -> new ArrayList<>())
                    .add(copy.key());

        var records = new ArrayList<Item>();
        byVersion.forEach((version, some) -> records.add(
                new Item(new Name(Section.KEYS, own.next(networkTime)), version, MessageKey.toBytes(some))));
        if (!labelUses.isEmpty()) records.add(LabelUse.toItem(own.next(networkTime), labelUses.values()));
        return records;
    }
}
