package org.hollowmere.core.flow;

import org.jspecify.annotations.Nullable;

/**
 * A sliding window of the sequence numbers that have been received: a ring of bits, as in RFC 6479. The word of the newest
 * number is kept apart, so numbers that come in order seldom touch the ring, and a short sequence needs none.
 */
public final class ReplayWindow {
    private static final int WORD_SHIFT = 6;

    private int size;

    /** Nothing is known of lower numbers. */
    private long floor;

    private long newest = -1;
    private long newestWord;

    /** The words before that one. */
    private long @Nullable [] ring;

    /** It remembers {@code size} numbers, a multiple of 64. */
    public ReplayWindow(int size) {
        assert size > 0 && size % Long.SIZE == 0;
        this.size = size;
    }

    public int size() {
        return size;
    }

    /** A number that is too old to tell stays so. */
    public void resize(int next) {
        assert next > 0 && next % Long.SIZE == 0;
        if (next == size) return;
        floor = Math.max(floor, newest + 1 - Math.min(size, next));
        long[] words = ring == null ? null : new long[next / Long.SIZE];
        for (long word = floor >> WORD_SHIFT; words != null && word < newest >> WORD_SHIFT; word++)
            words[(int) (word % words.length)] = ring()[place(word)];
        ring = words;
        size = next;
    }

    /** The highest number received, or -1. */
    public long newest() {
        return newest;
    }

    /** False for a replay, and for a number that is too old to tell. */
    public boolean isNew(long number) {
        return number > newest || (isInWindow(number) && !has(number));
    }

    /** Whether the number was received. False for a number that is older than the window. */
    public boolean has(long number) {
        if (!isInWindow(number)) return false;
        long word = number >> WORD_SHIFT;
        return ((word == newest >> WORD_SHIFT ? newestWord : ring()[place(word)]) & 1L << number) != 0;
    }

    public void add(long number) {
        assert isNew(number);
        long word = number >> WORD_SHIFT;
        long current = newest < 0 ? 0 : newest >> WORD_SHIFT;
        if (word > current) advance(current, word);
        if (word < current) ring()[place(word)] |= 1L << number;
        else newestWord |= 1L << number;
        if (number > newest) newest = number;
    }

    private void advance(long from, long to) {
        long[] words = ring();
        for (long word = Math.max(from, to - words.length); word < to; word++)
            words[place(word)] = word == from ? newestWord : 0;
        newestWord = 0;
    }

    private boolean isInWindow(long number) {
        return number >= floor && number <= newest && newest - number < size;
    }

    private long[] ring() {
        if (ring == null) ring = new long[size / Long.SIZE];
        return ring;
    }

    private int place(long word) {
        return (int) (word % (size / Long.SIZE));
    }
}
