package org.hollowmere.store.protocol;

import java.util.Arrays;
import java.util.HexFormat;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.wire.Id;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.wire.Encoding;

/**
 * The records after one key and up to another. They are ordered by their day of expiry first, so that what a host has
 * missed while it was away falls in few ranges.
 *
 * @param hash of the ids and versions that the asking host has in it
 */
public record Range(Key after, Key upTo, byte[] hash) {
    /** The most records that the asking host puts in a range. */
    public static final int SIZE = 1024;

    public record Key(int expires, byte[] id) {
        public static final Key FIRST = new Key(0, new byte[0]);
        public static final Key LAST = new Key(Entry.NEVER, HexFormat.of().parseHex("ff".repeat(Id.SIZE + 1)));

        static Key read(WireReader in) throws Malformed {
            return new Key(Encoding.number(in), in.bytes(in.u8()));
        }

        void write(WireWriter out) {
            out.u32(expires).u8(id.length).bytes(id);
        }

        public boolean isAfter(Key other) {
            return expires != other.expires ? expires > other.expires : Arrays.compareUnsigned(id, other.id) > 0;
        }
    }

    static Range read(WireReader in) throws Malformed {
        return new Range(Key.read(in), Key.read(in), in.bytes(Crypto.KEY));
    }

    void write(WireWriter out) {
        after.write(out);
        upTo.write(out);
        out.bytes(hash);
    }
}
