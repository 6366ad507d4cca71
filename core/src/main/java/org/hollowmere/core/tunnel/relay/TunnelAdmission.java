package org.hollowmere.core.tunnel.relay;

import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import org.hollowmere.core.flow.SharedBuffer;
import org.hollowmere.core.flow.TokenBucket;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.tunnel.cell.BuildRefusal;
import org.hollowmere.core.tunnel.cell.RateClass;
import org.jspecify.annotations.Nullable;

/** A relay's admission control: it decides which tunnels to accept, and accounts for their reservations. */
public final class TunnelAdmission {
    private static final long MAX_LAG_MILLIS = 200;
    /** Hysteresis: refusing builds lowers the load, so a CPU shortage ends only after the lag has stayed below this. */
    private static final long CALM_LAG_MILLIS = 40;

    private static final int CALM_REPORTS = 5;

    private final BooleanSupplier uplinkIsFull;
    private final TokenBucket requests;
    private final ReservationPool admitted;
    private long lagMillis;
    private int calmReportsAwaited;
    private boolean draining;

    TunnelAdmission(
            Timers timers,
            IntSupplier capacityKbit,
            IntSupplier relaySubnets,
            BooleanSupplier uplinkIsFull,
            long memoryBytes) {
        this.admitted = new ReservationPool(capacityKbit, relaySubnets, memoryBytes);
        this.uplinkIsFull = uplinkIsFull;
        this.requests = new TokenBucket(timers, 200, 400);
    }

    /** Whether to decrypt a request from this neighbour, or decline it unread. */
    boolean willRead(long neighbour) {
        return admitted.isWithinQuota(neighbour, RateClass.CHAT) && requests.take();
    }

    /** Reserves capacity for a tunnel and returns null, or returns the reason for refusing. */
    @Nullable
    BuildRefusal reserve(long neighbour, RateClass rateClass) {
        if (draining) return BuildRefusal.SHUTTING_DOWN;
        if (calmReportsAwaited > 0) return BuildRefusal.CPU;
        if (uplinkIsFull.getAsBoolean()) return BuildRefusal.BANDWIDTH;
        return admitted.reserve(neighbour, rateClass);
    }

    void release(long neighbour, RateClass rateClass) {
        admitted.release(neighbour, rateClass);
    }

    SharedBuffer.Account lenderFor(long neighbour) {
        return admitted.lenderFor(neighbour);
    }

    /** The memory that tunnels have reserved or borrowed. */
    long committedBytes() {
        return admitted.committedBytes();
    }

    /** Smoothed, so that one collection pause does not count as a shortage of CPU. */
    void reportLag(long millis) {
        lagMillis = (lagMillis + Math.min(millis, 2 * MAX_LAG_MILLIS - 1)) / 2;
        boolean wasShort = calmReportsAwaited > 0;
        if (lagMillis > (wasShort ? CALM_LAG_MILLIS : MAX_LAG_MILLIS)) calmReportsAwaited = CALM_REPORTS;
        else if (wasShort) calmReportsAwaited--;
    }

    void drain() {
        draining = true;
    }

    double reservedShare() {
        return admitted.reservedShare();
    }
}
