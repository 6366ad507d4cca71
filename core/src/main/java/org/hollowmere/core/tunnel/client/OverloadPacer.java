package org.hollowmere.core.tunnel.client;

import org.hollowmere.core.time.Timers;
import org.hollowmere.core.tunnel.cell.CellFormat;
import org.hollowmere.core.tunnel.cell.RateClass;

/**
 * Paces the stream data of one outbound tunnel while its destination is {@linkplain CongestionState#isOverloaded
 * overloaded}. A queue in the tunnel brings the rate down to the reservation. Once there has been none for a while, the
 * rate grows with what is sent, as in TCP's slow start. So a sound tunnel is soon free, whatever the others report.
 */
final class OverloadPacer {
    private static final long QUEUE_MILLIS = 300;

    /** Reports come seconds after the cells that caused them. */
    private static final long HOLD_MILLIS = 4_000;

    private static final double GROWTH_MILLIS = 3_000;
    private static final int MAX_DOUBLINGS = 8;

    private final Timers timers;
    private final double reservedBytesPerMilli;
    private double bytesPerMilli;
    private long heldUntil;
    private long nextAt;

    OverloadPacer(Timers timers, RateClass rateClass) {
        this.timers = timers;
        reservedBytesPerMilli = rateClass.cellsPerSecond * CellFormat.MAX_DATAGRAM / 1000;
        nextAt = timers.now();
        restart();
    }

    void onQueue(long queueMillis) {
        if (queueMillis >= QUEUE_MILLIS) restart();
    }

    /** The rate does not grow with time alone, or an idle tunnel would take a whole backlog at once. */
    void onSent(int bytes) {
        nextAt = Math.max(nextAt, timers.now()) + (long) (bytes / bytesPerMilli);
        nextAt = Math.min(nextAt, timers.now() + SlowStart.MAX_DELAY_MILLIS);
        if (timers.now() > heldUntil) bytesPerMilli += bytes / GROWTH_MILLIS;
    }

    /** How long more data must wait. */
    long delayMillis() {
        return Math.max(0, nextAt - timers.now());
    }

    /** See {@link Tunnel.Outbound#headroom}. */
    double headroom() {
        return StrictMath.pow(2, Math.clamp((timers.now() - heldUntil) / GROWTH_MILLIS, 0, MAX_DOUBLINGS));
    }

    private void restart() {
        bytesPerMilli = reservedBytesPerMilli;
        heldUntil = timers.now() + HOLD_MILLIS;
    }
}
