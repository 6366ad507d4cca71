package org.hollowmere.node.bridge;

import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import org.hollowmere.core.flow.RttEstimator;
import org.hollowmere.core.time.Timers;

/**
 * How much a client may have on its way to the bridge: the highest rate at which TCP has lately delivered, times the
 * path's own round trip and a little more, as in BBR. That keeps TCP busy, and leaves the queue in the router, which
 * knows what is urgent.
 *
 * <p>The path's own round trip is that of records which travel alone, and not just the shortest. A radio or a busy
 * machine delays most records by far more than that. Each round would then deliver less than its window stood for, and
 * the window would shrink to nothing on an empty line.
 */
final class SendWindow {
    /** The queue that is allowed, in sockets, proxies and the modem. It also lets the rate grow. */
    private static final int QUEUE_MILLIS = 100;

    private static final int MIN_BYTES = 12_000;
    private static final int MAX_BYTES = 1 << 20;
    private static final int INITIAL_KBIT = 2_000;
    private static final int MIN_KBIT = 200;

    /** The shortest round, and the shortest time over which a rate is measured. */
    private static final int MIN_ROUND_MILLIS = 200;

    /** A rate is forgotten after so many rounds in which the window was kept filled. */
    private static final int ROUNDS = 6;

    /** Round trips count for one or two such periods. */
    private static final int BASE_PERIOD_MILLIS = 30_000;

    /** A record met no queue of ours if at most so much was delivered during its round trip. */
    private static final int ALONE_BYTES = 2_000;

    /** A connection is given up before a record takes longer. */
    private static final int HISTORY_MILLIS = 10_000;

    private final Timers timers;

    /** The bytes that had been delivered at each recent time. */
    private final TreeMap<Long, Long> deliveredBy = new TreeMap<>();

    private final int[] kbitByRound = new int[ROUNDS];
    private final RttEstimator alone = new RttEstimator(1 / 8f, 1 / 4f);
    private long aloneUntil = Long.MIN_VALUE;
    private long delivered;
    private int kbit = INITIAL_KBIT;
    private int round;
    private long roundEndsAt;
    private boolean wasFull;
    private boolean ranLow;
    private long periodEndsAt = Long.MIN_VALUE;
    private long least;
    private long leastBefore;

    SendWindow(Timers timers) {
        this.timers = timers;
        roundEndsAt = timers.now();
        kbitByRound[round] = INITIAL_KBIT;
    }

    int kbit() {
        return kbit;
    }

    int bytes() {
        // On a long path, the rate must still be able to grow by half in each round.
        long millis = baseMillis() + Math.max(QUEUE_MILLIS, baseMillis() / 2);
        return Math.clamp(kbit * millis / 8, MIN_BYTES, MAX_BYTES);
    }

    void onSending(int bytesInFlight, int bytes) {
        if (bytesInFlight == 0) noteDelivered();
        wasFull |= bytesInFlight + bytes >= bytes();
    }

    void onAcked(int bytes, long roundTripMillis, int bytesInFlight) {
        long now = timers.now();
        ranLow |= bytesInFlight < bytes() / 4;
        delivered += bytes;
        noteDelivered();
        onRoundTrip(roundTripMillis);

        // Over the record's whole journey, since TCP delivers in a burst after a loss.
        Map.Entry<Long, Long> before = deliveredBy.floorEntry(now - Math.max(roundTripMillis, MIN_ROUND_MILLIS));
        if (before != null) {
            int measured = (int) (8 * (delivered - before.getValue()) / (now - before.getKey()));
            kbitByRound[round] = Math.max(kbitByRound[round], measured);
            kbit = Math.max(kbit, measured);
        }
        if (now >= roundEndsAt) endRound();
    }

    private void noteDelivered() {
        deliveredBy.put(timers.now(), delivered);
        deliveredBy.headMap(timers.now() - HISTORY_MILLIS).clear();
    }

    private void onRoundTrip(long millis) {
        long now = timers.now();
        if (now >= periodEndsAt) {
            leastBefore = periodEndsAt == Long.MIN_VALUE ? millis : least;
            least = millis;
            periodEndsAt = now + BASE_PERIOD_MILLIS;
        }
        least = Math.min(least, millis);
        Map.Entry<Long, Long> whenSent = deliveredBy.floorEntry(now - millis);
        if (whenSent == null || delivered - whenSent.getValue() > ALONE_BYTES) return;
        alone.add((float) millis);
        aloneUntil = now + BASE_PERIOD_MILLIS;
    }

    /** A window that was not kept filled says nothing against a higher rate. */
    private void endRound() {
        if (wasFull && !ranLow) {
            round = (round + 1) % ROUNDS;
            kbitByRound[round] = 0;
            kbit = Arrays.stream(kbitByRound).reduce(MIN_KBIT, Math::max);
        }
        roundEndsAt = timers.now() + Math.max(MIN_ROUND_MILLIS, 2 * baseMillis());
        wasFull = false;
        ranLow = false;
    }

    private long baseMillis() {
        long shortest = Math.min(least, leastBefore);
        return timers.now() < aloneUntil ? Math.max(shortest, (long) alone.mean()) : shortest;
    }
}
