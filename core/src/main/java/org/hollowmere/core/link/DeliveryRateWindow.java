package org.hollowmere.core.link;

/** Twice the product of the highest recent delivery rate and the least round trip, as in BBR. It ignores queueing delay. */
final class DeliveryRateWindow extends CongestionWindow {
    private static final int ROUNDS = 8;
    private static final long MIN_RTT_MILLIS = 10_000;

    private final float[] rates = new float[ROUNDS];
    private int round;
    private int baseRtt = Integer.MAX_VALUE;
    private long baseRttAt;
    private int drainRounds;

    @Override
    double nextSize(long now) {
        if (minRtt <= baseRtt || drainRounds == 1) {
            baseRtt = minRtt;
            baseRttAt = now;
        }
        if (drainRounds > 0) drainRounds--;
        else if (!wasFull || roundStartedAt == 0) return size;
        else if (now - baseRttAt > MIN_RTT_MILLIS) drainRounds = 2;
        else rates[round++ % ROUNDS] = acked / (float) Math.max(now - roundStartedAt, baseRtt + 1);
        float rate = 0;
        for (float recent : rates) rate = Math.max(rate, recent);
        double product = rate * (baseRtt + jitter + AckTracker.MAX_ACK_DELAY_MILLIS);
        if (drainRounds > 0) return product / 2;
        return Math.max(2 * product, round < 3 ? size : 10 * PACKET);
    }
}
