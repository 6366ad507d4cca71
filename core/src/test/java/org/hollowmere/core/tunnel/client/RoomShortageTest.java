package org.hollowmere.core.tunnel.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.link.Links;
import org.hollowmere.core.router.App;
import org.hollowmere.core.router.Machine;
import org.hollowmere.core.router.VirtualNetwork;
import org.hollowmere.core.tunnel.cell.Notice;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class RoomShortageTest {
    private final VirtualNetwork network = new VirtualNetwork(4, 12);
    private final Machine owner = network.relays.getFirst();
    private final App refused = owner.host();
    private final App sibling = owner.host();

    @BeforeEach
    void fillTheRelaysAndLoseATunnel() {
        network.run(40_000);
        limitRelays(1);
        ((OwnedTunnel) refused.tunnels().outbound().getFirst()).onLost();
        network.run(20_000);
    }

    @Test
    void aDestinationThatFindsNoRoomKeepsOneTunnelEachWayButItsPublishedLeases() {
        assertThat(refused.tunnelCounts()).containsExactly(1, 2, 1, 1);
        assertThat(refused.destination().isReady()).isTrue();
    }

    @Test
    void itStopsAskingForMore() {
        int builds = refused.paths.size();

        network.run(30_000);

        assertThat(refused.paths).hasSize(builds);
    }

    /** Their peers would otherwise see that they share a router. The full relays have asked for the outbound spares. */
    @Test
    void theRoutersOtherDestinationsKeepTheirInboundOnes() {
        assertThat(sibling.tunnelCounts()).containsExactly(1, 2, 1, 2);
    }

    @Test
    void butTheyGiveOutboundOnesBackOnceItHasNone() {
        ((OwnedTunnel) refused.tunnels().outbound().getFirst()).onLost();

        network.run(20_000);

        assertThat(sibling.tunnelCounts()).containsExactly(1, 2, 1, 2);
    }

    @Test
    void itHasTwoAgainWithinMinutesOfThereBeingRoom() {
        limitRelays(Links.NO_LIMIT);

        network.run(280_000);

        assertThat(refused.tunnelCounts()).containsExactly(2, 2, 2, 2);
    }

    @Test
    void orAsSoonAsItGetsATunnelWhoseRelaysHaveRoomToSpare() {
        limitRelays(Links.NO_LIMIT);
        ((OwnedTunnel) refused.tunnels().inbound().getFirst()).onLost();
        ((OwnedTunnel) refused.tunnels().inbound().getFirst()).onLost();

        network.run(30_000);

        assertThat(refused.tunnelCounts()).containsExactly(2, 2, 2, 2);
    }

    @Test
    void aSecondPoolThatWasRefusedIsBuiltBeforeItsFirstUseOnceThereIsRoom() {
        App late = owner.open(Seed.generate(network.random));
        network.run(60_000);
        limitRelays(Links.NO_LIMIT);

        network.run(60_000);

        assertThat(late.tunnelCounts()).containsExactly(2, 2, 2, 2);
    }

    @Test
    @ExpectedToFail("journal/bugs/floodfill-at-its-limit-sheds-tunnels.md")
    void noHopLeavesIfTheFloodfillsHaveNoRoomEither() {
        var full = new VirtualNetwork(4, 12);
        Machine router = full.relays.getFirst();
        List<App> apps = List.of(router.host(), router.host());
        full.run(40_000);
        Stream.concat(full.floodfills.stream(), full.relays.stream())
                .forEach(relay -> relay.router().limitUplink(1));
        full.run(120_000);

        assertThat(apps).noneMatch(app -> app.notices.contains(Notice.Kind.LEAVING));
    }

    /** Every path begins at one of these. A floodfill with no room for its replies would shed its tunnels. */
    private void limitRelays(int kbit) {
        network.relays.forEach(relay -> relay.router().limitUplink(kbit));
    }
}
