package org.hollowmere.core.stream;

import org.hollowmere.core.env.MemoryPlan;
import org.hollowmere.core.env.MemoryPlan.Use;
import org.hollowmere.core.time.Timers;

/**
 * Gives each published address memory of its own. Whoever fills a shared pool through some addresses sees the limits of
 * the others fall, and so learns that they are on one router. The parts never change, since their size would tell how
 * many are in use.
 *
 * <p>This is for unlisted routers, since the parts take the memory that others need for tunnels and records.
 */
public final class StreamPartitions {
    /** So much of each part is left for the windows of its byte streams. */
    public static final long WINDOW_BYTES = 8 << 20;

    /** Two directions at a destination's highest limit, and as much again as one of them for its streams and handshakes. */
    private static final long SMALLEST_PART = WINDOW_BYTES + 3L * MemoryBudget.HIGHEST_LIMIT;

    /** What its callers may take of a part's streams. The rest is for those that it opens. */
    private static final double SHARE_OF_ONE_KIND = 7 / 8.0;

    private final Timers timers;
    private final StreamMemory common;
    private final int parts;
    /** Without its windows. */
    private final long partBytes;

    /** @param addresses how many may be published; 0 for any number, which then all share */
    public StreamPartitions(Timers timers, MemoryPlan plan, int addresses) {
        this.timers = timers;
        long state = plan.bytes(Use.STREAMS) / 2;
        long handshakes = plan.bytes(Use.HANDSHAKES) / 4;
        long divided = plan.bytes(Use.TUNNELS)
                + plan.bytes(Use.RECORDS)
                + (plan.bytes(Use.STREAMS) - state)
                + (plan.bytes(Use.HANDSHAKES) - handshakes);
        parts = (int) Math.min(addresses, Math.max(1, divided / SMALLEST_PART));
        partBytes = Math.max(divided / Math.max(1, parts) - WINDOW_BYTES, WINDOW_BYTES);
        common = parts == 0
                ? new StreamMemory(timers, plan)
                : new StreamMemory(timers, state, plan.bytes(Use.MESSAGES), handshakes, StreamMemory.UNDER_HALF);
    }

    public StreamMemory forUnpublished() {
        return common;
    }

    /** Refuses if as many are {@code open} as were declared, or as the heap has room for. */
    public StreamMemory forPublished(long open) throws Refused {
        if (parts == 0) return common;
        if (open >= parts) throw new Refused(Reason.NO_CAPACITY);
        long messages = Math.min(partBytes * 2 / 3, Math.max(partBytes * 2 / 5, 2L * MemoryBudget.HIGHEST_LIMIT));
        long rest = partBytes - messages;
        return new StreamMemory(timers, rest * 7 / 10, messages, rest * 3 / 10, SHARE_OF_ONE_KIND);
    }
}
