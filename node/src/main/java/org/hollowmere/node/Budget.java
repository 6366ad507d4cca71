package org.hollowmere.node;

import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A limit on the bytes in a queue, which one item may overshoot. Queues that share a parent limit divide it by Choudhury
 * and Hahne's dynamic thresholds: each may hold twice what is still free, so that a few stuck ones leave room for others.
 * When even that runs out, the longest queue gives up what it holds (push-out).
 */
public final class Budget {
    /** What the objects around an item's bytes cost, so that many empty items count too. */
    private static final int ITEM_OVERHEAD = 256;

    private static final int SMALL_ITEM = 16 << 10;

    private final long limit;
    private final @Nullable Budget whole;
    private final @Nullable BooleanSupplier pushOut;

    /** The shares that hold something and can give it up, the latest to begin holding last. */
    private final SequencedSet<Budget> holders = new LinkedHashSet<>();

    private long used;
    private boolean stuck;

    public Budget(long limit) {
        this(limit, null, null);
    }

    private Budget(long limit, @Nullable Budget whole, @Nullable BooleanSupplier pushOut) {
        this.limit = limit;
        this.whole = whole;
        this.pushOut = pushOut;
    }

    public Budget share(long shareLimit) {
        return new Budget(shareLimit, this, null);
    }

    /** {@code pushOut} gives back some of what the share holds, or returns false if it cannot. */
    public Budget share(long shareLimit, BooleanSupplier pushOut) {
        return new Budget(shareLimit, this, pushOut);
    }

    public long limit() {
        return limit;
    }

    /** A queue that is not draining makes way for any that is, however long they are. */
    public void setStuck(boolean isStuck) {
        stuck = isStuck;
    }

    public boolean isStuck() {
        return stuck;
    }

    /** Whether there is room for a small item. An empty queue always has that, so no other can block it. */
    public boolean hasRoom() {
        return used == 0 || (used < limit && (whole == null || used < 2 * whole.free()));
    }

    public boolean hasRoomFor(int bytes) {
        return hasRoom() && (bytes <= SMALL_ITEM || whole == null || bytes <= whole.free());
    }

    /** As {@link #hasRoomFor}, once queues that would still be longer than this one have made way for a large item. */
    public boolean makeRoomFor(int bytes) {
        while (!hasRoomFor(bytes)) {
            if (bytes <= SMALL_ITEM || whole == null || used >= limit) return false;
            long longerThan = used + 2L * bytes;
            if (!whole.pushOutLongest(other -> other.used > (other.stuck && !stuck ? SMALL_ITEM : longerThan)))
                return false;
        }
        return true;
    }

    /** For queues that learn an item's size only by taking it. Of equally long ones, the latest makes way. */
    public void pushOutExcess() {
        boolean isOver = free() < 0;
        while (isOver) isOver = pushOutLongest(_ -> true) && free() < 0;
    }

    /** Whether an item that has been taken is not small, and has passed the parent's limit. */
    public boolean isOverdrawnBy(int bytes) {
        return bytes > SMALL_ITEM && whole != null && whole.free() < 0;
    }

    public void take(int bytes) {
        used += bytes + ITEM_OVERHEAD;
        if (whole == null) return;
        whole.take(bytes);
        if (pushOut != null) whole.holders.add(this);
    }

    public void giveBack(int bytes) {
        used -= bytes + ITEM_OVERHEAD;
        if (whole == null) return;
        whole.giveBack(bytes);
        if (used == 0) whole.holders.remove(this);
    }

    private boolean pushOutLongest(Predicate<Budget> among) {
        List<Budget> longestFirst = holders.reversed().stream()
                .filter(among)
                .sorted(Comparator.comparingLong(holder -> -holder.used))
                .toList();
        for (Budget holder : longestFirst) {
            if (holder.pushOut != null && holder.pushOut.getAsBoolean()) return true;
        }
        return false;
    }

    private long free() {
        return limit - used;
    }
}
