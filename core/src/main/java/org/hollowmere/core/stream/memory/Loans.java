package org.hollowmere.core.stream.memory;

import org.hollowmere.core.flow.SharedBuffer;

/**
 * The memory that one destination lends to its fast streams, so that their windows can hold what a long and wide path
 * does. A message on loan takes none of the {@link MemoryBudget}. Every stream works without, so whoever exhausts this
 * costs others only speed, and nothing is ever taken back.
 */
public final class Loans {
    /** A receiver offers a loan in whole units. */
    public static final int UNIT = 1 << 20;

    /** With a stream's own window, that is nearly two seconds of a line of 100 Mbit/s. */
    public static final int MOST_BYTES = 13 * UNIT;

    private final SharedBuffer pool;
    private final SharedBuffer.Account account;

    Loans(SharedBuffer pool) {
        this.pool = pool;
        this.account = pool.open();
    }

    /** The {@link #room} while nothing is lent. */
    public int limit() {
        return (int) Math.min(MOST_BYTES, pool.capacity());
    }

    public int room() {
        return (int) Math.min(MOST_BYTES - account.held(), pool.capacity() - pool.used());
    }

    /** Negative to give back. */
    public void add(int bytes) {
        account.add(bytes);
        assert room() >= 0;
    }
}
