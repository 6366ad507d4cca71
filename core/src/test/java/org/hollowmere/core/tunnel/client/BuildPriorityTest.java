package org.hollowmere.core.tunnel.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.router.App;
import org.hollowmere.core.router.Machine;
import org.hollowmere.core.router.VirtualNetwork;
import org.junit.jupiter.api.Test;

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
}
