package org.hollowmere.core.flow;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the item whose weight times idle time is greatest, to within a factor of two, without visiting the others. There is a
 * least-recently-used queue for each power of two of weight, and only their heads are compared: Aggarwal, Wolf and Yu's
 * pyramidal selection scheme.
 */
public final class WeightedLru<T> {
    private final LongSupplier clock;
    private final List<SequencedSet<Entry>> queues = new ArrayList<>(0);

    /** It is not in the order until it is touched. */
    public final class Entry {
        private final T item;
        private @Nullable SequencedSet<Entry> queue;
        private long touchedAt;

        private Entry(T item) {
            this.item = item;
        }

        /** Its idle time starts again. It keeps this weight until it is next touched. */
        public void touch(long weight) {
            assert weight > 0;
            int level = Long.SIZE - 1 - Long.numberOfLeadingZeros(weight);
            while (queues.size() <= level) queues.add(new LinkedHashSet<>(0));
            if (queue != queues.get(level)) remove();
            queue = queues.get(level);
            queue.addLast(this);
            touchedAt = clock.getAsLong();
        }

        public void remove() {
            if (queue != null) queue.remove(this);
            queue = null;
        }
    }

    public WeightedLru(LongSupplier clock) {
        this.clock = clock;
    }

    public Entry entry(T item) {
        return new Entry(item);
    }

    /** Null if there is none. */
    public @Nullable T first() {
        T first = null;
        double highest = 0;
        for (int level = 0; level < queues.size(); level++) {
            if (queues.get(level).isEmpty()) continue;
            Entry head = queues.get(level).getFirst();
            double rank = Math.scalb(clock.getAsLong() - head.touchedAt + 1.0, level);
            if (rank <= highest) continue;
            highest = rank;
            first = head.item;
        }
        return first;
    }
}
