package org.hollowmere.core.tunnel.client;

import java.util.function.LongSupplier;
import org.hollowmere.core.flow.CongestionWindow;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.tunnel.cell.CellFormat;
import org.hollowmere.core.tunnel.cell.RateClass;

/** The kinds of traffic that have a congestion window each in an outbound tunnel, so that none can starve another. */
public enum Lane {
    CONVERSATIONS(700, 1_500, 1),
    /** Long messages. They give way, as a scavenger transport does (RFC 6297). */
    TRANSFERS(4, 3_000, 3),
    LOOKUPS(1_000, 1_500, 1);

    /** More than credit lets a new tunnel have in flight, so a window limits nothing until a hop reports a queue. */
    private static final int FIRST_WINDOW = 1 << 20;

    private final int allowance;
    private final long recoveryMillis;

    /** Its least rate is the tunnel's reservation divided by this. */
    private final int reservationDivisor;

    Lane(int allowance, long recoveryMillis, int reservationDivisor) {
        this.allowance = allowance;
        this.recoveryMillis = recoveryMillis;
        this.reservationDivisor = reservationDivisor;
    }

    /** The last two are as for {@link CongestionWindow}. */
    public CongestionWindow newWindow(Timers timers, RateClass reserved, LongSupplier patienceMillis, Runnable onRoom) {
        double least = reserved.cellsPerSecond * CellFormat.MAX_DATAGRAM / reservationDivisor;
        var terms = new CongestionWindow.Terms(FIRST_WINDOW, allowance, recoveryMillis, least);
        return new CongestionWindow(
                timers, reserved == RateClass.WIDE ? terms.widened() : terms, patienceMillis, onRoom);
    }
}
