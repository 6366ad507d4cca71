package org.hollowmere.core.tunnel.client;

import java.util.function.LongSupplier;
import org.hollowmere.core.flow.CongestionWindow;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.tunnel.cell.CellFormat;
import org.hollowmere.core.tunnel.cell.RateClass;

/** The kinds of traffic that have a congestion window each in an outbound tunnel, so that none can starve another. */
public enum Lane {
    CONVERSATIONS(700, 1_500),
    /** Long messages. They give way, as a scavenger transport does (RFC 6297). */
    TRANSFERS(-CellFormat.MAX_DATAGRAM, 3_000),
    /** Each brings a new stream, so they give way to those that are open. */
    LOOKUPS(25, 1_500),
    /** First contacts with a peer that has just restarted, and that the application keeps asking for (promise 4). */
    RESTARTS(20_000, 1_500);

    /** Two first contacts. Dozens may have waited for the peer, and sent at once they would jam our own line. */
    private static final int FIRST_WINDOW_FOR_RESTARTS = 8_000;

    /** More than credit lets a new tunnel have in flight, so a window limits nothing until a hop reports a queue. */
    private static final int FIRST_WINDOW = 1 << 20;

    /**
     * What a lane may send of its tunnel's reservation, whatever is reported. Together with ACKs and publications, which have no window, the busy
     * lanes must stay within it. A full relay promises no more, so its queue would never drain.
     */
    private static final double LEAST_SHARE = 1 / 4.0;

    private final int allowance;
    private final long recoveryMillis;

    Lane(int allowance, long recoveryMillis) {
        this.allowance = allowance;
        this.recoveryMillis = recoveryMillis;
    }

    /** The last two are as for {@link CongestionWindow}. */
    public CongestionWindow newWindow(Timers timers, RateClass reserved, LongSupplier patienceMillis, Runnable onRoom) {
        double least = LEAST_SHARE * reserved.cellsPerSecond * CellFormat.MAX_DATAGRAM;
        int first = this == RESTARTS ? FIRST_WINDOW_FOR_RESTARTS : FIRST_WINDOW;
        var terms = new CongestionWindow.Terms(first, allowance, recoveryMillis, least, Timers.NEVER);
        return new CongestionWindow(
                timers, reserved == RateClass.WIDE ? terms.widened() : terms, patienceMillis, onRoom);
    }
}
