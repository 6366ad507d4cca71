package org.hollowmere.core.garlic;

import java.util.Arrays;
import org.hollowmere.core.crypto.Crypto;

/** The search for a stamp for one challenge. It keeps the best so far, since the price may fall or rise meanwhile. */
final class Puzzle {
    private final byte[] challenge;
    private long tried;
    private long stamp;
    private int work;

    Puzzle(byte[] challenge) {
        this.challenge = challenge;
    }

    boolean isFor(byte[] other) {
        return Arrays.equals(challenge, other);
    }

    long stamp() {
        return stamp;
    }

    int work() {
        return work;
    }

    /** Returns whether the stamp has that effort, after at most so many more tries. */
    boolean search(Crypto crypto, int effort, int tries) {
        for (long end = tried + tries; work < effort && tried < end; ) {
            tried = crypto.findStamp(challenge, work + 1, tried, end);
            if (tried == end) break;
            stamp = tried++;
            work = crypto.work(challenge, stamp);
        }
        return work >= effort;
    }
}
