package org.hollowmere.lab.trace;

import static org.hollowmere.lab.history.HistoryWriter.NOBODY;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.hollowmere.core.tunnel.client.TraceTag.Purpose;
import org.hollowmere.lab.check.Checker;
import org.hollowmere.lab.check.Tunnels.Lifecycle;
import org.hollowmere.lab.history.Kind;
import org.hollowmere.lab.history.Table;
import org.hollowmere.lab.scenario.Change;
import org.hollowmere.lab.scenario.Fault;
import org.hollowmere.lab.scenario.Plan;
import org.jspecify.annotations.Nullable;

/** The datagrams of a traced run, each judged against what the scenario had done to its route. */
final class Trace {
    private static final int PURPOSE = Kind.SENT.column("purpose");
    private static final int TUNNEL = Kind.SENT.column("tunnel");
    private static final int TO = Kind.SENT.column("to");
    private static final int PEER = Kind.SENT.column("peer");
    private static final int SEQ = Kind.SENT.column("seq");
    private static final int REPLICA = Kind.SENT.column("replica");
    private static final int REPLY_TUNNEL = Kind.SENT.column("reply_tunnel");

    /** A hop that dies this soon after a datagram left may still have lost it. */
    private static final long IN_TRANSIT_MS = 200;

    /**
     * @param seq the lowest of the messages that it has a fragment of
     * @param inbound the peer's tunnel, or for a lookup the one that the answer is to take
     */
    record Datagram(long at, Purpose purpose, long seq, int outbound, int to, int inbound, Obstacle obstacle) {}

    private final Checker checker;
    private final Plan plan;
    private final Table sent;

    Trace(Checker checker, Plan plan) {
        this.checker = checker;
        this.plan = plan;
        this.sent = checker.network().of(Kind.SENT);
    }

    /** Without {@code --trace}, a benchmark records some streams and nothing else, which is too little. */
    boolean isEmpty() {
        return IntStream.range(0, sent.size()).allMatch(row -> sent.get(row, PEER) != NOBODY);
    }

    /** What a destination sent to a peer in that span, and its requests for anyone's lease set. */
    List<Datagram> sent(int by, int peer, long from, long until) {
        var found = new ArrayList<Datagram>();
        for (int row = sent.seek(by, from), end = sent.seek(by, until); row < end; row++) {
            Purpose purpose = Purpose.values()[sent.getInt(row, PURPOSE)];
            if (purpose != Purpose.LOOKUP && sent.get(row, PEER) != peer) continue;
            long at = sent.time(row);
            int to = sent.getInt(row, TO);
            Lifecycle in = purpose == Purpose.LOOKUP
                    ? checker.tunnels().find(by, sent.getInt(row, REPLY_TUNNEL), at)
                    : behindGateway(peer, to, at);
            int inbound = in == null ? NOBODY : in.number();
            found.add(new Datagram(
                    at, purpose, sent.get(row, SEQ), sent.getInt(row, TUNNEL), to, inbound, obstacle(row, in)));
        }
        return found;
    }

    boolean isDown(int router, long at) {
        return router != NOBODY && checker.timeline().isDisturbed(router, at, at + IN_TRANSIT_MS);
    }

    boolean isDegraded(int router, long at) {
        if (router == NOBODY) return false;
        var events = new HashSet<Integer>();
        for (Fault fault : plan.faultsOf(router)) {
            if (fault.at() > plan.trafficStart() + at + IN_TRANSIT_MS) break;
            if (fault.change() instanceof Change.Degrade) events.add(fault.event());
            else if (fault.change() instanceof Change.Mend) events.remove(fault.event());
        }
        return !events.isEmpty();
    }

    private Obstacle obstacle(int row, @Nullable Lifecycle in) {
        long at = sent.time(row);
        Lifecycle out = checker.tunnels().find(sent.who(row), sent.getInt(row, TUNNEL), at);
        if (out == null || isBroken(out, at)) return Obstacle.DEAD_OUTBOUND_TUNNEL;
        if (in == null) return Obstacle.STALE_LEASE;
        if (isBroken(in, at)) return in.outOfServiceAt() <= at ? Obstacle.STALE_LEASE : Obstacle.DEAD_INBOUND_TUNNEL;
        int[] addressed = {sent.getInt(row, TO), sent.getInt(row, REPLICA)};
        if (any(router -> isDown(router, at), addressed)) return Obstacle.DEAD_FLOODFILL;
        boolean slowRelay = any(router -> isDegraded(router, at), out.hops(), addressed, in.hops());
        if (slowRelay) return in.outOfServiceAt() <= at ? Obstacle.STALE_LEASE : Obstacle.DEGRADED_RELAY;
        return isDegraded(checker.timeline().hostOf(sent.who(row)), at) ? Obstacle.DEGRADED_OWN_LINE : Obstacle.NONE;
    }

    /** The trace names only the gateway. If two tunnels in service share it, a datagram that was slow took the broken one. */
    private @Nullable Lifecycle behindGateway(int owner, int gateway, long at) {
        List<Lifecycle> newestFirst = checker.tunnels().of(owner).reversed().stream()
                .filter(tunnel -> tunnel.inbound() && tunnel.hops()[2] == gateway && tunnel.inServiceAt() <= at)
                .toList();
        return newestFirst.stream()
                .filter(tunnel -> tunnel.outOfServiceAt() > at && isBroken(tunnel, at))
                .findFirst()
                .orElse(newestFirst.isEmpty() ? null : newestFirst.getFirst());
    }

    private boolean isBroken(Lifecycle tunnel, long at) {
        return tunnel.brokenAt() <= at + IN_TRANSIT_MS || any(hop -> isDown(hop, at), tunnel.hops());
    }

    private static boolean any(IntPredicate test, int[]... routers) {
        return Arrays.stream(routers).flatMapToInt(IntStream::of).anyMatch(test);
    }
}
