package org.hollowmere.core.stream.send;

import org.hollowmere.core.stream.wire.Parity;

/** How much {@link Parity} a stream sends. It is for a burst's end, so one that never pauses pays little for it. */
final class ParityBudget {
    /** What was sent longer than this before a burst's end has mostly been repaired by then. */
    static final long TAIL_MILLIS = 200;

    /** 64 KiB. A shorter burst is seldom delayed, and would pay a large share. */
    static final int FROM_FRAGMENTS = 72;

    /** The share of cells that one of a route's seven links has to resend, if each loses 0.5%. */
    private static final double DELAYED_SHARE = 0.035;

    /** For the last two long messages on a wide path. */
    private static final int MOST_SAVED = 140;

    /** Of the fragments of a stream that does not pause. */
    private static final double STEADY_SHARE = 0.01;

    private double saved = MOST_SAVED;

    /** Every message has its outcome. */
    void onIdle() {
        saved = MOST_SAVED;
    }

    void onFragmentSent() {
        saved = Math.min(MOST_SAVED, saved + STEADY_SHARE);
    }

    void onParitySent() {
        saved--;
    }

    int available() {
        return (int) saved;
    }

    /**
     * The parity fragments for a message of {@code count} fragments, of which {@code inTail} are in the burst's tail. Each
     * group gets the mean of its delayed fragments, and two deviations.
     */
    static int wanted(int count, double inTail) {
        int groups = Parity.groups(count);
        double delayed = DELAYED_SHARE * inTail / groups;
        return Math.min(Parity.most(count), groups * (int) Math.round(delayed + 2 * Math.sqrt(delayed)));
    }
}
