package org.hollowmere.core.stream.memory;

import org.hollowmere.core.flow.ServiceRate;

/**
 * Divides the pace of a slow application equally among the streams whose messages wait for it. A sender cannot see that its
 * messages wait behind other streams', so the receiver states a window, as TCP's does.
 */
public final class ReaderShares {
    /** No window is stated. */
    public static final int NONE = 0;

    /** Allowed whatever is known of the reader. One that takes a message a second has time for them. */
    public static final int FIRST_MESSAGES = 32;

    /** How long the messages that wait for an application should take it. */
    public static final long TARGET_QUEUE_MILLIS = 25_000;

    /** A reader that acknowledges nothing for so long may be waiting for more messages. */
    public static final long PATIENCE_MILLIS = 3_000;

    private final ServiceRate read = new ServiceRate();
    private int unread;
    private int streams;
    private long readAt = Long.MIN_VALUE;
    private long lastWaitMillis;

    /** Since nothing last waited. A reader that acknowledges everything as late as this is not a slow one. */
    private long shortestWaitMillis = Long.MAX_VALUE;

    /** The messages of one stream that the application has been given, and has not acknowledged, have gone from one number to another. */
    public void onUnread(long before, long after, long now) {
        if (before == after) return;
        unread += (int) (after - before);
        streams += Long.signum(after) - Long.signum(before);
        assert unread >= streams && streams >= 0;
        if (read.isBusy() != unread > 0) read.setBusy(unread > 0, now);
        if (unread == 0) shortestWaitMillis = Long.MAX_VALUE;
    }

    public void onRead(long waitMillis, long now) {
        read.onServed(1, now);
        readAt = now;
        lastWaitMillis = waitMillis;
        shortestWaitMillis = Math.min(shortestWaitMillis, waitMillis);
    }

    /** How many messages each stream may have without a receipt. It is a power of two, so it tells little of the others. */
    public int window(long now) {
        boolean isBehind = streams > 1
                && now < readAt + PATIENCE_MILLIS
                && lastWaitMillis / 2 > shortestWaitMillis
                && unread > read.within(PATIENCE_MILLIS, now);
        if (!isBehind) return NONE;
        long share = (long) read.within(TARGET_QUEUE_MILLIS, now) / streams;
        return Integer.highestOneBit(Math.clamp(share, FIRST_MESSAGES, MemoryBudget.STREAM_MESSAGES));
    }
}
