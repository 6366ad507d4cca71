package org.hollowmere.store.record;

import java.util.Arrays;
import java.util.Comparator;
import org.hollowmere.core.wire.Id;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;

/** Names an {@link Entry}, and all of its versions. Knowing it is enough to fetch the record. */
public final class RecordId extends Id implements Comparable<RecordId> {
    /** As unsigned bytes, which is the order of a scan and of floors. */
    public static final Comparator<RecordId> ORDER = Comparator.comparing(RecordId::reveal, Arrays::compareUnsigned);

    public RecordId(byte[] bytes) {
        super(bytes);
    }

    public static RecordId read(WireReader in) throws Malformed {
        return new RecordId(in.bytes(SIZE));
    }

    @Override
    public int compareTo(RecordId other) {
        return compareBytes(other);
    }
}
