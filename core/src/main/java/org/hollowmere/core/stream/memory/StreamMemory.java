package org.hollowmere.core.stream.memory;

import org.hollowmere.core.env.MemoryPlan;
import org.hollowmere.core.flow.FairPool;
import org.hollowmere.core.flow.SharedBuffer;
import org.hollowmere.core.time.Timers;

/**
 * The memory for the streams of one {@linkplain StreamPartitions address}, or of several destinations, in a pool for each use. One
 * of several has limits of its own, of under half of a pool. So whoever exhausts it neither harms another, nor learns
 * that the two share a router. Whoever exhausts two can recognise a third.
 */
public final class StreamMemory {
    /** Two full destinations must leave the pool uncrowded, or filling one would show at the other. */
    static final double UNDER_HALF = 15 / 32.0;

    public final FairPool<Occupant> open;
    public final FairPool<Occupant> lingering;
    public final FairPool<Occupant> sending;
    public final FairPool<Reassembly> receiving;
    public final FairPool<OverflowMemory> overflow;
    public final SharedBuffer handshakes;
    final SharedBuffer loans;

    public StreamMemory(Timers timers, MemoryPlan plan) {
        this(
                timers,
                plan.bytes(MemoryPlan.Use.STREAMS),
                plan.bytes(MemoryPlan.Use.MESSAGES),
                plan.bytes(MemoryPlan.Use.HANDSHAKES),
                loanBytes(plan),
                UNDER_HALF);
    }

    /** One kind of a destination's streams may take the fraction {@code share} of the {@code state}. */
    StreamMemory(Timers timers, long state, long messages, long handshakes, long loans, double share) {
        this.open = new FairPool<>(timers::now, state - state / 16, share);
        this.lingering = new FairPool<>(timers::now, state / 16, share);
        long destinations = (long) (1 / share);
        this.overflow = new FairPool<>(timers, destinations * OverflowMemory.MOST_BYTES);
        this.sending = new FairPool<>(timers, (messages - overflow.capacity()) / 2);
        this.receiving = new FairPool<>(timers, (messages - overflow.capacity()) / 2);
        this.handshakes = new SharedBuffer(handshakes);
        this.loans = new SharedBuffer(loans);
    }

    /** Enough for two destinations. The rest of that share is for the windows of byte streams. */
    public static long loanBytes(MemoryPlan plan) {
        return plan.bytes(MemoryPlan.Use.TRANSFERS) / 5 * 3;
    }
}
