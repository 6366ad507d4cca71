package org.hollowmere.core.tunnel.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.router.App;
import org.hollowmere.core.router.Machine;
import org.hollowmere.core.router.VirtualNetwork;
import org.hollowmere.core.tunnel.cell.Notice;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class NearlyFullRelaysTest {
    private final VirtualNetwork network = new VirtualNetwork(4, 12);
    private final Machine owner = network.relays.getFirst();
    private final App earlier = owner.host();
    private App app = earlier;
    private List<Contact> guards = List.of();

    @BeforeEach
    void takeFourFifthsOfTheRoomAndOpenADestination() throws ReflectiveOperationException {
        network.run(40_000);
        guards = owner.guards();
        reserveAtEveryRelay(650);
        app = owner.host();
        network.run(30_000);
    }

    @Test
    void itTakesOneTunnelEachWayInEachPoolAndThatIsEnough() throws Exception {
        assertThat(app.tunnelCounts()).containsExactly(1, 1, 1, 1);

        app.tell(earlier, new byte[] {1});
        earlier.tell(app, new byte[] {2});

        assertThat(app.received).containsExactly(new byte[] {2});
    }

    @Test
    void itDrawsNoGuardForItsSpareTunnels() {
        assertThat(owner.guards()).isEqualTo(guards);
    }

    @Test
    void aPoolThatFindsNoRouteTakesTwo() {
        app.tunnels().onNoRoute();
        network.run(10_000);

        assertThat(app.tunnelCounts()).containsExactly(2, 2, 1, 1);
    }

    @Test
    void onlyOutboundSparesGiveWayToAFullRelay() {
        assertThat(earlier.tunnelCounts()).allMatch(count -> count >= 2);
        List<Tunnel.Inbound> leases = List.copyOf(earlier.tunnels().inbound());
        for (int asked = 0; asked < 2; asked++, network.run(10_000)) {
            Stream.concat(earlier.tunnels().outbound().stream(), leases.stream())
                    .toList()
                    .forEach(this::askFor);
        }

        assertThat(earlier.tunnels().outbound()).hasSize(1);
        assertThat(earlier.tunnels().inbound()).isEqualTo(leases);
    }

    @Test
    void andNeverTheOneThatWasBuiltForWantOfARoute() {
        Tunnel.Outbound first = app.tunnels().outbound().getFirst();
        app.tunnels().onNoRoute();
        network.run(10_000);
        Tunnel.Outbound second = app.tunnels().outbound().getLast();

        askFor(second);
        assertThat(app.tunnels().outbound()).containsExactly(first, second);
        askFor(first);
        network.run(10_000);
        assertThat(app.tunnels().outbound()).containsExactly(second);
    }

    @Test
    void aPoolIsStarvedOnlyWhenItsLastTunnelCannotBeReplaced() {
        ((OwnedTunnel) app.tunnels().outbound().getFirst()).onLost();
        assertThat(app.tunnels().isStarved()).isFalse();
        network.run(5_000);
        assertThat(app.tunnels().outbound()).hasSize(1);

        ((OwnedTunnel) app.tunnels().outbound().getFirst()).onLost();
        Stream.concat(network.floodfills.stream(), network.relays.stream())
                .forEach(relay -> relay.router().limitUplink(1));
        network.run(10_000);

        assertThat(app.tunnels().isStarved()).isTrue();
    }

    private void askFor(Tunnel tunnel) {
        ((OwnedTunnel) tunnel).onNotice(new Notice(Notice.Kind.FULL), guards.getFirst());
    }

    private void reserveAtEveryRelay(int tunnels) throws ReflectiveOperationException {
        for (Machine relay : network.floodfills) relay.reserveTunnels(tunnels);
        for (Machine relay : network.relays) relay.reserveTunnels(tunnels);
    }
}
