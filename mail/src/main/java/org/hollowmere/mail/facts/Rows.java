package org.hollowmere.mail.facts;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * A sorted set of rows of numbers, each with a stamp. All that a mailbox knows in one run is kept so, which lets a router keep it
 * on a disk: a mailbox may have millions of keys.
 */
public interface Rows extends AutoCloseable {
    record Row(long[] fields, long stamp) {}

    /** Its methods declare no exception, so this carries one out of the code that uses them. */
    final class Failed extends RuntimeException {
        private static final long serialVersionUID = 1;

        public final StorageFailure failure;

        public Failed(StorageFailure failure) {
            this.failure = failure;
        }
    }

    /** False, and the old stamp stays, if it has that row. */
    boolean add(long[] fields, long stamp);

    void remove(long[] fields);

    /** The first rows from {@code from} on, and below {@code to}. A row comes after its prefixes. */
    List<Row> between(long[] from, long[] to, int limit);

    default boolean hasFailed() {
        return false;
    }

    @Override
    default void close() {}

    final class InMemory implements Rows {
        private final NavigableMap<long[], Long> rows = new TreeMap<>(Arrays::compare);

        @Override
        public boolean add(long[] fields, long stamp) {
            return rows.putIfAbsent(fields, stamp) == null;
        }

        @Override
        public void remove(long[] fields) {
            rows.remove(fields);
        }

        @Override
        public List<Row> between(long[] from, long[] to, int limit) {
            var found = new ArrayList<Row>();
            for (var row : rows.subMap(from, to).entrySet()) {
                if (found.size() == limit) break;
                found.add(new Row(row.getKey(), row.getValue()));
            }
            return found;
        }

        public int size() {
            return rows.size();
        }
    }
}
