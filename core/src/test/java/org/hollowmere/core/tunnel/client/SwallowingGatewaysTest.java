package org.hollowmere.core.tunnel.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.hollowmere.core.router.App;
import org.hollowmere.core.router.VirtualNetwork;
import org.hollowmere.core.tunnel.relay.EndpointHop;
import org.hollowmere.core.tunnel.relay.RelayInstruments;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All of a destination's gateways have served it well, and then answer echoes and pass on nothing else. */
@Tag("slow")
class SwallowingGatewaysTest {
    private final VirtualNetwork network = new VirtualNetwork(8, 24);
    private final App victim = network.relays.getFirst().host();

    /** Tunnels that keep passing are tested seldom. */
    @ParameterizedTest
    @ValueSource(ints = {0, 8, 16})
    void theyAreReplacedWellBeforeAWaitingMessageFails(int secondsAfterTheLastTest) {
        letEveryTunnelPassOften();
        network.run(1_000L * secondsAfterTheLastTest);
        assertThat(millisToReplace(swallow())).isLessThan(30_000);
    }

    /** Each new tunnel loses its loops with the old ones, and its loss used to excuse them. */
    @Test
    void newOutboundTunnelsDoNotKeepTakingTheBlame() {
        letEveryTunnelPassOften();
        List<Tunnel.Inbound> tunnels = swallow();
        List.copyOf(victim.tunnels().outbound()).forEach(tunnel -> ((OwnedTunnel) tunnel).onLost());
        assertThat(millisToReplace(tunnels)).isLessThan(20_000);
    }

    private void letEveryTunnelPassOften() {
        for (int second = 0; second < 64; second++, network.run(1_000)) {
            victim.tunnels().inbound().forEach(Tunnel::suspect);
            victim.tunnels().outbound().forEach(Tunnel::suspect);
        }
    }

    private List<Tunnel.Inbound> swallow() {
        List<Tunnel.Inbound> tunnels = victim.tunnels().inbound();
        Stream.concat(network.relays.stream(), network.floodfills.stream())
                .filter(relay -> tunnels.stream()
                        .anyMatch(in ->
                                in.lease().gateway().id().equals(relay.contact().id())))
                .forEach(gateway -> gateway.conduct = new RelayInstruments() {
                    @Override
                    public void forward(Onward onward, byte[] buffer, int offset, int length) {
                        if (length == 0 || onward instanceof EndpointHop) onward.send(buffer, offset, length);
                    }
                });
        return tunnels;
    }

    private long millisToReplace(List<Tunnel.Inbound> tunnels) {
        long start = network.now();
        network.runUntil(() -> tunnels.stream().noneMatch(Tunnel::isInService));
        return network.now() - start;
    }
}
