package org.hollowmere.store.record;

import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.store.wire.Encoding;

/**
 * A line of a host's listing. It is that host's word, until the record has been fetched and verified.
 *
 * @param position in that host's log
 * @param bytes the record, or empty if it was not sent along
 */
public record Listed(long position, RecordId id, long version, byte[] bytes) {
    public static Listed read(WireReader in) throws Malformed {
        return new Listed(in.i64(), RecordId.read(in), in.i64(), Encoding.longBlob(in, Entry.MAX_BYTES));
    }

    public void write(WireWriter out) {
        Encoding.writeLongBlob(out.i64(position).bytes(id.reveal()).i64(version), bytes);
    }

    public Listed withoutBytes() {
        return new Listed(position, id, version, new byte[0]);
    }

    public boolean isTombstone() {
        return version == Entry.TOMBSTONE;
    }
}
