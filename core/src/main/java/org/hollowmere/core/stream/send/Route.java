package org.hollowmere.core.stream.send;

import java.util.List;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.stream.receive.PendingAcks;
import org.hollowmere.core.stream.schedule.SendScheduler;
import org.hollowmere.core.tunnel.cell.Lease;
import org.hollowmere.core.tunnel.client.Tunnel;

/** One of our outbound tunnels and one of the peer's leases, with what a stream has learnt of the pair. */
final class Route {
    private static final long STRIKES_LAST_MILLIS = 20_000;

    private static final int MAX_STRIKES = 4;
    private static final long PAUSE_MILLIS = 500;

    final Tunnel.Outbound tunnel;
    Lease lease;
    long nackTarget;
    int inFlight;
    int handshakeAttempt = -1;
    int roundTrip;
    long lastUsed;
    long busyAt = Long.MIN_VALUE;
    long lastArrival = Long.MIN_VALUE;
    long backoffUntil = Long.MIN_VALUE;

    /** Whether the endpoint has said that it cannot reach the gateway, and nothing has arrived since. */
    boolean isCutOff;

    private int highestArrived = -1;
    private int highestLongArrived = -1;

    /** The datagrams that have arrived since its last pause, and when that ended. */
    private int arrivedInRun;

    private long runBeganAt;
    private long gatewayDelay;
    private long delayedAt;
    private int strikes;
    private long struckAt;

    Route(Tunnel.Outbound tunnel, Lease lease, long nackTarget, long now) {
        this.tunnel = tunnel;
        this.lease = lease;
        this.nackTarget = nackTarget;
        this.lastUsed = now;
    }

    boolean isAmong(List<Lease> leases) {
        return leases.stream().anyMatch(other -> isSame(lease, other));
    }

    /**
     * Compares endpoints too, since the anonymity rules depend on subnets and a peer can put any endpoint in a lease.
     */
    static boolean isSame(Lease one, Lease other) {
        return one.id() == other.id()
                && one.gateway().id().equals(other.gateway().id())
                && one.gateway().endpoint().equals(other.gateway().endpoint());
    }

    Contact gateway() {
        return lease.gateway();
    }

    boolean uses(Tunnel.Outbound other) {
        return tunnel.equals(other);
    }

    /** Whether its gateway or a hop of its tunnel has recently reported a queue. */
    boolean isCongested(long now) {
        return gatewayDelay(now) > 0 || tunnel.queueDelayMillis() > 0;
    }

    /** Whether it is in use, or has lately failed or been slow. */
    boolean isTelling(long now) {
        return inFlight > 0 || backoffUntil > now || strikes(now) > 0 || gatewayDelay(now) > 0;
    }

    long gatewayDelay(long now) {
        return now - delayedAt < SendScheduler.NACK_MILLIS ? gatewayDelay : 0;
    }

    void onQueueAtGateway(long millis, long now) {
        gatewayDelay = Math.max(1, millis);
        delayedAt = now;
    }

    /** The number of recent failures since it last worked. */
    int strikes(long now) {
        return now - struckAt < STRIKES_LAST_MILLIS ? strikes : 0;
    }

    void strike(long now) {
        strikes = Math.min(strikes(now) + 1, MAX_STRIKES);
        struckAt = now;
    }

    /** Backs off from this lease after a NACK. */
    void backOff(long now, long millis) {
        if (now < backoffUntil) return;
        strike(now);
        backoffUntil = now + millis;
    }

    /** Whether a later datagram has arrived. Relays let short ones pass long ones, so those say nothing of a long one. */
    boolean hasDeliveredAfter(int counter, boolean isLong) {
        return (isLong ? highestLongArrived : highestArrived) > counter;
    }

    /** How many datagrams it would deliver in this time, at the rate that it has lately shown. */
    long deliversIn(long millis, long now) {
        return lastArrival < now - PAUSE_MILLIS ? 0 : arrivedInRun * millis / (now - runBeganAt);
    }

    void onArrived(int counter, boolean isLong, long now) {
        if (lastArrival < now - PAUSE_MILLIS) {
            arrivedInRun = 0;
            runBeganAt = now - PendingAcks.HOLD_MILLIS;
        }
        arrivedInRun++;
        if (isLong) highestLongArrived = Math.max(highestLongArrived, counter);
        strikes = 0;
        isCutOff = false;
        highestArrived = Math.max(highestArrived, counter);
        lastArrival = now;
    }
}
