package org.hollowmere.core.stream.schedule;

import org.hollowmere.core.flow.TokenBucket;
import org.hollowmere.core.flow.X;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.hollowmere.core.flow.CongestionWindow;
import org.hollowmere.core.flow.DeliveryWindow;
import org.hollowmere.core.garlic.LeaseSet;
import org.hollowmere.core.time.RestartTimers;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.tunnel.cell.CellFormat;
import org.hollowmere.core.tunnel.cell.Lease;
import org.hollowmere.core.tunnel.client.Lane;
import org.hollowmere.core.tunnel.client.Tunnel;
import org.jspecify.annotations.Nullable;

/** What a destination's streams to one address share, as in RFC 3124: their turns, their windows and their retries. */
public final class PeerFlow {

    /** The lease of a window that has been idle for so long is probably no longer used. */
    private static final long IN_USE_MILLIS = 10_000;

    /** A sender that is acknowledged this often has the gateways to itself, and is late only for its own queue. */
    private static final long FLOWING_MILLIS = 600;

    /** A round trip and a retry. */
    private static final long LATE_MILLIS = 2_000;

    /** The overload may be over by then, and a waiting application should get its turn. */
    private static final long MAX_REST_MILLIS = 20_000;

    /** As long as a lookup may still return it. */
    private static final long GONE_MILLIS = 24_000;

    private static final long OVERFLOW_MEMORY_MILLIS = 10_000;

    private static final class Gateway {
        final CongestionWindow window;
        long usedAt;
        @Nullable TokenBucket pace;
        long goneUntil = Long.MIN_VALUE;

        /** The one tunnel whose endpoint has said so. Null once another has too. */
        Tunnel.@Nullable Outbound onlyWitness;

        Gateway(CongestionWindow window) {
            this.window = window;
        }
    }

    public final RetryQueue retries;
    public final DeliveryWindow window;

    private final Timers timers;
    private final StreamRtt roundTrips;
    private final Consumer<ReadyQueue> onSendable;
    private final Map<Lane, ReadyQueue> queues = new EnumMap<>(Lane.class);

    /** By lease, the last used last. */
    private final LinkedHashMap<Long, Gateway> gateways = new LinkedHashMap<>(2);

    private long arrivedAt = Long.MIN_VALUE;
    private long openedAt = Long.MIN_VALUE;
    private long restUntil = Long.MIN_VALUE;
    private long overflowedAt = Long.MIN_VALUE;

    PeerFlow(Timers timers, StreamRtt roundTrips, Consumer<ReadyQueue> onSendable) {
        this.timers = timers;
        this.roundTrips = roundTrips;
        this.onSendable = onSendable;
        this.paceTimer = timers.timer(this::onRoom);
        this.retries = new RetryQueue(timers);
        this.window = new DeliveryWindow(timers, this::onRoom);
    }

    public ReadyQueue queue(Lane lane) {
        return queues.computeIfAbsent(lane, _ -> new ReadyQueue(timers, roundTrips, lane));
    }

    private long jumpLeft;
    private long jumpUntil = Long.MIN_VALUE;
    private long mayJumpAt = Long.MIN_VALUE;
    private final org.hollowmere.core.time.Timer paceTimer;

    public void startJump() {
        if (X.PACE == 0 || timers.now() < mayJumpAt || !window.isIdle()) return;
        jumpLeft = 1_220_000;
        jumpUntil = timers.now() + 1500;
    }

    public boolean isJumping() {
        return timers.now() < jumpUntil;
    }

    public boolean isInFirstFlight() {
        return isJumping() && jumpLeft > 0;
    }

    public void endJump() {
        jumpUntil = Long.MIN_VALUE;
        mayJumpAt = timers.now() + 10_000;
    }

    public boolean mayJumpTo(Lease lease) {
        if (!isJumping() || jumpLeft <= 0) return false;
        Gateway gateway = gateways.get(lease.id());
        if (gateway == null || gateway.pace == null || lease.wide() || gateway.pace.has()) return true;
        paceTimer.noLaterThan(timers.now() + 5);
        return false;
    }

    private final Map<Tunnel.Outbound, TokenBucket> paces = new java.util.HashMap<>();

    public boolean isPaced(Tunnel.Outbound tunnel) {
        TokenBucket pace = paces.get(tunnel);
        if (!isJumping() || jumpLeft <= 0 || pace == null || pace.has()) return false;
        paceTimer.noLaterThan(timers.now() + 5);
        return true;
    }

