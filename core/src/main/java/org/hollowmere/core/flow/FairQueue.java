package org.hollowmere.core.flow;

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
        private @Nullable Flow<T> behind;

        public Flow(T owner) {
            this.owner = owner;
        }

        int prefetch() { return deficit; }
        public T owner() {
            return owner;
        }
    }

    private final Timers timers;
    private final int quantum;
    private final long headStartMillis;
    private final @Nullable Consumer<T> onRemoved;

    // The two lists are linked through their flows, so an empty queue is one small object.
    private @Nullable Flow<T> firstNew;
    private @Nullable Flow<T> lastNew;
    private @Nullable Flow<T> firstOld;
    private @Nullable Flow<T> lastOld;

    /** {@code quantum} is the bytes that a flow may send in one turn. */
    public FairQueue(Timers timers, int quantum) {
        this(timers, quantum, Long.MAX_VALUE, null);
    }

    /** {@code onRemoved} is called for each idle flow that leaves the queue, so that its owner can be discarded. */
    public FairQueue(Timers timers, int quantum, Consumer<T> onRemoved) {
        this(timers, quantum, Long.MAX_VALUE, onRemoved);
    }

    private FairQueue(Timers timers, int quantum, long headStartMillis, @Nullable Consumer<T> onRemoved) {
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
        return new FairQueue<>(timers, quantum, headStartMillis, null);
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
        if (lastNew == null) firstNew = flow;
        else lastNew.behind = flow;
        lastNew = flow;
    }

    /** Whether no flow is listed, not even an idle one. */
    public boolean isEmpty() {
        return firstNew == null && firstOld == null;
    }

    /** The active flow whose turn it is. */
    public @Nullable Flow<T> next() {
        while (true) {
            boolean isNew =
                    firstNew != null && (firstOld == null || firstNew.listedAt - firstOld.listedAt <= headStartMillis);
            Flow<T> flow = isNew ? firstNew : firstOld;
            if (flow == null) return null;
            assert flow.listed;
            if (flow.active && flow.deficit > 0) return flow;
            if (isNew) firstNew = flow.behind;
            else firstOld = flow.behind;
            if (firstNew == null) lastNew = null;
            if (firstOld == null) lastOld = null;
            flow.behind = null;
            if (flow.deficit <= 0) flow.deficit += quantum;
            flow.listed = flow.active || (isNew && firstOld != null);
            flow.listedAt = timers.now();
            if (flow.listed) addOld(flow);
            else if (onRemoved != null) onRemoved.accept(flow.owner);
        }
    }

    public void onSent(Flow<T> flow, int bytes) {
        flow.deficit -= bytes;
        flow.waitingSince = timers.now();
    }

    /** Estimates the length of a round as the time for which the next flows have been waiting. */
    public long roundMillis() {
        return Math.max(waitOfFirst(firstNew), waitOfFirst(firstOld));
    }

    /** Forgets every flow. None of them may be used again. */
    public void clear() {
        firstNew = null;
        lastNew = null;
        firstOld = null;
        lastOld = null;
    }

    private void addOld(Flow<T> flow) {
        if (lastOld == null) firstOld = flow;
        else lastOld.behind = flow;
        lastOld = flow;
    }

    private long waitOfFirst(@Nullable Flow<T> first) {
        for (Flow<T> flow = first; flow != null; flow = flow.behind)
            if (flow.active) return timers.now() - flow.waitingSince;
        return 0;
    }
}
