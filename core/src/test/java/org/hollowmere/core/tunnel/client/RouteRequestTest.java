package org.hollowmere.core.tunnel.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.router.VirtualNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Roles have moved, so that the guards of all outbound tunnels have seen where a message goes. */
class RouteRequestTest {
    private final VirtualNetwork network = new VirtualNetwork(4, 24);
    private final TunnelOwner owner = new TunnelOwner(network, 100_000);
    private final PathConflicts conflicts = new PathConflicts();
    private final RouteRequest request =
            new RouteRequest(conflicts, owner.pool.inbound().getFirst().lease().gateway());

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void anotherGuardOfTheSampleIsUsedThoughItHasFailedMoreThanTheOthers(int spares) {
        owner.pool.keepSpares(spares);
        network.run(5_000);
        List<Contact> sample = owner.guards();
        owner.pool.outbound().forEach(tunnel -> showTo(circuitOf(tunnel).hops.getFirst()));
        for (Tunnel tunnel : owner.pool.inbound()) {
            for (int build = 0; build < 10; build++)
                circuitOf(tunnel).guard.onBuildEnded(false, circuitOf(tunnel).hops);
        }
        assertThat(owner.pool.outbound()).noneMatch(request::isMetBy);

        keepAsking(3);

        assertThat(owner.pool.outbound()).hasSize(2).anyMatch(request::isMetBy);
        assertThat(owner.guards()).isEqualTo(sample);
    }

    @Test
    void noGuardIsDrawnAndNoTunnelReplacedIfTheWholeSampleIsRuledOut() {
        List<Contact> sample = owner.guards();
        List<Tunnel.Outbound> before = owner.pool.outbound();
        sample.forEach(this::showTo);

        keepAsking(20);

        assertThat(owner.guards()).isEqualTo(sample);
        assertThat(before).allMatch(Tunnel::isInService);
    }

    private void showTo(Contact relay) {
        conflicts.add(owner.pool.outbound().getFirst(), relay, network.now());
    }

    private void keepAsking(int seconds) {
        for (int second = 0; second < seconds; second++) {
            if (owner.pool.outbound().stream().noneMatch(request::isMetBy)) owner.pool.request(request);
            network.run(1_000);
        }
    }

    private static Circuit circuitOf(Tunnel tunnel) {
        return ((OwnedTunnel) tunnel).circuit;
    }
}
