package org.hollowmere.core.tunnel.client;

import org.hollowmere.core.time.Timers;
import org.hollowmere.core.tunnel.cell.CellFormat;
import org.hollowmere.core.tunnel.cell.RateClass;

/**
 * Paces the stream data of an outbound tunnel that has a long queue at one of its hops. The tunnel pauses while the
 * queue drains. Then, as in TCP after a timeout (RFC 5681), its rate doubles from a minimum until it is no limit.
 *
 * <p>Credit bounds a hop's queue in cells, and at a relay that gives each tunnel only a few cells a second that is many
 * seconds. Lookups and publications cannot overtake data there. Pacing keeps the data in its streams, where they can.
 */
final class SlowStart {
    /**
     * The longest that a tunnel waits for what it has sent. ENDs do not wait for room, so a crowd of streams that end
     * together would otherwise stop it for minutes.
     */
    static final long MAX_DELAY_MILLIS = 8_000;

    private static final long MAX_PAUSE_MILLIS = 2_000;
    private static final int FIRST_RATE_IN_RESERVATIONS = 3;
    private static final long DOUBLING_MILLIS = 1_000;
    private static final int DOUBLINGS = 8;

    private final Timers timers;
    private final double firstBytesPerMilli;
    private long endsAt = Long.MIN_VALUE;
    private long nextAt;
    private boolean sentSincePause = true;

    SlowStart(Timers timers, RateClass rateClass) {
        this.timers = timers;
        firstBytesPerMilli = FIRST_RATE_IN_RESERVATIONS * rateClass.cellsPerSecond * CellFormat.MAX_DATAGRAM / 1000;
        nextAt = timers.now();
    }

    /** Something is sent between any two pauses, so that a hop's false reports cannot stop the tunnel. */
    void restart(long queueMillis) {
        if (sentSincePause) nextAt = Math.max(nextAt, timers.now() + Math.min(queueMillis, MAX_PAUSE_MILLIS));
        sentSincePause = false;
        endsAt = Math.max(nextAt, timers.now()) + DOUBLINGS * DOUBLING_MILLIS;
    }

    void onSent(int bytes) {
        sentSincePause = true;
        long now = timers.now();
        if (now >= endsAt) return;
        double doublings = Math.max(0, DOUBLINGS - (endsAt - now) / (double) DOUBLING_MILLIS);
        nextAt = Math.max(nextAt, now) + (long) (bytes / (firstBytesPerMilli * StrictMath.pow(2, doublings)));
        nextAt = Math.min(nextAt, now + MAX_DELAY_MILLIS);
    }

    /** How long more data must wait. */
    long delayMillis() {
        return Math.max(0, nextAt - timers.now());
    }
}
