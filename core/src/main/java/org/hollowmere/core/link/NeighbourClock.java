package org.hollowmere.core.link;

/**
 * Notices when a neighbour's clock gains on ours. A delay only makes it seem to lose, so a gain means that ours has stood
 * still. The probes that a neighbour sent during a pause wait in our socket, and show it as soon as they are read.
 */
final class NeighbourClock {
    private static final int MAX_GAIN_MILLIS = 1_000;

    /** Probes are sent 160 ms apart, so each gains little on the one before. They are compared with older packets. */
    private static final long PERIOD_MILLIS = 1_000;

    /** The lead is let fall by 200 ppm, for clocks that drift apart. */
    private static final long MILLIS_PER_DRIFT = 5_000;

    private long periodBegan = Long.MIN_VALUE;
    /** Its greatest lead before this period, and with this period. Clocks have 16 bits, and wrap. */
    private short leadBefore;

    private short lead;

    /** Takes the clock in a packet minus ours, and returns whether it has gained. */
    boolean hasGained(int offset, long now) {
        if (periodBegan == Long.MIN_VALUE) restart(offset, now);
        if (now - periodBegan >= PERIOD_MILLIS) {
            restart(lead - (int) (now / MILLIS_PER_DRIFT - periodBegan / MILLIS_PER_DRIFT), now);
        }
        if ((short) (offset - lead) > 0) lead = (short) offset;
        if ((short) (lead - leadBefore) <= MAX_GAIN_MILLIS) return false;
        restart(offset, now);
        return true;
    }

    private void restart(int from, long now) {
        leadBefore = (short) from;
        lead = leadBefore;
        periodBegan = now;
    }
}
