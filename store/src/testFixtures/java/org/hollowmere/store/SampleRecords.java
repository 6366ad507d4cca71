package org.hollowmere.store;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Id;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.store.disk.Policy;
import org.hollowmere.store.platform.Today;
import org.hollowmere.store.record.Chunks;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.record.RecordId;
import org.hollowmere.store.record.Refusal;
import org.hollowmere.store.record.Selection;
import org.hollowmere.store.record.Tag;
import org.hollowmere.store.wire.Encoding;
import org.hollowmere.store.wire.Suite;

/** A format and a policy for tests. Its records are named by a box and a number, and end with their hash. */
public class SampleRecords implements Policy {
    public static final int KIND = 1;
    public static final int CHUNK = 1000;
    public static final Tag BOX = Tag.numbered(1);
    public static final Selection ALL = Selection.of(List.of(KIND), List.of());

    private record SampleChunks(long number, int count) implements Chunks {
        @Override
        public int length(int index) {
            return CHUNK;
        }

        @Override
        public boolean matches(int index, byte[] chunk) {
            return index >= 0 && index < count && Arrays.equals(chunk, chunk(number, index));
        }
    }

    public volatile long quota = Long.MAX_VALUE;

    public static RecordId id(long number) {
        return new RecordId(Arrays.copyOf(Bytes.of(number), Id.SIZE));
    }

    public static Entry record(long number, byte[] text) {
        return of(number, 0, Entry.NEVER, 0, -1, text);
    }

    public static Entry record(long number) {
        return record(number, Bytes.ascii("record " + number + "."));
    }

    public static Entry tombstone(long number) {
        return of(number, Entry.TOMBSTONE, Entry.NEVER, 0, -1, new byte[0]);
    }

    public static Entry floor(long upTo) {
        return of(-1, upTo, Entry.NEVER, 0, upTo, new byte[0]);
    }

    public static Entry withChunks(long number, int chunks) {
        return of(number, 0, Entry.NEVER, chunks, -1, new byte[0]);
    }

    public static byte[] chunk(long number, int index) {
        return Bytes.random(new SplittableRandom(31 * number + index), CHUNK);
    }

    public static Entry of(long number, long version, int expires, int chunks, long floor, byte[] text) {
        var out = new WireWriter()
                .i64(number)
                .i64(version)
                .u32(expires)
                .u32(chunks)
                .i64(floor)
                .bytes(text);
        byte[] bytes = out.bytes(Suite.hash("sample", out.toBytes())).toBytes();
        return new Entry(
                id(number),
                version,
                KIND,
                BOX,
                expires,
                BOX,
                bytes.length,
                new SampleChunks(number, chunks),
                floor < 0 ? Optional.empty() : Optional.of(id(floor)),
                bytes);
    }

    @Override
    public Entry verify(byte[] bytes) throws Malformed {
        var in = new WireReader(bytes);
        try {
            Entry entry = of(
                    in.i64(),
                    in.i64(),
                    Encoding.number(in),
                    Encoding.number(in),
                    in.i64(),
                    in.bytes(in.remaining() - Crypto.KEY));
            if (!Arrays.equals(entry.bytes(), bytes)) throw new Malformed("its hash is wrong");
            return entry;
        } catch (IllegalArgumentException e) {
            throw new Malformed("a field is out of range");
        }
    }

    @Override
    public Admission admit(Entry entry, byte[] credential, Today today) {
        return holdings -> entry.version() == 0 && holdings.bytesOf(BOX) + entry.size() > quota
                ? Optional.of(Refusal.of(Refusal.Reason.QUOTA))
                : Optional.empty();
    }

    @Override
    public Admission admitChunk(Entry entry, int index, byte[] credential, Today today) {
        return Admission.GRANTED;
    }

    @Override
    public Optional<Selection> mayList(Address caller, Selection selection, byte[] credential, boolean serving) {
        return Optional.of(selection);
    }
}
