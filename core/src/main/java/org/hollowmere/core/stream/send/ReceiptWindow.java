package org.hollowmere.core.stream.send;

import org.hollowmere.core.stream.memory.MemoryBudget;
import org.hollowmere.core.stream.memory.ReaderShares;
import org.hollowmere.core.time.Timers;

/**
 * How many messages a stream may have without a receipt, so that the peer's application reaches each in time. As in TCP Vegas,
 * only the wait beyond the shortest counts as a queue: a reader that acknowledges everything late is not a slow one.
 */
public final class ReceiptWindow {
    /** A shorter queue may be jitter, and shows only that the reader is at least so fast. */
    private static final long LEAST_QUEUE_MILLIS = 4_000;

    private int limit = ReaderShares.FIRST_MESSAGES;
    private long shortestWaitMillis = Long.MAX_VALUE;
    private long patienceEndsAt = Timers.NEVER;
    private boolean mayAwaitMore;
    private boolean keptOpen;

    void keepOpen() {
        keptOpen = true;
    }

    int limit() {
        return keptOpen || mayAwaitMore ? MemoryBudget.STREAM_MESSAGES : limit;
    }

    /** For a message that was at {@code position} among those without a receipt, from 1, when it was accepted. */
    void onReceipt(int position, long waitMillis) {
        shortestWaitMillis = Math.min(shortestWaitMillis, waitMillis);
        long queueMillis = waitMillis - shortestWaitMillis;
        long inTime = position * ReaderShares.TARGET_QUEUE_MILLIS / Math.max(queueMillis, LEAST_QUEUE_MILLIS);
        int least = queueMillis < LEAST_QUEUE_MILLIS ? limit : ReaderShares.FIRST_MESSAGES;
        limit = Math.clamp(inTime, least, MemoryBudget.STREAM_MESSAGES);
        patienceEndsAt = Timers.NEVER;
        mayAwaitMore = false;
    }

    /** If the peer states a window, its reader is busy with several streams. All of a receipt's wait is then a queue. */
    void onStated(int window) {
        if (window == ReaderShares.NONE) return;
        limit = Math.min(limit, window);
        shortestWaitMillis = 0;
        patienceEndsAt = Timers.NEVER;
        mayAwaitMore = false;
    }

    /** The peer's router has the oldest message, and no receipt for it. Silence would not do: that may be the network's. */
    void onReceiptWithheld(long now) {
        patienceEndsAt = Math.min(patienceEndsAt, now + ReaderShares.PATIENCE_MILLIS);
        mayAwaitMore = now >= patienceEndsAt;
        // It may be late from now on, though its first receipts were not.
        if (mayAwaitMore) shortestWaitMillis = Long.MAX_VALUE;
    }
}
