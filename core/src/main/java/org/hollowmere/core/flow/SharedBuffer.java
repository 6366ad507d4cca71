package org.hollowmere.core.flow;

/**
 * Accounts for memory that many holders share and that cannot be taken back, with Choudhury and Hahne's dynamic
 * thresholds: a holder may take more only while it holds less than is still free. One holder alone gets half, and each
 * of n greedy ones a part in n + 1, so a newcomer always finds room.
 */
public final class SharedBuffer {
    private final long capacity;
    private long used;

    /** One holder's part. It needs no closing. */
    public final class Account {
        private long held;

        private Account() {}

        /** How much more it may take. */
        public long room() {
            return Math.max(0, (capacity - used - held) / 2);
        }

        /** Records that it has taken so much more, whether or not it had room, or has given it back if negative. */
        public void add(long bytes) {
            held += bytes;
            used += bytes;
            assert held >= 0;
        }

        /** Whether over half of the whole is free. */
        public boolean isAmple() {
            return 2 * used < capacity;
        }

        public long held() {
            return held;
        }
    }

    public SharedBuffer(long capacity) {
        this.capacity = capacity;
    }

    public Account open() {
        return new Account();
    }

    public long used() {
        return used;
    }

    public long capacity() {
        return capacity;
    }
}
