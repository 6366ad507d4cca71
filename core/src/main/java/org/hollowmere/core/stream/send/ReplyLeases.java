package org.hollowmere.core.stream.send;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.stream.schedule.StreamEnvironment;
import org.hollowmere.core.stream.wire.Ack;
import org.hollowmere.core.stream.wire.Cloves;
import org.hollowmere.core.tunnel.cell.Lease;
import org.hollowmere.core.tunnel.client.Tunnel;

/** The inbound tunnels that one peer is offered for its replies. No gateway that we send to is an inner hop of any. */
public final class ReplyLeases {
    /** A destination with more inbound tunnels than this is busy, and spreads its peers over them. */
    private static final int FEW_TUNNELS = 4;

    private static final int NOT_SENT = -1;

    private final StreamEnvironment env;
    private List<Tunnel.Inbound> offered = List.of();
    private List<Tunnel.Inbound> forTransfers = List.of();
    private boolean stale = true;
    private boolean confirmed;

    /** The counters of the first and last datagrams that carried these leases. An ACK of either confirms them. */
    private int firstCarrier = NOT_SENT;

    private int lastCarrier = NOT_SENT;

    ReplyLeases(StreamEnvironment env) {
        this.env = env;
    }

    /** Enough of a lease's id to tell it from its destination's others. */
    public static int shortId(Lease lease) {
        return (int) lease.id();
    }

    /**
     * The peer has looked up these leases. If all are current, they count as offered and confirmed. That keeps a
     * receipt in the smallest datagram, where two or three leases would double or triple it.
     */
    void onKnownToPeer(List<Integer> known) {
        if (!offered.isEmpty()) return;
        List<Tunnel.Inbound> current = env.tunnels().inbound().stream()
                .filter(tunnel -> known.contains(shortId(tunnel.lease())))
                .toList();
        if (current.size() != known.size()) return;
        offered = current;
        confirmed = true;
    }

    /** The peer is sending a transfer, so it is offered the tunnels for those. It keeps them while they last. Returns whether any is new. */
    boolean onTransfer() {
        List<Tunnel.Inbound> current = env.tunnels().forTransfers();
        if (forTransfers.containsAll(current)) return false;
        forTransfers = current;
        stale = true;
        return true;
    }

    boolean hasInnerHop(Contact gateway) {
        for (Tunnel.Inbound tunnel : offered) if (tunnel.hasInnerHop(gateway)) return true;
        return false;
    }

    /** Updates the offered leases for sending to {@code gateway}. Returns whether they changed. */
    boolean prepareFor(Contact gateway, Predicate<Tunnel> clearOfOtherGateways) {
        if (!stale && !hasInnerHop(gateway)) return false;
        stale = false;
        var candidates = new ArrayList<>(env.tunnels().inbound());
        if (candidates.size() > FEW_TUNNELS) Collections.shuffle(candidates, env.random());
        candidates.removeIf(tunnel -> tunnel.hasInnerHop(gateway));
        // One published lease stays among them, since the peer cannot look the others up.
        List<Tunnel.Inbound> unpublished = forTransfers.stream()
                .filter(tunnel -> tunnel.isInService() && !tunnel.hasInnerHop(gateway))
                .limit(Cloves.MAX_LEASES - 1)
                .toList();
        var next = new ArrayList<>(unpublished);
        candidates.stream()
                .filter(offered::contains)
                .limit(Cloves.MAX_LEASES - next.size())
                .forEach(next::add);
        candidates.addAll(0, unpublished);
        for (Tunnel.Inbound tunnel : candidates) {
            boolean wanted = next.size() < Cloves.MAX_LEASES && !next.contains(tunnel);
            if (wanted && clearOfOtherGateways.test(tunnel)) next.add(tunnel);
        }
        if (next.isEmpty() && !candidates.isEmpty()) next.add(candidates.getFirst());
        if (next.size() == offered.size() && next.containsAll(offered)) return false;
        offered = candidates.stream().filter(next::contains).toList();
        confirmed = false;
        lastCarrier = NOT_SENT;
        return true;
    }

    /** The leases that the peer is not known to have: all or none. */
    List<Lease> unconfirmed() {
        return confirmed
                ? List.of()
                : offered.stream().map(Tunnel.Inbound::lease).toList();
    }

    void onSent(int counter) {
        if (lastCarrier == NOT_SENT) firstCarrier = counter;
        lastCarrier = counter;
    }

    /** Returns whether this ACK newly confirms leases that are still current. */
    boolean onAck(Ack ack) {
        if (confirmed || lastCarrier == NOT_SENT || !(ack.covers(firstCarrier) || ack.covers(lastCarrier)))
            return false;
        confirmed = true;
        return !stale;
    }

    void onTunnelsChanged() {
        stale = true;
    }

    /** The offered tunnels that have left service. */
    List<Tunnel.Inbound> gone() {
        return offered.stream().filter(tunnel -> !tunnel.isInService()).toList();
    }

    /** The offered tunnels. If the peer can do with {@code anyOne}, only the one that should last longest. */
    Set<Tunnel.Inbound> toWatch(boolean anyOne) {
        if (!anyOne || offered.isEmpty()) return Set.copyOf(offered);
        return Set.of(Collections.max(
                offered,
                Comparator.comparing(Tunnel.Inbound::isInService)
                        .thenComparingLong(tunnel -> tunnel.lease().expiresAt())));
    }

    boolean isAllGone() {
        for (Tunnel.Inbound tunnel : offered) if (tunnel.isInService()) return false;
        return true;
    }

    /** Whether the peer may lack a lease that works. */
    boolean areOutdatedAtPeer() {
        return !confirmed || !offered.stream().allMatch(Tunnel::isInService);
    }

    void suspect() {
        offered.forEach(Tunnel::suspect);
    }
}
