package org.hollowmere.core.tunnel.cell;

import org.hollowmere.core.flow.CoDel;
import org.hollowmere.core.flow.RateMeter;
import org.hollowmere.core.link.Link;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.jspecify.annotations.Nullable;

/**
 * The receiving half of {@link CellSender}: it grants credit. The window grows while cells leave at once. When they
 * queue, it shrinks to 1.5 times the cells that left in half a second, so that overload queues at the sender and not
 * along the path. A wide tunnel's window follows its rate instead. It never grants more than there is memory for.
 */
public final class CreditWindow {
    private static final long STANDING_MILLIS = 500;
    private static final int MIN_WINDOW = 3;

    /** A sender that still has this much need not be woken for more. The acks of so many cells would wake it. */
    private static final int AMPLE_CELLS = 16;

    /** Credit that is held back cannot be in flight, which on a long link would halve a large window's rate. */
    private static final int MAX_CELLS_PER_CREDIT = 64;

    /** A wide tunnel's window is so many times the cells that left in about the span, so it opens in two round trips. */
    private static final int WIDE_GROWTH = 8;

    private static final long WIDE_SPAN_MILLIS = 200;

    /** It is at most what the link holds at this rate, 150 Mbit/s, with a short queue. */
    private static final int WIDE_CELLS_PER_MILLI = 16;

    /** A relay gives a new wide tunnel this much at once, since a transfer is waiting for it. An owner's line may be narrow. */
    public static final int WIDE_OPENING = 512;

    private static final long OPENING_MILLIS = 3_000;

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
    private final RateClass rateClass;

    /** Only a wide tunnel has it. */
    private final @Nullable RateMeter departures;

    private final long openingUntil;
    private long returned;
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
        this.rateClass = rateClass;
        this.openingUntil = timers.now() + OPENING_MILLIS;
        this.departures = rateClass == RateClass.WIDE ? new RateMeter(WIDE_SPAN_MILLIS) : null;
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
        if (departures != null) {
            departures.add(1, timers.now());
            window = Math.clamp(
                    (long) (WIDE_GROWTH * departures.recentTotal(timers.now())),
                    Math.min(leastWideWindow(), maxWindow()),
                    maxWindow());
        } else if (departed == received) {
            window = Math.min(maxWindow(), window + 2);
        }
        adjust();
    }

    /** The sender of a wide tunnel gives back credit that it has not needed, and with it the memory. */
    public void onReturned(WireReader in) throws Malformed {
        if (departures == null) return;
        long cells = Math.clamp(in.u32() - returned, 0, highestLimit - received);
        returned += cells;
        received += cells;
        departed += cells;
        departedBefore += cells;
        window = rateClass.burst;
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
        if (departures == null && departed < received && queuedMillis >= STANDING_MILLIS) {
            window = Math.clamp(
                    (departed - departedBefore) * STANDING_MILLIS / queuedMillis * 3 / 2 + 2, MIN_WINDOW, maxWindow());
            startPeriod();
        }
        // The memory for one cell is kept for grantOne.
        int covered = Math.clamp(memory.cellsAffordable() - 1L, 0, window);
        long due = departed + covered;
        boolean runningOut =
                due > limit && limit - received < Math.max((covered + 1) / 2, covered - MAX_CELLS_PER_CREDIT);
        boolean hasExcessCredit = departures == null && limit > received && limit - due > covered;
        if ((runningOut && (due - limit >= covered / 8 || departed == received)) || hasExcessCredit) grant(due);
        secureMemory();
    }

    private int leastWideWindow() {
        if (timers.now() < openingUntil) return memory instanceof Unlimited ? WIDE_OPENING / 2 : WIDE_OPENING;
        return departed == received ? rateClass.burst : MIN_WINDOW;
    }

    private int maxWindow() {
        if (departures == null) return rateClass.window;
        return (int) Math.min(rateClass.window, WIDE_CELLS_PER_MILLI * (link.roundTripMillis() + CoDel.TARGET_MILLIS));
    }

    private void secureMemory() {
        int promised = (int) (highestLimit - departed);
        memory.onPromised(promised < memory.cellsAffordable() ? promised + 1 : promised);
    }

    private void grant(long newLimit) {
        boolean mayWait = rateClass == RateClass.CHAT && newLimit > limit && limit - received >= AMPLE_CELLS;
        limit = newLimit;
        highestLimit = Math.max(highestLimit, limit);
        byte[] frame = TunnelFrame.start(TunnelFrame.CREDIT, hopId)
                .u32(++creditsSent)
                .u32(limit)
                .toBytes();
        if (mayWait) link.sendUnhurried(frame, Link.Priority.SIGNAL, null);
        else link.signal(frame);
    }

    private void startPeriod() {
        standingSince = timers.now();
        departedBefore = departed;
    }
}
