package org.hollowmere.core.tunnel.client;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.link.Link;
import org.hollowmere.core.router.Intruder;
import org.hollowmere.core.router.VirtualNetwork;
import org.hollowmere.core.tunnel.cell.CellFormat;
import org.hollowmere.core.tunnel.cell.Nack;
import org.hollowmere.core.tunnel.cell.TunnelFrame;
import org.hollowmere.core.tunnel.path.PathPolicy;
import org.hollowmere.core.tunnel.path.RelayList;
import org.hollowmere.core.wire.Internet;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;

/** One pool of tunnels through a network's relays, with no destination above it. */
final class TunnelOwner extends Intruder implements Tunnels.Listener, TunnelObserver {
    final TunnelPool pool;
    final List<RelayList.Entry> relays = new ArrayList<>();
    final List<Long> nacked = new ArrayList<>();
    final List<Nack> nacks = new ArrayList<>();
    /** The types of frame that it acts as if it had never received. */
    final Set<Integer> ignored = new HashSet<>();
    /** For each build that has timed out, or whose tunnel never answered. */
    final List<Long> millisToTimeOut = new ArrayList<>();

    /** How often the list of relays has been read, which every try at a build does. */
    int timesListed;

    private final Map<Integer, Long> startedAt = new HashMap<>();
    private final CircuitManager circuits;

    /** Returns once all four tunnels are in service. */
    TunnelOwner(VirtualNetwork network, int upKbit) {
        super(network, network.newSubnet(), upKbit);
        network.relays.forEach(relay -> relays.add(new RelayList.Entry(relay.contact(), 8_000)));
        circuits = new CircuitManager(
                env,
                Internet.PUBLIC,
                links,
                () -> {
                    timesListed++;
                    return relays;
                },
                PathPolicy.LISTED);
        pool = new TunnelPool(circuits.env(), circuits, () -> 100, this, this);
        network.runUntil(() -> pool.outbound().size() + pool.inbound().size() == TunnelPool.MIN_TUNNELS);
    }

    /** As for another destination on the same router. */
    TunnelPool newPool() {
        return new TunnelPool(env, circuits, () -> 100, new TunnelObserver() {}, this);
    }

    /** The whole sample. */
    List<Contact> guards() {
        return circuits.savedGuards().contacts();
    }

    /** With frames of the largest size, which no tunnel sends. */
    void fillUplink(int frames) {
        for (int i = 0; i < frames; i++) {
            Link link = requireNonNull(links.dial(network.floodfills.get(i % 4).contact()));
            link.send(TunnelFrame.start(TunnelFrame.KEEPALIVE, 0)
                    .zeros(CellFormat.MAX_SIZE)
                    .toBytes());
        }
    }

    int buildsUnderWay() {
        return startedAt.size();
    }

    @Override
    public void onBuildStarted(int tunnel, boolean inbound, List<Contact> hops) {
        startedAt.put(tunnel, network.now());
    }

    @Override
    public void onBuildEnded(int tunnel, BuildResult result) {
        long start = requireNonNull(startedAt.remove(tunnel));
        if (result == BuildResult.TIMED_OUT) millisToTimeOut.add(network.now() - start);
    }

    @Override
    protected void onFrame(Link link, int type, WireReader body) throws Malformed {
        if (ignored.contains(type)) return;
        byte[] frame =
                new WireWriter().u8(type).bytes(body.bytes(body.remaining())).toBytes();
        circuits.onFrame(link, frame, 0, frame.length);
    }

    @Override
    public void onNack(long target, Nack nack, long waitMillis) {
        nacked.add(target);
        nacks.add(nack);
    }

    @Override
    public void onDatagram(byte[] datagram) {}

    @Override
    public void onTunnelsChanged() {}

    @Override
    public void onRoom() {}
}
