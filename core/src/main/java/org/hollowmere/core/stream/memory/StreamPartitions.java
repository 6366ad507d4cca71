package org.hollowmere.core.stream.memory;

import org.hollowmere.core.env.MemoryPlan;
import org.hollowmere.core.env.MemoryPlan.Use;
import org.hollowmere.core.flow.FairPool;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.stream.Refused;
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

    /** Twice what a destination's replay caches can grow to, since one holder gets half. */
    private static final long MOST_FOR_HANDSHAKES = 44 << 20;

    /** What its callers may take of a part's streams. The rest is for those that it opens. */
    private static final double SHARE_OF_ONE_KIND = 7 / 8.0;

    /** What a destination in the shared pool may take of a small heap: 117,000 places that are open to all, on a machine of 1 GiB. */
    private static final double HEAP_WITH_LOAN = 0.6;

    private final Timers timers;
    private final StreamMemory common;
    private final int parts;
    /** Without its windows. */
    private final long partBytes;

    private final long loansOfPart;

    private final long mostOnLoan;

    /** @param addresses how many may be published; 0 for any number, which then all share */
    public StreamPartitions(Timers timers, MemoryPlan plan, int addresses) {
        this.timers = timers;
        parts = Math.min(addresses, mostAddresses(plan));
        partBytes = Math.max(divided(plan) / Math.max(1, parts) - WINDOW_BYTES, WINDOW_BYTES);
        loansOfPart = plan.bytes(Use.WIDE_TUNNELS) / Math.max(1, parts);
        common = parts == 0
                ? new StreamMemory(timers, plan)
                : new StreamMemory(
                        timers,
                        commonStreamBytes(plan),
                        plan.bytes(Use.MESSAGES),
                        plan.bytes(Use.HANDSHAKES) / 4,
                        StreamMemory.loanBytes(plan),
                        StreamMemory.UNDER_HALF);
        long wanted = Math.min(
                (long) (HEAP_WITH_LOAN * plan.heapBytes()),
                new StreamMemory(timers, MemoryPlan.SHIPPED).open.groupLimit());
        boolean borrows = parts == 0 && plan.heapBytes() > MemoryPlan.BASE.heapBytes();
        mostOnLoan = borrows ? Math.max(0, wanted - common.open.groupLimit()) : 0;
    }

    /**
     * A small machine cannot set aside room for a crowd, so a shared pool borrows the heap that other uses leave empty, and
     * gives it back when they want it. Parts never borrow: what one held would show at the others.
     */
    public void onSpareHeap(long bytes) {
        if (mostOnLoan == 0) return;
        FairPool<Occupant> pool = common.open;
        pool.setLoan(Math.clamp((bytes < 0 ? pool.loanInUse() : pool.loan()) + bytes, 0, mostOnLoan));
        StreamPlaces.fit(pool);
    }

    public static int mostAddresses(MemoryPlan plan) {
        return Math.clamp(divided(plan) / SMALLEST_PART, 1, Integer.MAX_VALUE);
    }

    /** What the parts have together: all that the common pool does not. */
    private static long divided(MemoryPlan plan) {
        return plan.bytes(Use.TUNNELS)
                + plan.bytes(Use.RECORDS)
                + plan.bytes(Use.STREAMS)
                - commonStreamBytes(plan)
                + plan.bytes(Use.HANDSHAKES) / 4 * 3;
    }

    /** No crowd can call an unpublished destination. */
    private static long commonStreamBytes(MemoryPlan plan) {
        return Math.clamp(plan.heapBytes() / 18, plan.bytes(Use.STREAMS) / 7, plan.bytes(Use.STREAMS) / 2);
    }

    public StreamMemory forUnpublished() {
        return common;
    }

    /** Refuses if as many are {@code open} as were declared, or as the heap has room for. */
    public StreamMemory forPublished(long open) throws Refused {
        if (parts == 0) return common;
        if (open >= parts) throw new Refused(Reason.NO_CAPACITY);
        long mostUsable = 2L * MemoryBudget.HIGHEST_LIMIT + OverflowMemory.MOST_BYTES;
        long messages = Math.min(partBytes * 3 / 4, mostUsable);
        long handshakes = Math.min((partBytes - messages) / 4, MOST_FOR_HANDSHAKES);
        return new StreamMemory(
                timers, partBytes - messages - handshakes, messages, handshakes, loansOfPart, SHARE_OF_ONE_KIND);
    }
}
