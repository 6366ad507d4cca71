package org.hollowmere.newsroom.format;

/** What a newsroom's items cost at the lowest price, in tries at the proof of work. */
public final class BaseEffort {
    /** That of a tombstone, which the proof of its item always has. */
    public static final int PER_ITEM = 32;

    private static final int FILE_BYTES_PER_EFFORT = 128 << 10;
    private static final int LETTER_BYTES_PER_EFFORT = 256;

    private BaseEffort() {}

    public static long of(Item item) {
        boolean files = item.header().kind() == Item.Kind.FILES;
        return PER_ITEM + item.size() / (files ? FILE_BYTES_PER_EFFORT : LETTER_BYTES_PER_EFFORT);
    }
}
