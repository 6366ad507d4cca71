package org.hollowmere.core.link;

import org.hollowmere.core.link.Link.Priority;

/** How many bytes a link may have in flight. It gathers what each round trip showed, for a controller to judge. */
abstract class CongestionWindow {
    static final int PACKET = 1200;

    /** A message of 32 KiB leaves in one flight. */
    static final int INITIAL = 40 * PACKET;

    private static final int MIN = 4 * PACKET;
    private static final int MAX = 4096 * PACKET;

    /** Above the random loss of two bad access lines together, so only a queue that overflows loses so much. */
    private static final double CONGESTION_LOSS = 0.25;

    /** Fewer packets say nothing about a rate of loss. */
    private static final int MIN_LOSS_SAMPLE = 16 * PACKET;

    private static final double BACKOFF = 0.7;

    int size = INITIAL;
    boolean slowStart = true;
    boolean wasFull;
    int acked;
    int minRtt = Integer.MAX_VALUE;
    int minQueue = Integer.MAX_VALUE;
    int jitter;
    long roundStartedAt;

    private long roundEndsAtPacket;
    private int lost;

    static CongestionWindow create() {
        return new QueueDelayWindow();
    }

    /** Spare traffic leaves a quarter free, so that a prompt frame need not wait for an ack. */
    int size(Priority priority) {
        return priority == Priority.PROMPT ? size : size - size / 4;
    }

    void onSent(int inFlight) {
        wasFull |= inFlight >= size(Priority.SPARE);
    }

    void onAcked(int cost) {
        acked += cost;
    }

    void onLost(int cost) {
        lost += cost;
    }

    /** A round ends when a packet that was sent after its start is acknowledged. */
    void onSample(long packet, long nextPacket, int rtt, OneWayDelay delay, long now) {
        minRtt = Math.min(minRtt, rtt);
        jitter = delay.jitterMillis();
        minQueue = Math.min(minQueue, Math.max(0, delay.excessMillis() - jitter));
        if (packet < roundEndsAtPacket) return;
        double next = nextSize(now);
        double loss = lost / (double) Math.max(acked + lost, Math.max(MIN_LOSS_SAMPLE, size / 2));
        if (next > size) next -= (next - size) * Math.min(1, loss / CONGESTION_LOSS);
        if (loss > CONGESTION_LOSS) {
            next = Math.min(next, BACKOFF * size);
            slowStart = false;
        }
        size = (int) Math.clamp(next, MIN, MAX);
        roundEndsAtPacket = nextPacket;
        roundStartedAt = now;
        wasFull = false;
        acked = 0;
        lost = 0;
        minRtt = Integer.MAX_VALUE;
        minQueue = Integer.MAX_VALUE;
    }

    abstract double nextSize(long now);
}
