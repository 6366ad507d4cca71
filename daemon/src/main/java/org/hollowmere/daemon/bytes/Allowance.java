package org.hollowmere.daemon.bytes;

/** What all the byte streams of one router may use together. */
final class Allowance {
    static final int MAX_STREAMS = 4096;
    static final int MAX_WIDENING = 16 << 20;
    static final int MAX_HELD_IN_FIRST_WINDOWS = 8 << 20;

    private int streams;
    private int widening;
    private int heldInFirstWindows;

    boolean admitStream() {
        if (streams == MAX_STREAMS) return false;
        streams++;
        return true;
    }

    void releaseStream() {
        streams--;
    }

    /**
     * Trades the {@code had} bytes that a window had beyond its first size for up to {@code wanted}. They are reserved,
     * so a wide window can always be filled. No stream gets over a quarter of what is free, so some is left for the
     * next.
     */
    int widen(int had, int wanted) {
        int granted = Math.min(wanted, Math.max(had, (MAX_WIDENING - widening + had) / 4));
        widening += granted - had;
        return granted;
    }

    /** First windows are overbooked, because a stream whose reader keeps up holds nothing. */
    void hold(int change) {
        heldInFirstWindows += change;
    }

    boolean isOverbooked() {
        return heldInFirstWindows > MAX_HELD_IN_FIRST_WINDOWS;
    }
}
