package org.hollowmere.core.tunnel.client;

import java.util.ArrayList;
import java.util.List;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.link.Link;
import org.hollowmere.core.router.Intruder;
import org.hollowmere.core.router.VirtualNetwork;
import org.hollowmere.core.tunnel.cell.Nack;
import org.hollowmere.core.tunnel.path.RelayList;
import org.hollowmere.core.wire.Internet;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;

/** One pool of tunnels through a network's relays, with no destination above it. */
final class TunnelOwner extends Intruder implements Tunnels.Listener {
    final TunnelPool pool;
    final List<Long> nacked = new ArrayList<>();
    private final CircuitManager circuits;

    /** Returns once all four tunnels are in service. */
    TunnelOwner(VirtualNetwork network, int upKbit) {
        super(network, network.newSubnet(), upKbit);
        List<RelayList.Entry> relays = network.relays.stream()
                .map(relay -> new RelayList.Entry(relay.contact(), 8_000))
                .toList();
        circuits = new CircuitManager(env, Internet.PUBLIC, links, () -> relays);
        pool = new TunnelPool(circuits, () -> 100, new TunnelObserver() {}, this);
        network.runUntil(() -> pool.outbound().size() + pool.inbound().size() == TunnelPool.MIN_TUNNELS);
    }

    /** The whole sample. */
    List<Contact> guards() {
        return circuits.savedGuards().contacts();
    }

    @Override
    protected void onFrame(Link link, int type, WireReader body) throws Malformed {
        byte[] frame =
                new WireWriter().u8(type).bytes(body.bytes(body.remaining())).toBytes();
        circuits.onFrame(link, frame, 0, frame.length);
    }

    @Override
    public void onNack(long target, Nack nack, long waitMillis) {
        nacked.add(target);
    }

    @Override
    public void onDatagram(byte[] datagram) {}

    @Override
    public void onTunnelsChanged() {}

    @Override
    public void onRoom() {}
}
