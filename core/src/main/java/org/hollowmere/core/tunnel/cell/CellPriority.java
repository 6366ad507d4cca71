package org.hollowmere.core.tunnel.cell;

import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import org.hollowmere.core.flow.Overtaking;
import org.hollowmere.core.flow.TokenBucket;
import org.hollowmere.core.link.Link;
import org.hollowmere.core.time.Timers;

/**
 * Chooses the link priority of a tunnel's cells. A cell is expedited if it is within the reserved rate, or if few of
 * the tunnel's cells are waiting (the sparse-flow priority of RFC 8290). Interactive traffic therefore overtakes bulk
 * transfers, and does not wait long enough to trigger congestion notices. So is a short cell among a transfer's.
 */
public final class CellPriority {
    /** Enough for a first contact with a short message. */
    private static final int SPARSE_CELLS = 4;

    /** A router's own transfers leave a shorter queue than this. */
    private static final long MAX_OWN_WAIT_MILLIS = 400;

    private final TokenBucket reservation;
    private final IntSupplier sparseCells;
    private final Overtaking overtaking = new Overtaking();

    private CellPriority(Timers timers, RateClass reserved, IntSupplier sparseCells) {
        this.reservation = new TokenBucket(timers, reserved.cellsPerSecond, Math.max(1, reserved.cellsPerSecond / 4));
        this.sparseCells = sparseCells;
    }

    /** For a relayed tunnel. While the relay sheds load, only cells within the reservation are expedited. */
    public static CellPriority relayed(Timers timers, RateClass reserved, BooleanSupplier shedding) {
        return new CellPriority(timers, reserved, () -> shedding.getAsBoolean() ? 0 : SPARSE_CELLS);
    }

    /**
     * For one of our own tunnels. Its reservation may exceed our uplink, so it is treated as the smallest class. Its
     * cells are expedited whenever the best-effort queue is long, since relayed tunnels can move to another uplink and
     * ours cannot.
     */
    public static CellPriority own(Timers timers, LongSupplier bestEffortQueueMillis) {
        return new CellPriority(
                timers,
                RateClass.CHAT,
                () -> bestEffortQueueMillis.getAsLong() > MAX_OWN_WAIT_MILLIS ? Integer.MAX_VALUE : SPARSE_CELLS);
    }

    /** Whether the next short cell would be expedited among long ones. */
    boolean mayOvertake() {
        return overtaking.isEarned();
    }

    /** For a cell that has {@code waiting} others of its tunnel before it. */
    public Link.Priority next(int waiting, boolean isShort) {
        if (!isShort) overtaking.onLongPacket();
        int sparse = sparseCells.getAsInt();
        return reservation.take() || waiting < sparse || (isShort && sparse > 0 && overtaking.take())
                ? Link.Priority.EXPEDITED
                : Link.Priority.BEST_EFFORT;
    }
}
