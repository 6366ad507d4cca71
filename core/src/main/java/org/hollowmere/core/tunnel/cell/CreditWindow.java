package org.hollowmere.core.tunnel.cell;

import org.hollowmere.core.link.Link;
import org.hollowmere.core.time.Timers;

/**
 * The receiving half of {@link CellSender}: it grants credit. The window grows while cells leave at once. When they
 * queue, it shrinks to 1.5 times the cells that left in half a second, so that overload queues at the sender and not
 * along the path. It never grants more than there is memory for.
 */
public final class CreditWindow {
    private static final long STANDING_MILLIS = 500;
    private static final int MIN_WINDOW = 3;

    /** Credit that is held back cannot be in flight, which on a long link would halve a large window's rate. */
    private static final int MAX_CELLS_PER_CREDIT = 64;

    /** The memory that a window's credit is granted against. */
    public interface Memory {
        /** The most cells that may be held or on their way. */
        int cellsAffordable();

        /** So many cells are now held, or may still come. */
        void onPromised(int cells);
    }

    /** For the owner of a tunnel, who holds no cell. */
    private static final class Unlimited implements Memory {
        @Override
        public int cellsAffordable() {
            return Integer.MAX_VALUE;
        }

        @Override
        public void onPromised(int cells) {}
    }

    private final Timers timers;
    private final Memory memory;
    private final Link link;
    private final long hopId;
    private final int maxWindow;
    private int window;
    private long received;
    private long departed;
    private long limit;
    private long highestLimit;
    private long creditsSent;
    private long standingSince;
    private long departedBefore;

    public CreditWindow(Timers timers, Link link, long hopId, RateClass rateClass) {
        this(timers, link, hopId, rateClass, new Unlimited());
    }

    public CreditWindow(Timers timers, Link link, long hopId, RateClass rateClass, Memory memory) {
        this.memory = memory;
        this.timers = timers;
        this.link = link;
        this.hopId = hopId;
        this.maxWindow = rateClass.window;
        this.window = rateClass.burst;
        this.limit = window;
        this.highestLimit = window;
        memory.onPromised(window);
    }

    /** False if the neighbour never had credit for this cell. Otherwise {@link #onDeparted} must follow. */
    public boolean admit() {
        if (received >= highestLimit) return false;
        if (received++ == departed) startPeriod();
        adjust();
        return true;
    }

    public void onDeparted() {
        departed = Math.min(received, departed + 1);
        if (departed == received) window = Math.min(maxWindow, window + 2);
        adjust();
    }

    /** Whether the neighbour has used all of its credit. */
    public boolean isSpent() {
        return received >= limit;
    }

    /** Gives credit for one more cell though none has left, if there is memory for it. */
    public void grantOne() {
        if (received - departed < memory.cellsAffordable()) grant(received + 1);
        secureMemory();
    }

    /** Grants whatever credit is due. Only a change in the memory needs a call from outside. */
    public void adjust() {
        assert departed <= received && received <= highestLimit;
        long queuedMillis = timers.now() - standingSince;
        if (departed < received && queuedMillis >= STANDING_MILLIS) {
            window = Math.clamp(
                    (departed - departedBefore) * STANDING_MILLIS / queuedMillis * 3 / 2 + 2, MIN_WINDOW, maxWindow);
            startPeriod();
        }
        // The memory for one cell is kept for grantOne.
        int covered = Math.clamp(memory.cellsAffordable() - 1L, 0, window);
        long due = departed + covered;
        boolean runningOut =
                due > limit && limit - received < Math.max((covered + 1) / 2, covered - MAX_CELLS_PER_CREDIT);
        boolean hasExcessCredit = limit > received && limit - due > covered;
        if ((runningOut && (due - limit >= covered / 8 || departed == received)) || hasExcessCredit) grant(due);
        secureMemory();
    }

    private void secureMemory() {
        int promised = (int) (highestLimit - departed);
        memory.onPromised(promised < memory.cellsAffordable() ? promised + 1 : promised);
    }

    private void grant(long newLimit) {
        limit = newLimit;
        highestLimit = Math.max(highestLimit, limit);
        link.signal(TunnelFrame.start(TunnelFrame.CREDIT, hopId)
                .u32(++creditsSent)
                .u32(limit)
                .toBytes());
    }

    private void startPeriod() {
        standingSince = timers.now();
        departedBefore = departed;
    }
}