    public void onSent(Tunnel.Outbound tunnel, Lease lease, int bytes) {
        if (!isJumping()) return;
        if (!tunnel.toString().startsWith("W")) paces.computeIfAbsent(tunnel, _ -> new TokenBucket(timers, X.TPACE, X.BURST)).spend(1);
        jumpLeft -= bytes;
        Gateway gateway = gateways.get(lease.id());
        if (gateway.pace == null) gateway.pace = new TokenBucket(timers, X.PACE, X.BURST);
        if (gateway.pace.tokens() > -64) gateway.pace.spend(1);
    }

    public boolean hasRoomAt(Lease lease) {
        Gateway gateway = gateways.get(lease.id());
        return gateway == null || gateway.window.hasRoom();
    }

    /** Whether an endpoint has lately said that the lease is no more, and nothing has arrived through it since. */
    public boolean isGone(Lease lease) {
        Gateway gateway = gateways.get(lease.id());
        return gateway != null && timers.now() < gateway.goneUntil;
    }

    /** The same, but one endpoint's word counts only for its own tunnel. */
    public boolean isGoneFor(Tunnel.Outbound tunnel, Lease lease) {
        Gateway gateway = gateways.get(lease.id());
        return gateway != null
                && timers.now() < gateway.goneUntil
                && (gateway.onlyWitness == null || gateway.onlyWitness.equals(tunnel));
    }

    public void onGone(Tunnel.Outbound witness, Lease lease) {
        Gateway gateway = gateways.get(lease.id());
        if (gateway == null) return;
        gateway.onlyWitness = !isGone(lease) || witness.equals(gateway.onlyWitness) ? witness : null;
        gateway.goneUntil = timers.now() + GONE_MILLIS;
    }

    public void onArrived(Lease lease) {
        arrivedAt = timers.now();
        retries.onAnswered();
        Gateway gateway = gateways.get(lease.id());
        if (gateway != null) gateway.goneUntil = Long.MIN_VALUE;
    }

    /** The window for what is being sent to this lease. */
    public CongestionWindow windowAt(Lease lease) {
        Gateway gateway = gateways.get(lease.id());
        if (gateway == null) {
            gateway = new Gateway(
                    new CongestionWindow(timers, termsAtAGateway(lease), () -> IN_USE_MILLIS, this::onRoom));
        }
        gateway.usedAt = timers.now();
        gateways.putLast(lease.id(), gateway);
        if (gateways.size() > LeaseSet.MAX_LEASES) gateways.pollFirstEntry();
        return gateway.window;
    }

    /** What its gateways take from us. It is unlimited until all that are in use have reported queues, and 0 during a rest. */
    double bytesPerSecond() {
        if (timers.now() < restUntil) return 0;
        double sum = 0;
        for (Gateway gateway : gateways.values()) {
            if (timers.now() < gateway.goneUntil) continue;
            if (gateway.window.isReduced()) sum += gateway.window.bytesPerSecond();
            else if (timers.now() - gateway.usedAt < IN_USE_MILLIS) return Double.POSITIVE_INFINITY;
        }
        return sum == 0 ? Double.POSITIVE_INFINITY : sum;
    }

    /**
     * A gateway has dropped part of a short message that has been on its way so long. In a crowd even one message from each
     * sender is too much, which no window can help. So the next one waits for twice as long as this is late.
     */
    public void onTurnedAway(long waitedMillis) {
        if (timers.now() < arrivedAt + FLOWING_MILLIS) return;
        restUntil = Math.max(restUntil, timers.now() + Math.min(2 * (waitedMillis - LATE_MILLIS), MAX_REST_MILLIS));
        // Or all that has waited would be accepted at once.
        if (timers.now() < restUntil) for (Gateway gateway : gateways.values()) gateway.window.holdUntil(restUntil);
    }

    public void onOpened() {
        openedAt = timers.now();
    }

    /** When the peer last answered a session init of ours. */
    public long openedAt() {
        return openedAt;
    }

    public boolean isBusy() {
        return Double.isFinite(bytesPerSecond());
    }

    /** A gateway was busy for a stream with much in flight. */
    public void onOverflow() {
        overflowedAt = timers.now();
    }

    /** Whether a transfer to this peer is filling its gateways. Its window overflows them every few round trips. */
    public boolean isOverflowing() {
        return timers.now() < overflowedAt + OVERFLOW_MEMORY_MILLIS;
    }

    /** It starts at what a gateway can hold. A gateway reserves nothing for one sender, and a crowd's least rates add up. */
    private static CongestionWindow.Terms termsAtAGateway(Lease lease) {
        var terms = new CongestionWindow.Terms(
                128 * CellFormat.MAX_DATAGRAM, 1_000, 4_000, 25, RestartTimers.MAX_RESEND_DELAY);
        return lease.wide() ? terms.widened() : terms;
    }

    private void onRoom() {
        queues.values().forEach(onSendable);
    }
}
