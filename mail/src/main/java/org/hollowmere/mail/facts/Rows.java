package org.hollowmere.mail.facts;

import java.util.List;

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

    /** Whether all that is left of its room should go to acks. */
    default boolean isShortOfRoom() {
        return false;
    }

    @Override
    default void close() {}
}
