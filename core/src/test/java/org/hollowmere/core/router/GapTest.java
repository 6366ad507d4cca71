package org.hollowmere.core.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.tunnel.client.TraceTag;
import org.hollowmere.core.tunnel.client.Tunnel;
import org.hollowmere.core.tunnel.client.Tunnels;
import org.hollowmere.core.wire.Endpoint;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Relays that are alive, and cannot reach each other. */
@Tag("slow")
class GapTest {
    private final VirtualNetwork network = new VirtualNetwork(12, 48);
    private final App site = network.relays.get(0).host();
    private final App visitor = network.relays.get(1).host();

    @Test
    void aSenderWhoseEndpointsReachNoneOfThePeersGatewaysBuildsAnotherTunnel() throws Refused {
        separate(visitor.callingTunnels(), site.tunnels());

        assertThat(visitor.tell(site, new byte[100])).isLessThan(30_000);
    }

    @Test
    void soDoesAPeerWhoseAnswersCannotPass() throws Refused {
        separate(site.tunnels(), visitor.callingTunnels());

        assertThat(visitor.tell(site, new byte[100])).isLessThan(30_000);
    }

    /** A hostile peer can name gateways that no endpoint reaches. */
    @Test
    void aPeerCannotMakeItDrawPathsAtWill() throws Refused {
        network.run(10_000);
        Set<Endpoint> gateways = gatewaysOf(site.tunnels());
        List<Endpoint> middles =
                site.paths.stream().map(path -> path.get(1).endpoint()).toList();
        network.hasGap = (from, to) -> gateways.contains(to) && !middles.contains(from);
        int before = visitor.paths.size();

        for (int i = 0; i < 10; i++) visitor.connect(site).send(new Message(new byte[100]));
        network.run(50_000);

        assertThat(visitor.paths.size() - before).isBetween(1, 10);
    }

    /** As behind a NAT that does not turn packets for its own public address round. */
    @Test
    void anEndpointThatIsAlsoTheGatewayNeedsNoHairpin() {
        network.hasGap = Endpoint::equals;
        List<App> owners = network.relays.stream()
                .skip(2)
                .limit(12)
                .map(Machine::hostUnpublished)
                .toList();
        int tried = 0;
        for (App from : owners) {
            for (App to : owners) {
                Tunnel.Outbound out = from.tunnels().outbound().getFirst();
                Tunnel.Inbound in = to.tunnels().inbound().getFirst();
                if (!out.endpoint().id().equals(in.lease().gateway().id())) continue;
                long sentAt = network.now();
                out.send(in.lease(), new byte[64], TraceTag.of(TraceTag.Purpose.PROBE));
                network.run(1_000);
                assertThat(((HostedDestination) to.destination()).heardPeerAt()).isGreaterThan(sentAt);
                tried++;
            }
        }
        assertThat(tried).isPositive();
    }

    private void separate(Tunnels sender, Tunnels receiver) {
        network.run(10_000);
        Set<Endpoint> endpoints = sender.outbound().stream()
                .map(tunnel -> tunnel.endpoint().endpoint())
                .collect(Collectors.toSet());
        Set<Endpoint> gateways = gatewaysOf(receiver);
        network.hasGap = (from, to) -> (endpoints.contains(from) && gateways.contains(to))
                || (endpoints.contains(to) && gateways.contains(from));
    }

    private static Set<Endpoint> gatewaysOf(Tunnels tunnels) {
        return tunnels.inbound().stream()
                .map(tunnel -> tunnel.lease().gateway().endpoint())
                .collect(Collectors.toSet());
    }
}
