package org.hollowmere.core.flow;

import java.util.HashMap;
import java.util.Map;

/**
 * Accounts for memory that many holders share, with Choudhury and Hahne's dynamic thresholds: a holder may take more
 * only while it holds less than is still free. One holder alone gets half, and each of n greedy ones a part in n + 1, so
 * a newcomer always finds room.
 */
public final class SharedBuffer<K> {
    private final long capacity;
    private final Map<K, Holding> holdings = new HashMap<>(0);
    private long used;

    private static final class Holding {
        long bytes;
    }

    public SharedBuffer(long capacity) {
        this.capacity = capacity;
    }

    /** How much more this holder may take. */
    public long room(K holder) {
        return Math.max(0, (capacity - used - held(holder)) / 2);
    }

    /** Records that the holder has taken so much more, whether or not it had room, or has given it back if negative. */
    public void add(K holder, long bytes) {
        if (bytes == 0) return;
        Holding holding = holdings.computeIfAbsent(holder, _ -> new Holding());
        holding.bytes += bytes;
        used += bytes;
        assert holding.bytes >= 0;
        if (holding.bytes == 0) holdings.remove(holder);
    }

    public long held(K holder) {
        Holding holding = holdings.get(holder);
        return holding == null ? 0 : holding.bytes;
    }

    public long used() {
        return used;
    }

    public long capacity() {
        return capacity;
    }
}
