package org.hollowmere.core.tunnel.path;

import java.util.SortedSet;
import java.util.TreeSet;

/** The positions of all relays that a router has known. A relay that is cut off soon leaves the lists, but not this. */
final class KnownPositions {
    /** Beyond this no more are added. Far fewer already give the usual bounds. */
    private static final int MAX_REMEMBERED = 1_024;

    private final SortedSet<Long> positions = new TreeSet<>();

    KnownPositions(long[] atStart) {
        add(atStart);
    }

    void add(long[] more) {
        for (int i = 0; i < more.length && positions.size() < MAX_REMEMBERED; i++) positions.add(more[i]);
    }

    long[] sorted() {
        return positions.stream().mapToLong(Long::longValue).toArray();
    }
}
