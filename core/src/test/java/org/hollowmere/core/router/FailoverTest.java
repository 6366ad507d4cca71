package org.hollowmere.core.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.stream.Stream;
import org.hollowmere.core.time.RestartTimers;
import org.hollowmere.core.tunnel.cell.Lease;
import org.hollowmere.core.tunnel.cell.Notice;
import org.hollowmere.core.tunnel.client.OwnedTunnel;
import org.hollowmere.core.tunnel.client.TraceTag;
import org.hollowmere.core.tunnel.client.Tunnel;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A relay stops answering. */
@Tag("slow")
class FailoverTest {
    private final VirtualNetwork network = new VirtualNetwork(4, 24);
    private final Machine home = network.relays.getFirst();
    private final App alice = home.host();

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void aStalledTunnelIsAvoidedAtOnceAndSoonReplaced(int hop) {
        Tunnel.Outbound tunnel = alice.tunnels().outbound().getFirst();
        Contact relay = pathOf(alice, tunnel).get(hop);
        network.run(6_000);
        network.cutOff.add(relay.endpoint());
        // What makes an owner suspect a tunnel. One that worked a moment ago is not sent an echo as well.
        tunnel.send(alice.tunnels().inbound().getFirst().lease(), new byte[16], TraceTag.of(TraceTag.Purpose.PROBE));
        tunnel.suspect();
        long since = network.now();
        network.runUntil(tunnel::isStalled);
        assertThat(network.now() - since).isLessThan(700);
        assertThat(alice.tunnels().outbound().getFirst()).isNotSameAs(tunnel);

        network.runUntil(() -> !tunnel.isInService());

        assertThat(network.now() - since)
                .as("replaced before the link gives up")
                .isLessThan(2_500);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void suspicionAloneFindsAStallInATunnelThatHasBeenIdle(int hop) {
        App quiet = network.relays.getLast().hostUnpublished();
        network.run(20_000);
        network.runUntil(() -> network.now() - quiet.lastSentAt > 6_000); // One that has just worked is sent no echo.
        Tunnel.Outbound tunnel = quiet.tunnels().outbound().getFirst();
        network.cutOff.add(pathOf(quiet, tunnel).get(hop).endpoint());
        tunnel.suspect();
        long since = network.now();
        network.runUntil(tunnel::isStalled);
        assertThat(network.now() - since).isLessThan(700);
    }

    @Test
    void whenEveryPublishedLeaseHasStalledTheFirstReplacementIsPublishedAtOnce() {
        network.run(20_000);
        network.runUntil(() -> alice.lastSentAt == network.now()); // The next renewal is then 7 s away.
        List<Tunnel.Inbound> old = alice.tunnels().inbound();
        for (Tunnel.Inbound tunnel : old) {
            ((OwnedTunnel) tunnel)
                    .onNotice(new Notice(Notice.Kind.LEAVING), tunnel.lease().gateway());
        }

        network.runUntil(() -> !old.containsAll(alice.tunnels().inbound()));
        Lease replacement = alice.tunnels().inbound().getFirst().lease();
        network.run(RestartTimers.MAX_PUBLICATION_DELAY + 10);

        assertThat(alice.leaseSet().leases()).contains(replacement);
    }

    @Test
    void aFailingTunnelIsReplacedByTheQuickerOfTwoBuilds() {
        network.run(20_000);
        Tunnel.Outbound failing = alice.tunnels().outbound().getFirst();
        int builds = alice.paths.size();

        ((OwnedTunnel) failing).onNotice(new Notice(Notice.Kind.LEAVING), failing.endpoint());
        network.run(20);
        assertThat(alice.paths).hasSize(builds + 2);

        network.run(3_000);
        assertThat(alice.tunnels().outbound()).hasSize(2).doesNotContain(failing);
    }

    @Test
    void aPopularAddressAddsAThirdLeaseWhenItNextReplacesOne() throws Refused {
        Stream stream = network.relays.getLast().hostUnpublished().connect(alice);
        for (int step = 0; step < 300; step++, network.run(100)) stream.send(new Message(new byte[100]));

        ((OwnedTunnel) alice.tunnels().inbound().getFirst()).onRolesChanged();
        network.run(10_000);

        assertThat(alice.leaseSet().leases()).hasSize(3);
    }

    @Test
    void aGatewayWithAQueueBehindAStallDoesNotSayThatItIsBusy() {
        App bob = home.hostUnpublished();
        network.run(6_000);
        Lease lease = alice.tunnels().inbound().getFirst().lease();
        Contact middle = ((OwnedTunnel) alice.tunnels().inbound().getFirst()).circuit.hops.get(1);
        Tunnel.Outbound out = bob.tunnels().outbound().stream()
                .filter(tunnel -> !tunnel.hasInnerHop(middle))
                .findFirst()
                .orElseThrow();

        network.cutOff.add(middle.endpoint());
        for (int step = 0; step < 200; step++, network.run(10))
            out.send(lease, new byte[900], TraceTag.of(TraceTag.Purpose.PROBE));

        assertThat(bob.notices).contains(Notice.Kind.TARGET_STALLED).doesNotContain(Notice.Kind.TARGET_BUSY);
    }

    @Test
    void aStallOfOurOwnLineCostsNoTunnel() {
        network.run(6_000);
        List<Tunnel.Outbound> before = alice.tunnels().outbound();
        int builds = alice.paths.size();
        network.cutOff.add(home.endpoint);
        before.getFirst().suspect();
        network.run(2_000);
        network.cutOff.clear();
        network.run(3_000);
        assertThat(before).allMatch(tunnel -> tunnel.isInService() && !tunnel.isStalled());
        assertThat(alice.paths).hasSize(builds);
    }

    private static List<Contact> pathOf(App app, Tunnel.Outbound tunnel) {
        return app.paths.stream()
                .filter(path -> tunnel.hasGuard(path.get(0))
                        && tunnel.hasInnerHop(path.get(1))
                        && tunnel.endpoint().id().equals(path.get(2).id()))
                .findFirst()
                .orElseThrow();
    }
}
