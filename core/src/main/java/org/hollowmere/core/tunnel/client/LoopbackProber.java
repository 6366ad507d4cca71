package org.hollowmere.core.tunnel.client;

import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.hollowmere.core.env.Environment;
import org.hollowmere.core.flow.AdaptiveTimeout;
import org.hollowmere.core.tunnel.cell.CellFormat;
import org.hollowmere.core.tunnel.cell.Lease;
import org.hollowmere.core.wire.Bytes;

/**
 * Finds tunnels whose hops are alive but forward nothing, with loops: a datagram sent out through one tunnel and back
 * through another, its partner. A lost loop implicates both, so a tunnel is dropped when it keeps failing while a
 * partner is seen to work.
 */
final class LoopbackProber {
    private static final long TIMEOUT_MILLIS = 1_200;

    private static final long FIRST_BACKOFF_MILLIS = 4_000;
    /**
     * When a tunnel keeps passing, the trouble is elsewhere, perhaps overload, and tests would only add to it. But a hop
     * that turns hostile just then must be found, and the new leases published, while waiting messages can still arrive.
     */
    private static final long MAX_BACKOFF_MILLIS = 16_000;

    private static final int STRIKES_IF_PARTNER_WORKS = 2;
    private static final int STRIKES_REGARDLESS = 4;

    /** One tunnel's probe results. */
    static final class History {
        private long passedAt = Long.MIN_VALUE;
        private long backoff = FIRST_BACKOFF_MILLIS / 2;
        private long firstStrikeAt;
        private int strikes;
        private boolean underTest;
        private boolean awaitsEndOfStall;
        /** It was dropped although no partner was seen to work, so its loss explains no other tunnel's lost loop. */
        private boolean droppedInDoubt;
    }

    private record Loop(OwnedTunnel suspect, OwnedTunnel partner, long target, long sentAt, AdaptiveTimeout timeout) {}

    private final CircuitManager circuits;
    private final Environment env;
    private final DirectionalPool outbound;
    private final DirectionalPool inbound;
    private final Map<Long, Loop> loops = new LinkedHashMap<>();

    LoopbackProber(Environment env, CircuitManager circuits, DirectionalPool outbound, DirectionalPool inbound) {
        this.circuits = circuits;
        this.env = env;
        this.outbound = outbound;
        this.inbound = inbound;
    }

    void suspect(OwnedTunnel tunnel) {
        History history = tunnel.probeHistory;
        if (env.now() >= history.passedAt + history.backoff) test(tunnel);
    }

    void onStallEnded(OwnedTunnel tunnel) {
        if (tunnel.probeHistory.awaitsEndOfStall) test(tunnel);
    }

    /** False if the datagram is not a loop's. */
    boolean onDatagram(byte[] datagram) {
        Loop loop = loops.isEmpty() ? null : loops.remove(Bytes.i64(datagram, 0));
        if (loop == null) return false;
        end(loop);
        for (OwnedTunnel tunnel : List.of(loop.suspect, loop.partner)) {
            pass(tunnel.probeHistory);
            tunnel.circuit.onWorked();
        }
        return true;
    }

    /** A gateway that is busy has answered, so the loop proves nothing against either tunnel. */
    void onBusy(long target) {
        for (Iterator<Loop> all = loops.values().iterator(); all.hasNext(); ) {
            Loop loop = all.next();
            if (loop.target != target) continue;
            all.remove();
            end(loop);
            pass(loop.suspect.probeHistory);
        }
    }

    void close() {
        loops.values().forEach(LoopbackProber::end);
        loops.clear();
    }

