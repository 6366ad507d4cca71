package org.hollowmere.core.link;

import org.hollowmere.core.link.Link.Priority;

/**
 * How many bytes a link may have in flight. It is steered once a round trip, by queueing delay first: halving at every
 * loss would hold a long path with 1% of random loss to some 40 packets a second.
 */
final class CongestionWindow {
    private static final int PACKET = 1200;
    private static final int INITIAL = 40 * PACKET;
    private static final int LEAST = 10 * PACKET;
    private static final int MOST = 4096 * PACKET;

    private static final int CALM_DELAY_MILLIS = 20;
    private static final int HIGH_DELAY_MILLIS = 50;
    private static final int CALM_LOSS_PERCENT = 6;
    private static final int HIGH_LOSS_PERCENT = 25;

    /** The path's own delay is the least seen in this period and the one before. */
    private static final long BASE_PERIOD_MILLIS = 10_000;

    private static final int NONE = Integer.MAX_VALUE;

    private int size = INITIAL;
    private boolean starting = true;
    private boolean calm = true;

    private long roundEndsAtPacket;
    private int roundRtt = NONE;
    private int roundAcked;
    private int roundLost;

    private long basePeriodEnd = Long.MIN_VALUE;
    private int baseRtt = NONE;
    private int earlierBaseRtt = NONE;

    /** Spare traffic leaves a quarter free, so that a prompt frame need not wait for an ack. */
    int size(Priority priority) {
        return priority == Priority.PROMPT ? size : size - size / 4;
    }

    void onRtt(int millis, long now) {
        if (now >= basePeriodEnd) {
            earlierBaseRtt = baseRtt;
            baseRtt = NONE;
            basePeriodEnd = now + BASE_PERIOD_MILLIS;
        }
        baseRtt = Math.min(baseRtt, millis);
        roundRtt = Math.min(roundRtt, millis);
    }

    void onLost(int cost) {
        roundLost += cost;
    }

    /** Grows only while the window is what holds the link back: twofold a round at first, later by a quarter. */
    void onAcked(int cost, int inFlightBefore) {
        roundAcked += cost;
        if (calm && inFlightBefore >= size / 2) size = Math.min(MOST, size + (starting ? cost : cost / 4));
    }

    /** A round ends when a packet that was sent after its start is acknowledged. */
    void onNewestAcked(long packet, long nextPacket) {
        if (packet < roundEndsAtPacket || roundRtt == NONE) return;
        int delay = roundRtt - Math.min(roundRtt, Math.min(baseRtt, earlierBaseRtt));
        long loss = 100L * roundLost / Math.max(roundAcked + roundLost, size / 2);
        // A trickle is not what fills a queue, and should not pay for it with the window for its next burst.
        boolean busy = roundAcked + roundLost >= size / 4;
        calm = delay <= CALM_DELAY_MILLIS && loss <= CALM_LOSS_PERCENT;
        if (busy && (delay > HIGH_DELAY_MILLIS || loss > HIGH_LOSS_PERCENT)) {
            size = Math.max(LEAST, size / 10 * 7);
            starting = false;
        }
        roundEndsAtPacket = nextPacket;
        roundRtt = NONE;
        roundAcked = 0;
        roundLost = 0;
    }
}
