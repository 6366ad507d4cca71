package org.hollowmere.daemon.api;

import com.carrotsearch.hppc.LongArrayDeque;
import com.carrotsearch.hppc.LongHashSet;
import java.nio.charset.StandardCharsets;
import java.util.UUID;

/**
 * The labels of a connection's latest ended streams. Each is kept as a 64-bit digest, so that a long label takes no more
 * memory than a short one. An application that makes two collide only has its own stream refused.
 */
final class EndedLabels {
    private final int capacity;
    private final LongHashSet digests = new LongHashSet();
    private final LongArrayDeque oldestFirst = new LongArrayDeque();

    EndedLabels(int capacity) {
        this.capacity = capacity;
    }

    void add(String label) {
        long digest = digest(label);
        if (!digests.add(digest)) return;
        if (oldestFirst.size() == capacity) digests.remove(oldestFirst.removeFirst());
        oldestFirst.addLast(digest);
    }

    boolean contains(String label) {
        return digests.contains(digest(label));
    }

    private static long digest(String label) {
        UUID hashed = UUID.nameUUIDFromBytes(label.getBytes(StandardCharsets.UTF_8));
        return hashed.getMostSignificantBits() ^ hashed.getLeastSignificantBits();
    }
}
