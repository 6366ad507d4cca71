package org.hollowmere.core.flow;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the item whose weight times idle time is greatest, to within a factor of two, without visiting the others. There is a
 * least-recently-used queue for each power of two of weight, and only their heads are compared: Aggarwal, Wolf and Yu's
 * pyramidal selection scheme.
 */
public final class WeightedLru<T> {
    private final LongSupplier clock;

    /** Each queue is a ring through an entry with no item, so that a touch needs no search and allocates nothing. */
    private final List<Entry> queues = new ArrayList<>(0);

    /** It is not in the order until it is touched. */
    public final class Entry {
        private final @Nullable T item;
        private Entry older = this;
        private Entry newer = this;
        private long touchedAt;

        private Entry(@Nullable T item) {
            this.item = item;
        }

        /** Its idle time starts again. It keeps this weight until it is next touched. */
        public void touch(long weight) {
            assert weight > 0;
            int level = Long.SIZE - 1 - Long.numberOfLeadingZeros(weight);
            while (queues.size() <= level) queues.add(new Entry(null));
            remove();
            newer = queues.get(level);
            older = newer.older;
            older.newer = this;
            newer.older = this;
            touchedAt = clock.getAsLong();
        }

        public void remove() {
            older.newer = newer;
            newer.older = older;
            older = this;
            newer = this;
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
            Entry head = queues.get(level).newer;
            if (head.item == null) continue;
            double rank = Math.scalb(clock.getAsLong() - head.touchedAt + 1.0, level);
            if (rank <= highest) continue;
            highest = rank;
            first = head.item;
        }
        return first;
    }
}
