package org.hollowmere.core.link;

/** Which of the newest 256 packets have arrived (RFC 6479). It turns replays away, and is what an ack reports. */
final class ReplayWindow {
    static final int SIZE = 256;

    /** A ring of bits, indexed by packet number. */
    private final long[] seen = new long[SIZE / Long.SIZE];

    private long newest = -1;

    long newest() {
        return newest;
    }

    boolean isNew(long number) {
        return number > newest || (number >= 0 && newest - number < SIZE && !has(number));
    }

    /** False also for a packet that is too old to tell. */
    boolean has(long number) {
        return number >= 0 && number <= newest && newest - number < SIZE && (seen[word(number)] & 1L << number) != 0;
    }

    void add(long number) {
        for (long skipped = Math.max(newest + 1, number - SIZE); skipped < number; skipped++) {
            seen[word(skipped)] &= ~(1L << skipped);
        }
        seen[word(number)] |= 1L << number;
        newest = Math.max(newest, number);
    }

    private static int word(long number) {
        return (int) (number % SIZE) / Long.SIZE;
    }
}
