package org.hollowmere.core.tunnel.relay;

/** The last few links that brought a gateway a datagram which it passed on, each with the last one's reference. */
final class LatestSenders {
    /** A tunnel that has more senders at once gets another datagram from each soon, and NACKs that. */
    private static final int CAPACITY = 4;

    /** A stall is reported about five round trips of one link after the datagram, and the sender's timeout follows soon. */
    private static final long REMEMBER_MILLIS = 1_500;

    @FunctionalInterface
    interface Visitor {
        void visit(long linkId, long reference);
    }

    private final long[] linkIds = new long[CAPACITY];
    private final long[] references = new long[CAPACITY];
    private final long[] times = new long[CAPACITY];
    private int count;

    void add(long linkId, long reference, long now) {
        int slot = 0;
        while (slot < count && linkIds[slot] != linkId) slot++;
        if (slot == CAPACITY) slot = oldest();
        else if (slot == count) count++;
        linkIds[slot] = linkId;
        references[slot] = reference;
        times[slot] = now;
    }

    /** Visits those that are recent, and forgets all. */
    void take(long now, Visitor visitor) {
        for (int slot = 0; slot < count; slot++) {
            if (now - times[slot] < REMEMBER_MILLIS) visitor.visit(linkIds[slot], references[slot]);
        }
        count = 0;
    }

    private int oldest() {
        int oldest = 0;
        for (int slot = 1; slot < count; slot++) if (times[slot] < times[oldest]) oldest = slot;
        return oldest;
    }
}
