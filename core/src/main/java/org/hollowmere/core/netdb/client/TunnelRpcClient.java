package org.hollowmere.core.netdb.client;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.hollowmere.core.env.Environment;
import org.hollowmere.core.flow.CongestionWindow;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.netdb.membership.FloodfillTable;
import org.hollowmere.core.netdb.record.NetDbReply;
import org.hollowmere.core.netdb.record.NetDbRequest;
import org.hollowmere.core.netdb.record.Parts;
import org.hollowmere.core.netdb.record.Replication;
import org.hollowmere.core.netdb.record.RequestEnvelope;
import org.hollowmere.core.netdb.record.ReturnAddress;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.time.ExpiringMap;
import org.hollowmere.core.tunnel.cell.CellFormat;
import org.hollowmere.core.tunnel.client.Lane;
import org.hollowmere.core.tunnel.client.PathConflicts;
import org.hollowmere.core.tunnel.client.TraceTag;
import org.hollowmere.core.tunnel.client.Tunnel;
import org.hollowmere.core.tunnel.client.Tunnels;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.jspecify.annotations.Nullable;

/** One destination's requests to floodfills. It chooses tunnels for each request, and matches replies to requests. */
public final class TunnelRpcClient {
    /** The tunnels for a request and its reply. The floodfills addressed are not inner hops of either. */
    record TunnelPair(Tunnel.Outbound out, Tunnel.Inbound in, PathConflicts conflicts, List<Contact> floodfills) {
        /** Half of each tunnel's round trip, since the request uses one and the reply the other. */
        long expectedMillis() {
            return (out.roundTripMillis() + in.roundTripMillis()) / 2;
        }

        void suspect() {
            out.suspect();
            in.suspect();
        }
    }

    private record Awaited(ReturnAddress address, Parts parts, long expectedAt, Consumer<NetDbReply> listener) {}

    private final Environment env;
    private final Tunnels tunnels;
    private final Disclosures disclosures;
    private final RpcTimeout margin = new RpcTimeout();
    private final ExpiringMap<Long, Awaited> awaited;

    /**
     * Floodfills that recently timed out, by identity prefix. This only reorders requests, so forged NACKs gain
     * nothing.
     */
    private final ExpiringMap<Long, Boolean> silent;

    public TunnelRpcClient(Environment env, Tunnels tunnels, Disclosures disclosures) {
        this.disclosures = disclosures;
        this.env = env;
        this.tunnels = tunnels;
        awaited = new ExpiringMap<>(env.timers(), 15_000, 4096);
        silent = new ExpiringMap<>(env.timers(), 30_000, 32);
    }

    /** False if the datagram is not part of an awaited reply. */
    public boolean onDatagram(byte[] datagram) {
        long name = Bytes.i64(datagram, 0);
        Awaited reply = awaited.get(name);
        if (reply == null) return false;
        try {
            byte[] sealed = reply.parts.add(new WireReader(datagram, Long.BYTES, datagram.length - Long.BYTES));
            if (sealed == null) return true;
            NetDbReply opened = reply.address.open(env.crypto(), sealed);
            awaited.remove(name);
            margin.onReply(env.now() - reply.expectedAt);
            reply.listener.accept(opened);
        } catch (Malformed _) {
            // Treated as lost. The caller's timeout handles it.
        }
        return true;
    }

    /**
     * Chooses tunnels for a request. Successive values of {@code turn} rotate through them, fastest first, and an
     * impaired tunnel is the last resort. Null if no pair may carry the request to all of these floodfills, given the
     * {@code conflicts} of its lookup or publication.
     */
    @Nullable
    TunnelPair choosePair(PathConflicts conflicts, int turn, RouterInfo... routerInfos) {
        return choosePair(conflicts, turn, turn + turn / 2, routerInfos);
    }

