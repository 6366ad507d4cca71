package org.hollowmere.store.record;

import java.util.Optional;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.store.wire.Encoding;

/**
 * What one host has under an id, synced.
 *
 * @param version {@link #ABSENT} if it has nothing
 * @param chunks how many it has, from the first on
 * @param keepsChunksUntil the day on which it takes an unfinished upload for abandoned
 * @param refusal why it did not take what it was just offered
 */
public record Holding(
        RecordId id, long version, int chunks, boolean whole, int keepsChunksUntil, Optional<Refusal> refusal) {
    public static final long ABSENT = -1;

    public static Holding absent(RecordId id) {
        return new Holding(id, ABSENT, 0, false, 0, Optional.empty());
    }

    public static Holding read(WireReader in) throws Malformed {
        return new Holding(
                RecordId.read(in),
                in.i64(),
                Encoding.number(in),
                in.flag(),
                Encoding.number(in),
                Encoding.optional(in, Refusal::read));
    }

    public void write(WireWriter out) {
        out.bytes(id.reveal()).i64(version).u32(chunks).flag(whole).u32(keepsChunksUntil);
        Encoding.writeOptional(out, refusal, Refusal::write);
    }

    public Holding refusing(Refusal why) {
        return new Holding(id, version, chunks, whole, keepsChunksUntil, Optional.of(why));
    }

    public boolean isAbsent() {
        return version < 0;
    }

    public boolean isDeleted() {
        return version == Entry.TOMBSTONE;
    }
}
