package org.hollowmere.core.stream.connection;

import org.hollowmere.core.garlic.PreKey;

/** The share of new streams that an address admits while its open ones wait for {@link Grants}. Those come first. */
final class CrowdShare {
    static final long REVIEW_MILLIS = 1_000;

    /** A wait of this length bars nobody, since a burst is soon served. */
    private static final long HARMLESS_MILLIS = 2_000;

    /** The share halves with each further one. */
    private static final double HALVING_MILLIS = 700;

    // It rises by no more than either at a review, since all who were barred would come at once.
    private static final double MOST_STEP = 30;
    private static final double MOST_GROWTH = 0.6;

    private double share = PreKey.FULL_SHARE;

    int review(long waitMillis) {
        double aim = PreKey.FULL_SHARE * StrictMath.pow(2, -Math.max(0, waitMillis - HARMLESS_MILLIS) / HALVING_MILLIS);
        share = Math.clamp(aim, PreKey.MIN_SHARE, share + Math.min(MOST_STEP, MOST_GROWTH * share));
        return (int) share;
    }

    boolean isFull() {
        return share == PreKey.FULL_SHARE;
    }
}
