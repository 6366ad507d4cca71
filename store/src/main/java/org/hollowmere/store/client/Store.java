package org.hollowmere.store.client;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.record.RecordId;
import org.hollowmere.store.record.Tag;

/**
 * Where records are kept: a group of hosts, or one disk. Its methods block, and any number of threads may be in them at
 * once. Trouble at hosts is no exception, but part of the result. An interrupt is an {@link InterruptedIOException}.
 */
public interface Store extends Closeable {
    /**
     * Writes at most {@link Entry#MAX_BATCH} records, of {@link Entry#MAX_BYTES} together, in one request to each host. Each
     * is admitted or refused by itself, in order. It can be repeated. {@link Receipts#took} is what it waits for.
     */
    Receipts write(List<Entry> entries, byte[] credential, Patience patience) throws IOException;

    /** What each host has under these ids, read in order at one moment. */
    Receipts check(List<RecordId> ids, Patience patience) throws IOException;

    /** The next records of a box in the order of their ids, in one round trip. */
    Slice scan(Tag box, Optional<RecordId> after, byte[] credential, Patience patience) throws IOException;
}
