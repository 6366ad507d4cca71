package org.hollowmere.mail.file;

import java.io.IOException;
import java.util.List;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.mail.box.Storage.Name;
import org.hollowmere.mail.box.Storage.Section;
import org.hollowmere.mail.facts.Position;
import org.hollowmere.store.disk.LocalStore;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.record.RecordId;
import org.hollowmere.store.wire.Suite;

/**
 * Which parcels a file ought to have. A parcel that is missing from a file which has lost none was acknowledged, even if its ack is gone.
 *
 * @param sum the XOR of a hash of each one's id
 * @param hasLoss whether some were found missing since the file was last opened empty
 */
record Tally(long sum, boolean hasLoss) {
    /** Of those that it has. */
    static Tally of(LocalStore store) throws IOException {
        long sum = 0;
        RecordId after = LocalRecords.id(new Name(Section.PARCELS, Position.START));
        while (true) {
            List<RecordId> ids = store.idsIn(LocalRecords.box(Section.PARCELS), after);
            if (ids.isEmpty()) return new Tally(sum, false);
            for (RecordId id : ids) sum ^= hash(id);
            after = ids.getLast();
        }
    }

    /** Once that change has been made to the store. */
    Tally after(LocalStore store, List<Entry> written, List<RecordId> erased, boolean withLoss) throws IOException {
        long next = sum;
        for (RecordId id : erased) if (isOfParcel(id) && store.get(id).isPresent()) next ^= hash(id);
        for (Entry it : written) if (isOfParcel(it.id()) && store.get(it.id()).isEmpty()) next ^= hash(it.id());
        return new Tally(next, withLoss);
    }

    private static boolean isOfParcel(RecordId id) {
        return id.reveal()[0] == Section.PARCELS.ordinal();
    }

    private static long hash(RecordId parcel) {
        return Bytes.i64(Suite.hash("mail tally", parcel.reveal()), 0);
    }
}