    private void test(OwnedTunnel suspect) {
        if (suspect.probeHistory.underTest || !suspect.isInService()) return;
        // A hop has named the cause. The tunnel is replaced unless the stall ends at once, and is tested then.
        suspect.probeHistory.awaitsEndOfStall = suspect.isStalled();
        if (suspect.isStalled()) return;
        List<OwnedTunnel> partners = partnersOf(suspect);
        if (partners.isEmpty()) {
            suspect.health.probe();
            return;
        }
        OwnedTunnel partner = partners.get(suspect.probeHistory.strikes % partners.size());
        var out = (OutboundTunnel) (suspect.circuit.inbound ? partner : suspect);
        Lease lease = ((InboundTunnel) (suspect.circuit.inbound ? suspect : partner)).lease();
        if (!out.hasRoom()) return;
        // The same size as an acknowledgement, so that a hop cannot forward probes and drop everything else.
        byte[] datagram = Bytes.random(env.random(), CellFormat.SMALL_DATAGRAM);
        long loopId = Bytes.i64(datagram, 0);
        long timeoutMillis = (TIMEOUT_MILLIS << Math.min(suspect.probeHistory.strikes, 1))
                + suspect.health.timeoutMarginMillis()
                + partner.health.timeoutMarginMillis()
                + suspect.roundTripMillis()
                + partner.roundTripMillis();
        AdaptiveTimeout timeout = circuits.timeout(() -> onLost(loopId));
        timeout.after(timeoutMillis);
        loops.put(loopId, new Loop(suspect, partner, lease.nackTarget(env.crypto()), env.now(), timeout));
        suspect.probeHistory.underTest = true;
        out.send(lease, datagram, TraceTag.of(TraceTag.Purpose.PROBE));
    }

    private void onLost(long loopId) {
        Loop loop = Objects.requireNonNull(loops.remove(loopId));
        OwnedTunnel suspect = loop.suspect;
        History history = suspect.probeHistory;
        history.underTest = false;
        // It is probably behind the backlog of our own crowd.
        if (suspect.pool.isQueueOurOwn() && (suspect.circuit.inbound ? suspect : loop.partner).queueDelayMillis() > 0)
            return;
        if (history.passedAt >= loop.sentAt) {
            testPartnerOf(loop);
            return;
        }
        boolean isExplained = !loop.partner.isInService() && !loop.partner.probeHistory.droppedInDoubt;
        if (!isExplained && history.strikes++ == 0) history.firstStrikeAt = loop.sentAt;
        boolean partnerWorks = loop.partner.probeHistory.passedAt >= history.firstStrikeAt;
        // A tunnel that has never passed is dropped sooner, because a restarted destination may be waiting for a
        // working one.
        boolean isAtFault = partnerWorks || history.passedAt == Long.MIN_VALUE;
        if (history.strikes >= (isAtFault ? STRIKES_IF_PARTNER_WORKS : STRIKES_REGARDLESS)) {
            if (suspect.isInService() && isAtFault) suspect.circuit.penaliseHops();
            history.droppedInDoubt = !partnerWorks;
            suspect.onLost();
            return;
        }
        test(suspect);
        if (isExplained || suspect.isStalled() || loop.partner.isStalled() || !suspect.isInService()) return;
        // The other tunnels in the suspect's direction can show whether the partners work.
        for (OwnedTunnel other : List.copyOf((suspect.circuit.inbound ? inbound : outbound).serving())) suspect(other);
        testPartnerOf(loop);
    }

    /** A lost loop ends the partner's backoff, or new tunnels would take the blame for an old one until then. */
    private void testPartnerOf(Loop lost) {
        if (lost.partner.probeHistory.passedAt < lost.sentAt) test(lost.partner);
    }

    /** The likeliest to work first. */
    private List<OwnedTunnel> partnersOf(OwnedTunnel suspect) {
        return (suspect.circuit.inbound ? outbound : inbound)
                .serving().stream()
                        .filter(partner ->
                                suspect.circuit.inbound ? mayLoop(partner, suspect) : mayLoop(suspect, partner))
                        .filter(partner -> !partner.isStalled())
                        .sorted(Comparator.comparingLong((OwnedTunnel partner) -> partner.probeHistory.passedAt)
                                .reversed())
                        .toList();
    }

    private static boolean mayLoop(OwnedTunnel out, OwnedTunnel in) {
        return !out.hasInnerHop(in.circuit.hops.getLast());
    }

    private void pass(History history) {
        history.passedAt = env.now();
        history.strikes = 0;
        history.backoff = Math.min(2 * history.backoff, MAX_BACKOFF_MILLIS);
    }

    private static void end(Loop loop) {
        loop.timeout.cancel();
        loop.suspect.probeHistory.underTest = false;
    }
}
