package org.hollowmere.core.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.stream.Stream;
import org.hollowmere.core.tunnel.cell.Notice;
import org.hollowmere.core.tunnel.client.OwnedTunnel;
import org.hollowmere.core.tunnel.client.TraceTag;
import org.hollowmere.core.tunnel.client.Tunnel;
import org.hollowmere.core.tunnel.client.TunnelPool;
import org.hollowmere.core.wire.Endpoint;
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
    void aPublicRouterBuildsNothingThroughAGuardThatHasStalled() {
        App alice = settled();
        Tunnel.Outbound tunnel = alice.tunnels().outbound().getFirst();
        Contact guard = hopsOf(tunnel).getFirst();
        network.cutOff.add(guard.endpoint());
        tunnel.send(alice.tunnels().inbound().getFirst().lease(), new byte[16], TraceTag.of(TraceTag.Purpose.PROBE));
        network.runUntil(tunnel::isStalled);

        assertThat(home.host().paths).noneMatch(path -> path.getFirst().id().equals(guard.id()));
    }

    @Test
    void aPopularPublicAddressHasUnpublishedSparesThatTakeOverAtOnce() throws Refused {
        App alice = madePopular(settled());
        List<Tunnel.Inbound> old = alice.tunnels().inbound();
        assertThat(alice.published).allMatch(leaseSet -> leaseSet.leases().size() <= 2);

        old.forEach(HurriedRepairTest::askToLeave);

        assertThat(alice.tunnels().inbound()).hasSize(2).doesNotContainAnyElementsOf(old);
    }

    @Test
    void aPopularHiddenAddressDrawsNoPathForSpares() throws Refused {
        App alice = hidden();
        int builds = alice.paths.size();

        assertThat(madePopular(alice).paths).hasSize(builds);
    }

    /** They hold still until they are in both tunnels, and then fail every one that they are in. */
    @Test
    void aTenthOfTheRelaysGainFewMiddleHopsByMakingAPoolHurry() {
        App alice = hidden();
        Set<Endpoint> hostile =
                network.relays.stream().limit(3).map(relay -> relay.endpoint).collect(Collectors.toSet());
        int builds = alice.paths.size();
        var served = new HashSet<Tunnel>();
        for (int expiry = 0; expiry < 60; expiry++) {
            List<Tunnel.Outbound> pair = alice.tunnels().outbound();
            boolean attack = pair.stream().allMatch(tunnel -> hasAny(tunnel, hostile));
            if (!attack) ((OwnedTunnel) pair.get(network.random.nextInt(pair.size()))).onRolesChanged();
            for (int step = 0; step < 300; step++, network.run(5)) {
                for (Tunnel tunnel : alice.tunnels().outbound()) {
                    served.add(tunnel);
                    if (attack && hasAny(tunnel, hostile) && !tunnel.isFailing()) askToLeave(tunnel);
                }
            }
        }

        int needed = served.size() - 2;
        assertThat(alice.paths.size() - builds).isBetween(needed, needed * 3 / 2);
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

    private App madePopular(App app) throws Refused {
        Stream stream = network.relays.getLast().hostUnpublished().connect(app);
        for (int step = 0; step < 200; step++, network.run(100)) stream.send(new Message(new byte[100]));
        return app;
    }

    private static void askToLeave(Tunnel tunnel) {
        ((OwnedTunnel) tunnel)
                .onNotice(new Notice(Notice.Kind.LEAVING), hopsOf(tunnel).getLast());
    }

    private static boolean hasAny(Tunnel tunnel, Set<Endpoint> relays) {
        return hopsOf(tunnel).stream().anyMatch(hop -> relays.contains(hop.endpoint()));
    }

    private static List<Contact> hopsOf(Tunnel tunnel) {
        return ((OwnedTunnel) tunnel).circuit.hops;
    }
}
