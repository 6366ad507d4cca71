package org.hollowmere.core.tunnel.relay;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.router.App;
import org.hollowmere.core.router.Machine;
import org.hollowmere.core.router.VirtualNetwork;
import org.hollowmere.core.tunnel.cell.BuildReply;
import org.hollowmere.core.tunnel.cell.Onion;
import org.hollowmere.core.tunnel.cell.RateClass;
import org.hollowmere.core.tunnel.client.OwnedTunnel;
import org.hollowmere.core.tunnel.client.Tunnel;
import org.hollowmere.core.wire.Malformed;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** An attacker takes all the reservations that a relay will give, from several subnets, and does not use them. */
@Tag("slow")
class SquatterTest {
    private final VirtualNetwork network = new VirtualNetwork(4, 12);

    @Test
    void largeTunnelsLeaveRoomForSmallOnes() throws Malformed {
        Machine relay = network.relays.getFirst();
        squat(relay, RateClass.HOT);
        squat(relay, RateClass.BUSY);
        assertThat(relay.router().status().reservedShare()).isBetween(0.4, 0.5);
        assertThat(build(relay)).isInstanceOf(BuildReply.Accepted.class);
    }

    /** Owners give outbound spares back by their own choice, and the squatters then take those places too. */
    @Test
    void fullRelaysRefuseBuildsAndKeepEveryIdleTunnelThatIsNeeded() throws Malformed {
        App owner = network.relays.getLast().host();
        network.run(30_000);
        List<Tunnel.Outbound> outbound = List.copyOf(owner.tunnels().outbound());
        List<Tunnel.Inbound> inbound = List.copyOf(owner.tunnels().inbound());
        List<Machine> hops = Stream.concat(outbound.stream(), Stream.of(inbound.getFirst()))
                .flatMap(tunnel -> hopsOf(tunnel).stream())
                .distinct()
                .toList();
        for (int round = 0; round < 2; round++, network.run(10_000)) {
            for (Machine hop : hops) squat(hop, RateClass.CHAT);
        }
        for (Machine hop : hops) assertThat(build(hop)).isInstanceOf(BuildReply.Refused.class);
        network.run(1_000);
        assertThat(outbound).anyMatch(Tunnel::isInService);
        assertThat(inbound).allMatch(Tunnel::isInService);
    }

    private List<Machine> hopsOf(Tunnel tunnel) {
        List<Contact> path = ((OwnedTunnel) tunnel).circuit.hops;
        List<Machine> hops = Stream.concat(network.floodfills.stream(), network.relays.stream())
                .filter(relay -> path.stream()
                        .anyMatch(hop -> hop.id().equals(relay.contact().id())))
                .toList();
        assertThat(hops).hasSize(Onion.HOPS);
        return hops;
    }

    /** Each subnet asks for more than its quota. */
    private void squat(Machine relay, RateClass rateClass) throws Malformed {
        var squatters = new ArrayList<HostileOwner>();
        for (int subnet = 0; subnet < 4; subnet++) squatters.add(new HostileOwner(network, relay));
        for (int tunnel = 0; tunnel < 130; tunnel++) {
            for (HostileOwner squatter : squatters) squatter.request(null, rateClass);
            network.run(20);
        }
        network.run(200);
    }

    private BuildReply build(Machine relay) throws Malformed {
        var owner = new HostileOwner(network, relay);
        owner.request(null);
        return owner.awaitAnswer();
    }
}
