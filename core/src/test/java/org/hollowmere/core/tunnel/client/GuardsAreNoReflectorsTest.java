package org.hollowmere.core.tunnel.client;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import org.hollowmere.core.link.Link;
import org.hollowmere.core.link.Links;
import org.hollowmere.core.router.Intruder;
import org.hollowmere.core.router.VirtualNetwork;
import org.hollowmere.core.tunnel.cell.RateClass;
import org.hollowmere.core.tunnel.cell.TunnelFrame;
import org.hollowmere.core.tunnel.path.PathPolicy;
import org.hollowmere.core.tunnel.path.RelayList;
import org.hollowmere.core.wire.Internet;
import org.junit.jupiter.api.Test;

/** If guards took the reflectors' places, a floodfill that got no trains would know that the router has a destination. */
class GuardsAreNoReflectorsTest {
    private final VirtualNetwork network = new VirtualNetwork(4, 24);
    private final Intruder router = new Intruder(network, network.newSubnet(), Links.NO_LIMIT);

    @Test
    void trainsGoToFloodfillsAndNeverToGuards() {
        List<RelayList.Entry> relays = network.relays.stream()
                .map(relay -> new RelayList.Entry(relay.contact(), 8_000))
                .toList();
        var circuits = new CircuitManager(router.env, Internet.PUBLIC, router.links, () -> relays, PathPolicy.LISTED);
        circuits.reviewRoles();
        circuits.guards().choose(RateClass.CHAT, 4, _ -> 0); // Draws them.
        List<Link> guards = relays.stream()
                .map(relay -> circuits.guards().chooseAmong(relay.contact()::equals))
                .filter(Objects::nonNull)
                .map(guard -> requireNonNull(guard.link()))
                .toList();
        assertThat(guards).hasSizeGreaterThanOrEqualTo(3);
        assertThat(largePacketsWhileUsing(guards)).isZero();
        assertThat(largePacketsWhileUsing(
                        network.floodfills.stream().map(router::dial).toList()))
                .isPositive();
    }

    private long largePacketsWhileUsing(List<Link> links) {
        List<VirtualNetwork.Packet> packets = network.capture();
        for (int second = 0; second < 10; second++, network.run(1_000))
            links.forEach(link -> link.send(TunnelFrame.bare(TunnelFrame.KEEPALIVE, 0)));
        return packets.stream()
                .filter(packet -> packet.from().equals(router.endpoint))
                .filter(packet -> packet.bytes().length > 1_000 && !Links.isHandshake(packet.bytes()))
                .count();
    }
}
