package org.hollowmere.core.garlic;

import java.util.Arrays;
import java.util.function.Function;
import org.hollowmere.core.crypto.Crypto;

/** The search for a stamp for one challenge. It keeps the best so far, since the price may fall or rise meanwhile. */
final class Puzzle {
    record Progress(long tried, long stamp, int work) {}

    private final byte[] challenge;
    private Progress progress = new Progress(0, 0, 0);

    Puzzle(byte[] challenge) {
        this.challenge = challenge;
    }

    boolean isFor(byte[] other) {
        return Arrays.equals(challenge, other);
    }

    long stamp() {
        return progress.stamp;
    }

    int work() {
        return progress.work;
    }

    /** The next so many tries, as a job for any thread. It stops at a stamp with that effort. */
    Function<Crypto, Progress> search(int effort, int tries) {
        Progress from = progress;
        return crypto -> {
            Progress best = from;
            for (long end = from.tried + tries; best.work < effort && best.tried < end; ) {
                long stamp = crypto.findStamp(challenge, best.work + 1, best.tried, end);
                if (stamp == end) return new Progress(end, best.stamp, best.work);
                best = new Progress(stamp + 1, stamp, crypto.work(challenge, stamp));
            }
            return best;
        };
    }

    void onSearched(Progress made) {
        progress = made;
    }
}
