package org.hollowmere.core.flow;

import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.hollowmere.core.time.Timers;
import org.jspecify.annotations.Nullable;

/**
 * Decides which flow sends next, by deficit round robin with priority for newly active flows, as in FQ-CoDel (RFC
 * 8290). A sparse flow therefore does not wait behind a bulk flow. The flows hold their own packets, and scheduling
 * allocates nothing.
 */
public final class FairQueue<T> {
    /** One flow's scheduling state in one queue. */
    public static final class Flow<T> {
        private final T owner;
        private int deficit;
        private boolean active;
        private boolean listed;
        private long waitingSince;
        private long listedAt;

        public Flow(T owner) {
            this.owner = owner;
        }

        public T owner() {
            return owner;
        }
    }

    private final Timers timers;
    private final int quantum;
    private final long headStartMillis;
    private final Consumer<T> onRemoved;
    private final ArrayDeque<Flow<T>> newFlows = new ArrayDeque<>(2);
    private final ArrayDeque<Flow<T>> oldFlows = new ArrayDeque<>(2);

    /** {@code quantum} is the bytes that a flow may send in one turn. */
    public FairQueue(Timers timers, int quantum) {
        this(timers, quantum, _ -> {});
    }

    /** {@code onRemoved} is called for each idle flow that leaves the queue, so that its owner can be discarded. */
    public FairQueue(Timers timers, int quantum, Consumer<T> onRemoved) {
        this(timers, quantum, Long.MAX_VALUE, onRemoved);
    }

    private FairQueue(Timers timers, int quantum, long headStartMillis, Consumer<T> onRemoved) {
        this.timers = timers;
        this.quantum = quantum;
        this.headStartMillis = headStartMillis;
        this.onRemoved = onRemoved;
    }

    /**
     * For where new flows alone can take all of the capacity, and would starve the others. A new flow then passes only those
     * that have waited for at most {@code headStartMillis} longer than it has.
     */
    public static <T> FairQueue<T> withAging(Timers timers, int quantum, long headStartMillis) {
        return new FairQueue<>(timers, quantum, headStartMillis, _ -> {});
    }

    /**
     * Sets whether the flow has data to send. An idle flow stays listed for one round, so that it cannot regain a new
     * flow's priority after every packet.
     */
    public void setActive(Flow<T> flow, boolean active) {
        if (active && !flow.active) flow.waitingSince = timers.now();
        flow.active = active;
        if (!active || flow.listed) return;
        flow.listed = true;
        flow.deficit = quantum;
        flow.listedAt = timers.now();
        newFlows.add(flow);
    }

    /** The active flow whose turn it is. */
    public @Nullable Flow<T> next() {
        while (!newFlows.isEmpty() || !oldFlows.isEmpty()) {
            boolean isNew = !newFlows.isEmpty()
                    && (oldFlows.isEmpty()
                            || newFlows.element().listedAt - oldFlows.element().listedAt <= headStartMillis);
            ArrayDeque<Flow<T>> list = isNew ? newFlows : oldFlows;
            Flow<T> flow = list.element();
            assert flow.listed;
            if (flow.active && flow.deficit > 0) return flow;
            list.remove();
            if (flow.deficit <= 0) flow.deficit += quantum;
            flow.listed = flow.active || (isNew && !oldFlows.isEmpty());
            flow.listedAt = timers.now();
            if (flow.listed) oldFlows.add(flow);
            else onRemoved.accept(flow.owner);
        }
        return null;
    }

    public void onSent(Flow<T> flow, int bytes) {
        flow.deficit -= bytes;
        flow.waitingSince = timers.now();
    }

    /** Estimates the length of a round as the time for which the next flows have been waiting. */
    public long roundMillis() {
        return Math.max(waitOfFirst(newFlows), waitOfFirst(oldFlows));
    }

    /** Forgets every flow. None of them may be used again. */
    public void clear() {
        newFlows.clear();
        oldFlows.clear();
    }

    private long waitOfFirst(ArrayDeque<Flow<T>> list) {
        for (Flow<T> flow : list) if (flow.active) return timers.now() - flow.waitingSince;
        return 0;
    }
}
