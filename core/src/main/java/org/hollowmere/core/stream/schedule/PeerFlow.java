package org.hollowmere.core.stream.schedule;

import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.hollowmere.core.flow.CongestionWindow;
import org.hollowmere.core.flow.DeliveryWindow;
import org.hollowmere.core.flow.Overtaking;
import org.hollowmere.core.garlic.LeaseSet;
import org.hollowmere.core.time.RestartTimers;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.tunnel.cell.CellFormat;
import org.hollowmere.core.tunnel.cell.Lease;
import org.hollowmere.core.tunnel.client.Lane;
import org.hollowmere.core.tunnel.client.Tunnel;
import org.jspecify.annotations.Nullable;

/** What a destination's streams to one peer share, as in RFC 3124: their allowance, their turns, their windows and their retries. */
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
        long goneUntil = Long.MIN_VALUE;

        /** The one tunnel whose endpoint has said so. Null once another has too. */
        Tunnel.@Nullable Outbound onlyWitness;

        Gateway(CongestionWindow window) {
            this.window = window;
        }
    }

    public final RetryQueue retries;
    public final DeliveryWindow window;
    public final PeerGrants grants;
    final PeerAllowance allowance;

    /** Counted by {@link PeerFlows}. */
    int holders;

    private final Timers timers;
    private final StreamRtt roundTrips;
    private final Consumer<ReadyQueue> onSendable;
    private final Map<Lane, ReadyQueue> queues = new EnumMap<>(Lane.class);

    /** By lease, the last used last. */
    private final LinkedHashMap<Long, Gateway> gateways = new LinkedHashMap<>(2);

    private final Overtaking overtaking = new Overtaking();
    private @Nullable JumpStart jumpStart;
    private long arrivedAt = Long.MIN_VALUE;
    private long openedAt = Long.MIN_VALUE;
    private long restUntil = Long.MIN_VALUE;
    private long overflowedAt = Long.MIN_VALUE;

    PeerFlow(Timers timers, StreamRtt roundTrips, PeerAllowance allowance, Consumer<ReadyQueue> onSendable) {
        this.timers = timers;
        this.roundTrips = roundTrips;
        this.allowance = allowance;
        this.onSendable = onSendable;
        this.retries = new RetryQueue(timers);
        this.grants = new PeerGrants(timers);
        this.window = new DeliveryWindow(timers, this::onRoom);
    }

    public ReadyQueue queue(Lane lane) {
        return queues.computeIfAbsent(lane, _ -> new ReadyQueue(timers, roundTrips, lane));
    }

    /** A transfer has fragments to send, and the network has no queues that we know of. */
    public void jumpStartIfIdle() {
        if (window.isUnused() && (jumpStart == null || jumpStart.mayBeRepeated()) && !isBusy())
            jumpStart = new JumpStart(timers, this::onRoom);
    }

    /** Whether fragments of this lane may go to the lease now. A few of a conversation pass the windows that a transfer fills. */
    public boolean hasRoom(Lane lane, Tunnel.Outbound tunnel, Lease lease) {
        if (lane == Lane.TRANSFERS && jumpStart != null && lease.broadband()) {
            if (jumpStart.allows(tunnel, lease)) return true;
            if (jumpStart.overrulesWindows()) return false;
        }
        if (lane == Lane.CONVERSATIONS && overtaking.isEarned()) return true;
        // What is on its way to a peer's dead leases must not keep back what would find its restart.
        return hasRoomAt(lease) && (lane == Lane.RESTARTS || window.hasRoom());
    }

    public void onSent(Lane lane, Tunnel.Outbound tunnel, Lease lease, int bytes) {
        grants.onSent();
        if (lane != Lane.TRANSFERS) {
            overtaking.take();
            return;
        }
        overtaking.onLongPacket();
        if (jumpStart != null) jumpStart.onSent(tunnel, lease, bytes);
    }

    /** Whether a queue of this length at a gateway is only that of a transfer's first flight. */
    public boolean explains(Lease lease, long queueMillis) {
        return lease.broadband()
                && jumpStart != null
                && jumpStart.isUnderWay()
                && queueMillis <= CongestionWindow.FIRST_FLIGHT_QUEUE_MILLIS;
    }

    /** A gateway has reported a queue that is not {@linkplain #explains explained}, or had no room. */
    public void onQueue() {
        window.onQueue();
        if (jumpStart != null && jumpStart.isUnderWay()) jumpStart.onTooFast();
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
        if (jumpStart != null) jumpStart.onAnswered();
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

    /**
     * For a transfer that would be late otherwise. At a full peer the windows of some senders stay far smaller than those of
     * others. These then meet a longer queue, and give way. A crowded peer says itself who may send.
     */
    public void carryAtLeast(double bytesPerSecond) {
        if (!window.isReported() || grants.isCrowded()) return;
        window.carryAtLeast(bytesPerSecond);
        for (Gateway gateway : gateways.values()) gateway.window.carryAtLeast(bytesPerSecond / 2);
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
