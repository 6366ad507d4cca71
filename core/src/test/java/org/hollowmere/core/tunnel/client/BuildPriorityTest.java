package org.hollowmere.core.tunnel.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.router.App;
import org.hollowmere.core.router.Machine;
import org.hollowmere.core.router.VirtualNetwork;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class BuildPriorityTest {
    private final VirtualNetwork network = new VirtualNetwork(4, 20);

    /** Where relays have room for few tunnels, a second for one destination is another's first. */
    @Test
    void destinationsThatOpenTogetherEachAskForOneTunnelEachWayFirst() {
        Machine home = network.relays.getFirst();
        List<App> apps = Stream.generate(() -> home.open(Seed.generate(network.random)))
                .limit(8)
                .toList();

        network.runUntil(() -> apps.stream().noneMatch(app -> app.paths.isEmpty()));
        assertThat(apps).allMatch(app -> app.paths.size() == 2);

        network.run(5_000);
        assertThat(apps)
                .allMatch(app -> app.tunnels().outbound().size() == 2
                        && app.tunnels().inbound().size() == 2);
    }

    /** The relays that are left have room for fewer than the eight tunnels that each destination wants. */
    @Test
    void allOfManyDestinationsAreReadyAfterARestartWithHalfOfTheNetworkDead() {
        var small = new VirtualNetwork(8, 14);
        Machine home = small.relays.getFirst();
        home.host();
        for (List<Machine> machines : List.of(small.floodfills, small.relays)) {
            for (int i = 1; i < machines.size(); i += 2) small.evict(machines.get(i).endpoint);
        }

        home.restart();
        List<App> apps = Stream.generate(() -> home.open(Seed.generate(small.random)))
                .limit(64)
                .toList();
        small.run(30_000);

        assertThat(apps).allMatch(app -> app.destination().isReady());
    }
}
