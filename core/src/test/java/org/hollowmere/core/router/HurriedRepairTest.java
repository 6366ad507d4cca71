package org.hollowmere.core.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.tunnel.cell.Notice;
import org.hollowmere.core.tunnel.client.OwnedTunnel;
import org.hollowmere.core.tunnel.client.TraceTag;
import org.hollowmere.core.tunnel.client.Tunnel;
import org.hollowmere.core.tunnel.client.TunnelPool;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What a pool does to be without tunnels only briefly, and how many middle hops that shows its guards to. */
@Tag("slow")
class HurriedRepairTest {
    private final VirtualNetwork network = new VirtualNetwork(4, 26);
    private final Machine home = network.relays.getFirst();

    @Test
    void theHopsOfOneTunnelCanHaveOnlyOnePathDrawn() {
        App alice = settled();
        int builds = alice.paths.size();

        askToLeave(alice.tunnels().outbound().getFirst());
        network.run(3_000);

        assertThat(alice.paths).hasSize(builds + 1);
    }

    @Test
    void aPoolThatHasLostBothTriesFourPathsAndUsesTheFirstBeforeItsEcho() {
        App alice = settled();
        List<Tunnel.Outbound> old = alice.tunnels().outbound();
        int builds = alice.paths.size();

        old.forEach(HurriedRepairTest::askToLeave);
        alice.notices.clear();
        network.runUntil(() -> !old.containsAll(alice.tunnels().outbound()));

        assertThat(alice.notices).doesNotContain(Notice.Kind.ECHO);
        assertThat(alice.paths).hasSize(builds + 4);
        network.run(3_000);
        assertThat(((TunnelPool) alice.tunnels()).count(false)).isEqualTo(2);
    }

    @Test
    void aRouterThatIsShortOfCpuHurriesNothing() {
        App alice = settled();
        List<Tunnel.Outbound> old = alice.tunnels().outbound();
        int builds = alice.paths.size();
        for (int report = 0; report < 3; report++) home.router().reportLag(10_000);

        old.forEach(HurriedRepairTest::askToLeave);
        alice.notices.clear();
        network.runUntil(() -> !old.containsAll(alice.tunnels().outbound()));

        assertThat(alice.notices).contains(Notice.Kind.ECHO);
        assertThat(alice.paths).hasSize(builds + 1);
    }

    @Test
    void aRelayThatHasNarrowedBelowItsReservationsAsksTunnelsToLeaveBeforeItHasAQueue() throws Exception {
        Tunnel tunnel = settled().tunnels().inbound().getFirst();
        Machine middle = Stream.concat(network.relays.stream(), network.floodfills.stream())
                .filter(relay -> relay.endpoint.equals(hopsOf(tunnel).get(1).endpoint()))
                .findFirst()
                .orElseThrow();
        middle.fillWithTunnels();

        middle.findUplinkToBe(2_000);
        tunnel.suspect();
        network.run(500);

        assertThat(tunnel.isFailing()).isTrue();
    }

    @Test
    void aPublicRouterBuildsNothingThroughAGuardThatHasStalled() {
        App alice = settled();
        Tunnel.Outbound tunnel = alice.tunnels().outbound().getFirst();
        Contact guard = hopsOf(tunnel).getFirst();
        network.cutOff.add(guard.endpoint());
        tunnel.send(alice.tunnels().inbound().getFirst().lease(), new byte[16], TraceTag.of(TraceTag.Purpose.PROBE));
        network.runUntil(tunnel::isStalled);

        assertThat(home.host().paths).noneMatch(path -> path.getFirst().id().equals(guard.id()));
    }

    /** Whoever knows the address can find both gateways, and knock them out. */
    @Test
    void aHiddenAddressThatHasLostBothDrawsOnlyTwoPaths() {
        App alice = hidden();
        int builds = alice.paths.size();

        alice.tunnels().inbound().forEach(HurriedRepairTest::askToLeave);
        network.run(900);

        assertThat(alice.paths).hasSize(builds + 2);
    }

    private App settled() {
        App app = home.host();
        network.run(20_000);
        return app;
    }

    private App hidden() {
        Machine server = network.join(network.bootstrap());
        server.becomeHiddenServer();
        App app = server.host();
        network.run(20_000);
        return app;
    }

    private static void askToLeave(Tunnel tunnel) {
        ((OwnedTunnel) tunnel)
                .onNotice(new Notice(Notice.Kind.LEAVING), hopsOf(tunnel).getLast());
    }

    private static List<Contact> hopsOf(Tunnel tunnel) {
        return ((OwnedTunnel) tunnel).circuit.hops;
    }
}
