package org.hollowmere.core.stream.connection;

import org.hollowmere.core.garlic.PreKey;
import org.hollowmere.core.time.OutcomeDeadline;
import org.hollowmere.core.time.Timers;

/** The share of new streams that an address admits while its open ones wait for {@link Grants}. Those come first. */
final class CrowdShare {
    static final long REVIEW_MILLIS = 1_000;

    /** A wait of this length bars nobody, since a burst is soon served. */
    private static final long HARMLESS_MILLIS = 2_000;

    /** The share halves with each further one. */
    private static final double HALVING_MILLIS = 700;

    // All who were barred may come at once. Unless there is room for them, it rises by at most either at a review.
    private static final double MOST_STEP = 30;
    private static final double MOST_GROWTH = 0.6;

    /** From this queue in its tunnels, all that the address took on would be at the cost of what is already accepted. */
    private static final long CLOSED_FROM_MILLIS = 3_000;

    private double share = PreKey.FULL_SHARE;
    private long backlogSince = Timers.NEVER;
    private boolean closed;

    /** No honest backlog outlasts its messages, so a queue that does cannot keep the address closed. */
    int review(long grantWaitMillis, long queueMillis, boolean hasRoomForAll, long now) {
        if (queueMillis >= CLOSED_FROM_MILLIS) backlogSince = Math.min(backlogSince, now);
        else if (queueMillis < CLOSED_FROM_MILLIS / 2) backlogSince = Timers.NEVER;
        closed = backlogSince != Timers.NEVER && now - backlogSince < OutcomeDeadline.HAND_OVER_WITHIN_MILLIS;
        long waitMillis = grantWaitMillis + 2 * queueMillis;
        double aim = PreKey.FULL_SHARE * StrictMath.pow(2, -Math.max(0, waitMillis - HARMLESS_MILLIS) / HALVING_MILLIS);
        double most = hasRoomForAll ? PreKey.FULL_SHARE : share + Math.min(MOST_STEP, MOST_GROWTH * share);
        share = Math.clamp(aim, PreKey.MIN_SHARE, most);
        return closed ? PreKey.CLOSED : (int) share;
    }

    boolean isClosed() {
        return closed;
    }

    boolean isFull() {
        return share == PreKey.FULL_SHARE;
    }
}
