package org.hollowmere.daemon.bytes;

import org.jspecify.annotations.Nullable;

/**
 * What one destination's byte streams may use together. The router has a limit too, but a higher one, so that
 * an attacker who exhausts one destination neither harms another nor learns that the two share a router.
 */
final class Quota {
    static final int MAX_WIDENING = 16 << 20;

    /** The fastest stream leaves this much for others. */
    private static final int KEPT_FREE = 4 << 20;

    static final int MAX_HELD_IN_FIRST_WINDOWS = 4 << 20;
    static final int ROUTER_SHARES = 4;

    private final @Nullable Quota whole;
    private final int maxStreams;
    private final int maxWidening;
    private final int maxHeld;
    private int streams;
    private int widening;
    private int heldInFirstWindows;

    private Quota(@Nullable Quota whole, int maxStreams, int maxWidening, int maxHeld) {
        this.whole = whole;
        this.maxStreams = maxStreams;
        this.maxWidening = maxWidening;
        this.maxHeld = maxHeld;
    }

    /** It has memory for two destinations, whose windows are narrower if the heap is small. */
    static Quota forRouter(int sockets, long memoryBytes) {
        int shares = Math.clamp(memoryBytes / (MAX_WIDENING / 2 + MAX_HELD_IN_FIRST_WINDOWS), 1, 2);
        int widening = Math.clamp(memoryBytes / shares - MAX_HELD_IN_FIRST_WINDOWS, MAX_WIDENING / 2, MAX_WIDENING);
        return new Quota(null, sockets, shares * widening, shares * MAX_HELD_IN_FIRST_WINDOWS);
    }

    /** For a destination that shares nothing. Less memory narrows its windows, which costs speed and resets nobody. */
    static Quota fixed(int sockets, long memoryBytes) {
        int maxWidening = Math.clamp(memoryBytes - MAX_HELD_IN_FIRST_WINDOWS, 0, MAX_WIDENING);
        return new Quota(null, sockets, maxWidening, MAX_HELD_IN_FIRST_WINDOWS);
    }

    Quota forDestination(int sockets) {
        return new Quota(this, sockets, maxWidening / (maxHeld / MAX_HELD_IN_FIRST_WINDOWS), MAX_HELD_IN_FIRST_WINDOWS);
    }

    int maxStreams() {
        return maxStreams;
    }

    /** Whether it is at its own limit on streams, whatever room the router has. */
    boolean isFull() {
        return streams == maxStreams;
    }

    boolean admitStream() {
        if (isFull() || (whole != null && !whole.admitStream())) return false;
        streams++;
        return true;
    }

    void releaseStream() {
        streams--;
        if (whole != null) whole.releaseStream();
    }

    /**
     * Resizes a window's reservation beyond its initial size, from {@code had} bytes to at most {@code wanted}. The
     * memory is reserved, so a large window can always be filled. Of the last {@link #KEPT_FREE}, no stream gets over a
     * quarter, so some is left for the next.
     */
    int widen(int had, int wanted) {
        int free = maxWidening - widening + had;
        int granted = Math.min(wanted, Math.max(had, Math.max(free / 4, free - KEPT_FREE)));
        if (whole != null) granted = whole.widen(had, granted);
        widening += granted - had;
        return granted;
    }

    /** Credit cannot be taken back, so connections that may never use theirs share a quarter of the memory. */
    int roomForIdleCredit() {
        return Math.max(0, maxWidening / 4 - widening) / 3;
    }

    /** Counts bytes held in initial windows. These are overcommitted, since a reader that keeps up holds nothing. */
    void hold(int change) {
        heldInFirstWindows += change;
        if (whole != null) whole.hold(change);
    }

    boolean isOverbooked() {
        return heldInFirstWindows > maxHeld || (whole != null && whole.isOverbooked());
    }
}
