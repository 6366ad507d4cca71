package org.hollowmere.node;

import org.jspecify.annotations.Nullable;

/**
 * A limit on the bytes in a queue, which one item may overshoot. Queues that share a parent limit divide it by Choudhury
 * and Hahne's dynamic thresholds: each may hold twice what is still free, so that a few stuck ones leave room for others.
 */
public final class Budget {
    /** What the objects around an item's bytes cost, so that many empty items count too. */
    private static final int ITEM_OVERHEAD = 256;

    private static final int SMALL_ITEM = 16 << 10;

    private final long limit;
    private final @Nullable Budget whole;
    private long used;

    public Budget(long limit) {
        this(limit, null);
    }

    private Budget(long limit, @Nullable Budget whole) {
        this.limit = limit;
        this.whole = whole;
    }

    public Budget share(long shareLimit) {
        return new Budget(shareLimit, this);
    }

    /** Whether there is room for a small item. An empty queue always has that, so no other can block it. */
    public boolean hasRoom() {
        return used == 0 || (used < limit && (whole == null || used < 2 * whole.free()));
    }

    public boolean hasRoomFor(int bytes) {
        return hasRoom() && (bytes <= SMALL_ITEM || whole == null || bytes <= whole.free());
    }

    /** Whether an item that has been taken is not small, and has passed the parent's limit. */
    public boolean isOverdrawnBy(int bytes) {
        return bytes > SMALL_ITEM && whole != null && whole.free() < 0;
    }

    public void take(int bytes) {
        used += bytes + ITEM_OVERHEAD;
        if (whole != null) whole.take(bytes);
    }

    public void giveBack(int bytes) {
        used -= bytes + ITEM_OVERHEAD;
        if (whole != null) whole.giveBack(bytes);
    }

    private long free() {
        return limit - used;
    }
}
