package org.hollowmere.daemon.mail.box;

import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.daemon.mail.box.ParcelIndex.Row;
import org.hollowmere.daemon.mail.box.Storage.Item;
import org.hollowmere.daemon.mail.box.Storage.Name;
import org.hollowmere.daemon.mail.box.Storage.Section;

/**
 * Carries out some acknowledgements. A parcel that they cover is erased, but only once its keys are durable elsewhere. One
 * that they cover in part gets a {@link Note}.
 */
final class Removal {
    /** Each has a label of up to a kilobyte. */
    private static final int STEP_NOTES = 256;

    private static final int STEP_KEY_BYTES = Storage.MAX_BYTES / 4;

    private final Storage storage;
    private final OwnRecords own;
    private final KeyIndex keys;
    private final ParcelIndex parcels;
    private final long networkTime;
    private final Map<Position, Row> covered = new LinkedHashMap<>();
    private final List<Name> names = new ArrayList<>();
    private final List<Note> notes = new ArrayList<>();
    private final ByteArrayOutputStream theirKeys = new ByteArrayOutputStream();

    Removal(Storage storage, OwnRecords own, KeyIndex keys, ParcelIndex parcels, long networkTime) {
        this.storage = storage;
        this.own = own;
        this.keys = keys;
        this.parcels = parcels;
        this.networkTime = networkTime;
    }

    /** Messages after {@code shownUpTo} are kept, since no reader has seen them. */
    void acknowledge(String label, long seq, long shownUpTo) throws StorageFailure, Malformed {
        for (List<Row> rows = parcels.of(label, 0);
                !rows.isEmpty();
                rows = parcels.of(label, rows.getLast().id())) {
            for (Row row : rows) {
                long last = row.number() == 0
                        ? seq
                        : Math.min(seq, row.first() + Math.min(shownUpTo - row.number(), Integer.MAX_VALUE));
                if (last < row.first()) return;
                keys.write(row.refusedPins());
                if (last >= row.end() - 1) erase(row);
                else if (last >= row.noted()) note(new Note(row.position(), label, last + 1));
                if (last < row.end()) return; // Mail of an early release may have a later stream under the same label.
            }
        }
    }

    /** Also erases the parcels that have nothing left to show. */
    void finish() throws StorageFailure, Malformed {
        do {
            for (Row row : parcels.spent()) erase(row);
        } while (step());
    }

    private void erase(Row row) throws StorageFailure, Malformed {
        if (covered.putIfAbsent(row.position(), row) != null) return;
        names.addAll(row.names());
        theirKeys.writeBytes(row.keys());
        if (names.size() > Storage.MAX_RECORDS - 2 || theirKeys.size() >= STEP_KEY_BYTES) step();
    }

    private void note(Note note) throws StorageFailure, Malformed {
        notes.add(note);
        if (notes.size() >= STEP_NOTES) step();
    }

    /** Whether there was anything to do. */
    private boolean step() throws StorageFailure, Malformed {
        if (names.isEmpty() && notes.isEmpty()) return false;
        var items = new ArrayList<>(notes.stream().map(Note::toItem).toList());
        Position record = theirKeys.size() == 0 ? null : own.next(networkTime);
        if (record != null) items.add(new Item(new Name(Section.KEYS, record), 0, theirKeys.toByteArray()));
        if (!items.isEmpty()) storage.write(items);
        if (record != null) keys.add(record, MessageKey.parse(theirKeys.toByteArray()));
        for (Note note : notes) parcels.add(note);
        if (!names.isEmpty()) storage.erase(List.copyOf(names));
        for (Position parcel : covered.keySet()) parcels.onErased(parcel);
        covered.clear();
        names.clear();
        notes.clear();
        theirKeys.reset();
        return true;
    }
}
