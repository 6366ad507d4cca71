package org.hollowmere.newsroom.format;

import org.hollowmere.core.wire.Id;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;

/** The hash that names an {@link Item}. Knowing it is enough to fetch the item. */
public final class ItemId extends Id implements Comparable<ItemId> {
    public ItemId(byte[] bytes) {
        super(bytes);
    }

    public static ItemId read(WireReader in) throws Malformed {
        return new ItemId(in.bytes(SIZE));
    }

    @Override
    public int compareTo(ItemId other) {
        return compareBytes(other);
    }
}
