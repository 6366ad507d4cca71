package org.hollowmere.core.stream.schedule;

import java.util.TreeMap;

/**
 * The transfers that all of a router's destinations have accepted, and that wait for their own tunnels. Those share one line. If each
 * destination promised all of it, the line would serve them in turn, and all would be late together.
 */
public final class LineAccount {
    final Turn turn = new Turn();
    private final TreeMap<Long, Integer> deadlines = new TreeMap<>();
    private long competing;

    void count(Backlog.Part part, int sign) {
        if (part.competing() == 0) return;
        competing += (long) sign * part.competing();
        deadlines.merge(part.deadline(), sign, Backlog::sumUnlessZero);
        assert competing >= 0;
    }

    /** As {@link Backlog#competing}. */
    long competing() {
        return competing;
    }

    long firstDeadline(long other) {
        return deadlines.isEmpty() ? other : Math.min(other, deadlines.firstKey());
    }
}
