package org.hollowmere.core.stream.receive;

/**
 * How far a destination's application has got with the messages of all its streams. To a sender, a message that waits behind
 * other streams' looks like one whose reader waits for a batch. Only the receiver can tell them apart.
 */
public final class ReaderProgress {
    /** A reader that acknowledges nothing for so long is not working through a queue. It is less than a sender's patience. */
    static final long IDLE_MILLIS = 2_000;

    private long acknowledgedAt = Long.MIN_VALUE;

    /** When the newest message that it has acknowledged was handed over. */
    private long reached = Long.MIN_VALUE;

    private long shortestWaitMillis = Long.MAX_VALUE;
    private boolean hasQueue;

    void onAcknowledged(long handedOverAt, long now) {
        long waitMillis = now - handedOverAt;
        boolean wasIdle = now >= Math.max(acknowledgedAt, handedOverAt) + IDLE_MILLIS;
        shortestWaitMillis = wasIdle ? waitMillis : Math.min(shortestWaitMillis, waitMillis);
        // One that is always about as late has none.
        hasQueue = waitMillis > 2 * shortestWaitMillis;
        reached = Math.max(reached, handedOverAt);
        acknowledgedAt = now;
    }

    /** Whether it is working through a queue, and has not come to what it was handed at that time. */
    boolean isBusyBefore(long handedOverAt, long now) {
        return hasQueue && reached <= handedOverAt && now < acknowledgedAt + IDLE_MILLIS;
    }
}
