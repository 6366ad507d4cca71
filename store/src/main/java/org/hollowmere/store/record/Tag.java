package org.hollowmere.store.record;

import java.util.Arrays;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Id;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;

/** A label that records share: the box that they are listed in, or the account that they are charged to. */
public final class Tag extends Id implements Comparable<Tag> {
    public Tag(byte[] bytes) {
        super(bytes);
    }

    /** For the few labels that everyone knows. */
    public static Tag numbered(long number) {
        return new Tag(Arrays.copyOf(Bytes.of(number), SIZE));
    }

    public static Tag read(WireReader in) throws Malformed {
        return new Tag(in.bytes(SIZE));
    }

    @Override
    public int compareTo(Tag other) {
        return compareBytes(other);
    }
}
