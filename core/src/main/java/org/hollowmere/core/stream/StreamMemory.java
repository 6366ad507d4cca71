package org.hollowmere.core.stream;

import org.hollowmere.core.env.MemoryPlan;
import org.hollowmere.core.flow.FairPool;
import org.hollowmere.core.flow.SharedBuffer;
import org.hollowmere.core.time.Timers;

/**
 * The memory for all streams of one router, in a pool for each use. A destination has limits of its own, of under half
 * of a pool. So whoever exhausts one destination neither harms another, nor learns that the two share a router. Whoever
 * exhausts two can recognise a third.
 */
public final class StreamMemory {
    final FairPool<StreamConnection> open;
    final FairPool<StreamConnection> lingering;
    final FairPool<StreamConnection> sending;
    final FairPool<ReceiveBuffer> receiving;
    final SharedBuffer handshakes;

    public StreamMemory(Timers timers, MemoryPlan plan) {
        long state = plan.bytes(MemoryPlan.Use.STREAMS);
        long messages = plan.bytes(MemoryPlan.Use.MESSAGES);
        this.open = new FairPool<>(timers, state - state / 16);
        this.lingering = new FairPool<>(timers, state / 16);
        this.sending = new FairPool<>(timers, messages / 2);
        this.receiving = new FairPool<>(timers, messages / 2);
        this.handshakes = new SharedBuffer(plan.bytes(MemoryPlan.Use.HANDSHAKES));
    }
}
