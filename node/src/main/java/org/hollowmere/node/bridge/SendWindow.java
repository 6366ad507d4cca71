package org.hollowmere.node.bridge;

import org.hollowmere.core.time.Timers;

/**
 * How much a client may have on its way to the bridge: what TCP has lately delivered in the shortest round trip, and
 * a little more, as in BBR. That keeps TCP busy, and leaves the queue in the router, which knows what is urgent.
 */
final class SendWindow {
    /** The queue that is allowed, in sockets, proxies and the modem. It also lets the rate grow. */
    private static final int QUEUE_MILLIS = 100;

    private static final int MIN_BYTES = 12_000;
    private static final int MAX_BYTES = 1 << 20;
    private static final int INITIAL_KBIT = 2_000;
    private static final int MIN_KBIT = 200;

    /** For so long, and for two round trips, deliveries are added up, since TCP makes them in bursts after a loss. */
    private static final int MIN_SAMPLE_MILLIS = 200;

    /** The shortest round trip is that of the last one or two such periods. */
    private static final int BASE_PERIOD_MILLIS = 30_000;

    private final Timers timers;
    private double kbit = INITIAL_KBIT;
    private long sampleStartedAt;
    private long sampleBytes;
    private boolean wasFull;
    private boolean ranLow;
    private long periodEndsAt = Long.MIN_VALUE;
    private long least;
    private long leastBefore;

    SendWindow(Timers timers) {
        this.timers = timers;
        sampleStartedAt = timers.now();
    }

    int kbit() {
        return (int) kbit;
    }

    int bytes() {
        // On a long path, the rate must still be able to grow by half in each sample.
        long millis = baseMillis() + Math.max(QUEUE_MILLIS, baseMillis() / 2);
        return (int) Math.clamp(kbit * millis / 8, MIN_BYTES, MAX_BYTES);
    }

    void onSending(int bytesInFlight, int bytes) {
        if (bytesInFlight == 0 && timers.now() - sampleStartedAt > 2 * sampleMillis()) startSample();
        wasFull |= bytesInFlight + bytes >= bytes();
    }

    void onAcked(int bytes, long roundTripMillis, int bytesInFlight) {
        ranLow |= bytesInFlight < bytes() / 4;
        long now = timers.now();
        if (now >= periodEndsAt) {
            leastBefore = periodEndsAt == Long.MIN_VALUE ? roundTripMillis : least;
            least = roundTripMillis;
            periodEndsAt = now + BASE_PERIOD_MILLIS;
        }
        least = Math.min(least, roundTripMillis);
        sampleBytes += bytes;
        if (now - sampleStartedAt < sampleMillis()) return;
        double measured = 8.0 * sampleBytes / (now - sampleStartedAt);
        // A window that was not kept filled says nothing against a higher rate.
        if (measured > kbit) kbit = measured;
        else if (wasFull && !ranLow) kbit = Math.max(MIN_KBIT, (kbit + measured) / 2);
        startSample();
    }

    private long baseMillis() {
        return Math.min(least, leastBefore);
    }

    private long sampleMillis() {
        return Math.max(MIN_SAMPLE_MILLIS, 2 * baseMillis());
    }

    private void startSample() {
        sampleStartedAt = timers.now();
        sampleBytes = 0;
        wasFull = false;
        ranLow = false;
    }
}