    @Nullable
    TunnelPair choosePair(PathConflicts conflicts, int turn, int inboundTurn, RouterInfo... routerInfos) {
        List<Contact> floodfills =
                Arrays.stream(routerInfos).map(RouterInfo::contact).toList();
        return pairFor(floodfills, conflicts, turn, inboundTurn);
    }

    /** For a request that names no destination, and is the same whoever makes it. */
    @Nullable
    TunnelPair choosePairForPublicData(int turn, RouterInfo floodfill) {
        return pairFor(List.of(floodfill.contact()), new PathConflicts(), turn, turn + turn / 2);
    }

    private @Nullable TunnelPair pairFor(List<Contact> floodfills, PathConflicts conflicts, int turn, int inboundTurn) {
        Tunnel.Outbound out = pick(tunnels.outbound(), turn, floodfills, conflicts::permits);
        if (out != null && out.isJammed()) {
            out = Objects.requireNonNullElse(pick(tunnels.outbound(), turn + 1, floodfills, conflicts::permits), out);
        }
        Tunnel.Inbound in = pick(tunnels.inbound(), inboundTurn, floodfills, (tunnel, to) -> !tunnel.hasInnerHop(to));
        return out == null || in == null ? null : new TunnelPair(out, in, conflicts, floodfills);
    }

    /** Whether a request to this floodfill can take the outbound tunnel whose turn that is. */
    boolean reaches(int turn, RouterInfo floodfill) {
        TunnelPair usual = choosePair(new PathConflicts(), turn);
        TunnelPair pair = choosePair(new PathConflicts(), turn, floodfill);
        return usual != null && pair != null && pair.out.equals(usual.out);
    }

    boolean rulesOutATunnel(PathConflicts conflicts) {
        return tunnels.outbound().stream().anyMatch(conflicts::rulesOut);
    }

    void onNoRoute() {
        tunnels.onNoRoute();
    }

    /** In the order of their turns. */
    List<Tunnel.Outbound> outbound() {
        return tunnels.outbound();
    }

    boolean hasTunnels() {
        return !tunnels.outbound().isEmpty() && !tunnels.inbound().isEmpty();
    }

    /** The time to allow for a reply beyond {@link TunnelPair#expectedMillis}. */
    long marginMillis(TunnelPair pair) {
        return margin.millis(pair.out.queueDelayMillis() + pair.in.queueDelayMillis());
    }

    /**
     * Whether relays report a queue, or replies show one. Retries by streams do not count: stale leases also cause those, and need a lookup.
     */
    boolean isCrowded() {
        return tunnels.load().queueDelayMillis() > 0 || margin.areMostLate();
    }

    boolean hasSeenFailureRecently() {
        return tunnels.load().hasSeenFailureRecently();
    }

    boolean hasFailedRecently() {
        return tunnels.load().hasFailedRecently();
    }

    /** Whether all outbound tunnels have long queues. */
    boolean isJammed() {
        return tunnels.outbound().stream().allMatch(Tunnel.Outbound::isJammed);
    }

    /** Whether a lookup may send a request now: some tunnel's window for lookups has room, and it starves no stream. */
    boolean mayLookUp() {
        return tunnels.outbound().isEmpty() || tunnels.outbound().stream().anyMatch(TunnelRpcClient::hasRoomForLookup);
    }

    void onLookupWaiting(long millis) {
        tunnels.load().onLookupWaiting(millis);
    }

    /** Charges a lookup's request to its tunnel's window, until its reply comes. */
    CongestionWindow.Flight onAsked(TunnelPair pair) {
        Tunnel.Outbound charged = hasRoomForLookup(pair.out)
                ? pair.out
                : tunnels.outbound().stream()
                        .filter(TunnelRpcClient::hasRoomForLookup)
                        .findFirst()
                        .orElse(pair.out);
        return charged.window(Lane.LOOKUPS).onSent(CellFormat.MAX_DATAGRAM);
    }

    private static boolean hasRoomForLookup(Tunnel.Outbound tunnel) {
        return tunnel.window(Lane.LOOKUPS).hasRoom() && !tunnel.isRoomOverdue();
    }

