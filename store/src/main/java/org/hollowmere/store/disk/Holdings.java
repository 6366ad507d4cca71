package org.hollowmere.store.disk;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.record.Holding;
import org.hollowmere.store.record.Listed;
import org.hollowmere.store.record.RecordId;
import org.hollowmere.store.record.Selection;
import org.hollowmere.store.record.Tag;

/** What a disk holds now, for a {@link Policy}. */
public interface Holdings {
    /** The highest version, which may be a tombstone. */
    Optional<Entry> get(RecordId id) throws IOException;

    Holding holding(RecordId id) throws IOException;

    /** As {@link #get}, without the cost of verifying it again. */
    Optional<byte[]> record(RecordId id) throws IOException;

    /** What a box's records of one kind are charged, without their chunks. */
    long bytesIn(Tag box, int kind) throws IOException;

    /** In the order of the log, from position 0, and without the records' bytes. Kinds must be named. */
    List<Listed> list(Selection selection, long afterPosition, int limit) throws IOException;

    /** With the chunks that have arrived. */
    long bytesOf(Tag account);

    long bytes();

    /** By {@link Policy#roomToErase}, for all records. */
    long roomToErase();

    /** Without the policy's {@link Policy#diskReserve}. */
    long freeDisk() throws IOException;
}
