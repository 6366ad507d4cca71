package org.hollowmere.core.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.hollowmere.core.tunnel.Tunnel;
import org.hollowmere.core.tunnel.Tunnels;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RedrawTest {
    @ParameterizedTest
    @CsvSource({"12, true", "44, false"})
    void gatewaysAreDrawnAgainAfterALossOnlyInAVerySmallNetwork(int relays, boolean again) {
        var town = new Town(4, relays);
        Machine home = town.relays.getFirst();
        Tunnels tunnels = ((HostedDestination) home.host().destination()).pool();
        town.run(2_000);
        Tunnel.Inbound doomed = tunnels.inbound().getFirst();
        town.cutOff.add(doomed.lease().gateway().endpoint());
        town.runUntil(() -> !doomed.isInService());
        town.run(5_000);

        List<Tunnel.Inbound> repaired = tunnels.inbound();
        town.run(25_000);
        assertThat(repaired).hasSize(2).allMatch(tunnel -> tunnel.isInService() != again);

        town.run(20_000);
        List<Tunnel.Inbound> settled = tunnels.inbound();
        town.run(30_000);
        assertThat(settled).hasSize(2).allMatch(Tunnel::isInService);
    }
}