    /** Whether it lately timed out, or is a card. */
    boolean isLastResort(RouterInfo floodfill) {
        return silent.has(floodfill.id().revealPrefix()) || isCard(floodfill);
    }

    /** A card has seen this router start, and could match that with a lookup. */
    boolean isCard(RouterInfo floodfill) {
        return disclosures.hasSeenStart(floodfill.contact()) || tunnels.couldUnmask(floodfill.contact());
    }

    boolean mayShowLookupTo(RouterInfo floodfill) {
        return !tunnels.couldUnmask(floodfill.contact());
    }

    /** Whether there are floodfills that hold records, and all of them {@linkplain Tunnels#couldUnmask could unmask} us. */
    public boolean mustAvoidEveryReplica(FloodfillTable table) {
        List<Contact> replicas = table.replicas(0, Replication.FARTHEST).stream()
                .map(RouterInfo::contact)
                .toList();
        return !replicas.isEmpty() && replicas.stream().allMatch(tunnels::couldUnmask);
    }

    void onSilent(long floodfill) {
        tunnels.load().onOverdue();
        silent.put(floodfill, true);
    }

    void onHeard(RouterInfo floodfill) {
        silent.remove(floodfill.id().revealPrefix());
    }

    ReturnAddress awaitReply(TunnelPair pair, Consumer<NetDbReply> listener) {
        var address = new ReturnAddress(pair.in.lease(), env.randomKey());
        awaitReply(pair, address, listener);
        return address;
    }

    void awaitReply(TunnelPair pair, ReturnAddress address, Consumer<NetDbReply> listener) {
        long expectedAt = env.now() + pair.expectedMillis();
        awaited.put(
                address.name(env.crypto()),
                new Awaited(address, new Parts(Parts.MAX_FOR_A_RECORD), expectedAt, listener));
    }

    /** Sends a request under a new ephemeral key, so that it is not linkable to any other. */
    void send(TunnelPair pair, RouterInfo floodfill, NetDbRequest request, TraceTag traceTag) {
        RequestEnvelope envelope = envelopeFor(floodfill);
        if (envelope == null) return;
        List<byte[]> parts = envelope.seal(request.toBytes());
        if (request instanceof NetDbRequest.Lookup || request instanceof NetDbRequest.FindAlias)
            post(pair, floodfill.contact(), parts, traceTag);
        else post(pair, floodfill, parts, traceTag);
    }

    /** Only lookups need 0-RTT, and the key for it would take room in the cell. */
    void post(TunnelPair pair, RouterInfo floodfill, List<byte[]> datagrams, TraceTag traceTag) {
        post(pair, floodfill.contact().withoutZeroRttKey(), datagrams, traceTag);
    }

    private void post(TunnelPair pair, Contact to, List<byte[]> datagrams, TraceTag traceTag) {
        for (Contact shown : pair.floodfills) pair.conflicts.add(pair.out, shown, env.now());
        for (byte[] datagram : datagrams) pair.out.post(to, datagram, traceTag);
    }

    /** Null if the floodfill's key is invalid. It is then treated like one that does not answer. */
    @Nullable
    RequestEnvelope envelopeFor(RouterInfo floodfill) {
        try {
            return new RequestEnvelope(env, floodfill.id());
        } catch (Malformed _) {
            return null;
        }
    }

    private static <T extends Tunnel> @Nullable T pick(
            List<T> tunnels, int turn, List<Contact> floodfills, BiPredicate<T, Contact> allowed) {
        T stalled = null;
        candidates:
        for (int i = 0; i < tunnels.size(); i++) {
            T tunnel = tunnels.get((turn + i) % tunnels.size());
            for (Contact floodfill : floodfills) {
                if (!allowed.test(tunnel, floodfill)) continue candidates;
            }
            if (!tunnel.isImpaired()) return tunnel;
            if (stalled == null) stalled = tunnel;
        }
        return stalled;
    }
}
