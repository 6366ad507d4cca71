package org.hollowmere.store.disk;

import java.io.IOException;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.store.record.RecordId;

/**
 * Sums over a disk's rows, which tell it from any earlier copy of itself that had other records or chunks.
 *
 * @param isSettled false while some rows are provisional. A copy from then would erase them, though they may since have been confirmed
 */
public record Fingerprint(long rows, long positions, long ids, long chunks, boolean isSettled) {
    static final Fingerprint EMPTY = new Fingerprint(0, 0, 0, 0, true);

    /** Hears of each change under the disk's lock, before anyone can see that change. */
    @FunctionalInterface
    public interface Witness {
        Witness NONE = (_, _) -> {};

        /** From now on the disk has one of these two. They differ while a commit is under way. */
        void onChange(Fingerprint before, Fingerprint after) throws IOException;
    }

    public static Fingerprint read(WireReader in) throws Malformed {
        return new Fingerprint(in.i64(), in.i64(), in.i64(), in.i64(), in.u8() != 0);
    }

    public void write(WireWriter out) {
        out.i64(rows).i64(positions).i64(ids).i64(chunks).u8(isSettled ? 1 : 0);
    }

    Fingerprint with(Row row) {
        return new Fingerprint(rows + 1, positions + row.position(), ids + idOf(row), chunks, isSettled);
    }

    Fingerprint without(Row row) {
        return new Fingerprint(rows - 1, positions - row.position(), ids - idOf(row), chunks, isSettled);
    }

    Fingerprint settled(boolean settled) {
        return new Fingerprint(rows, positions, ids, chunks, settled);
    }

    /** That record has so many chunks more, or fewer. */
    Fingerprint withChunks(RecordId id, int more) {
        return new Fingerprint(rows, positions, ids, chunks + more * (Row.crc(id.reveal()) + 1), isSettled);
    }

    private static long idOf(Row row) {
        return Row.crc(row.id().reveal()) + row.version();
    }
}
