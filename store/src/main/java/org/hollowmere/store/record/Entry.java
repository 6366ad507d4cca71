package org.hollowmere.store.record;

import java.util.Optional;

/**
 * One immutable record: its bytes, and what a {@link Format} has found in them. Of the records with one id a host keeps
 * only the highest version, and erases the others. Two with the same id and version must mean the same.
 *
 * @param version 0 or more. A deletion has the id of what it deletes, and {@link #TOMBSTONE}.
 * @param kind 0 to 255
 * @param expires the day on which hosts erase it, or {@link #NEVER}. A tombstone must last as long as what it deletes.
 * @param size what its account is charged, without the chunks
 * @param floor for as long as this record is held, its box has no other with an id up to this one, nor their tombstones.
 *     Records that have floors are never erased by one. A higher version must not lower it, and version 0 must erase nothing.
 */
public record Entry(
        RecordId id,
        long version,
        int kind,
        Tag box,
        int expires,
        Tag account,
        long size,
        Chunks chunks,
        Optional<RecordId> floor,
        byte[] bytes) {
    public static final long TOMBSTONE = Long.MAX_VALUE;
    public static final int NEVER = Integer.MAX_VALUE;

    /** Of one record, and of those in one write together. It has room for a stream's longest message, sealed. */
    public static final int MAX_BYTES = (1 << 20) + (16 << 10);

    /** Of the records in one write or check. */
    public static final int MAX_BATCH = 1024;

    public Entry {
        if (version < 0 || kind < 0 || kind > 0xff || expires < 0 || size < 0 || bytes.length > MAX_BYTES) {
            throw new IllegalArgumentException("a record's field is out of range");
        }
    }

    /** It has no chunks, and is charged its length. */
    public static Entry of(RecordId id, long version, int kind, Tag box, int expires, Tag account, byte[] bytes) {
        return new Entry(id, version, kind, box, expires, account, bytes.length, Chunks.NONE, Optional.empty(), bytes);
    }

    public Entry withFloor(RecordId upTo) {
        return new Entry(id, version, kind, box, expires, account, size, chunks, Optional.of(upTo), bytes);
    }

    public Entry chargedTo(Tag other) {
        return new Entry(id, version, kind, box, expires, other, size, chunks, floor, bytes);
    }

    public boolean isTombstone() {
        return version == TOMBSTONE;
    }
}
