package org.hollowmere.core.tunnel.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.stream.Stream;
import org.hollowmere.core.router.App;
import org.hollowmere.core.router.VirtualNetwork;
import org.hollowmere.core.tunnel.cell.Lease;
import org.hollowmere.core.tunnel.cell.Notice;
import org.hollowmere.core.tunnel.relay.EndpointHop;
import org.hollowmere.core.tunnel.relay.RelayInstruments;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What an owner does when its hops report queues. */
class CongestedTunnelTest {
    private final VirtualNetwork network = new VirtualNetwork(4, 16);
    private final App alice = network.relays.getFirst().host();
    private final Tunnels tunnels = alice.tunnels();

    @BeforeEach
    void letTheTunnelsBeTimed() {
        network.run(5_000);
    }

    @Test
    void aQueueOfSecondsGetsATunnelReplacedEvenWhileAllAreCongested() {
        all().forEach(tunnel -> tell(tunnel, Notice.congested(300)));
        Tunnel slow = tunnels.inbound().getFirst();
        tell(slow, Notice.congested(1_900));
        network.run(1_000);
        assertThat(slow.isInService()).isTrue();

        tell(slow, Notice.congested(2_000));
        network.run(1_000);
        assertThat(tunnels.inbound()).hasSize(2).noneMatch(slow::equals);
    }

    @Test
    void aStandbyTunnelTakesOverFromOneWithALongQueueEvenWhenNoneMayBeReplaced() {
        var pool = (TunnelPool) network.relays.getLast().hostUnpublished().tunnels();
        for (int move = 0; move < 3; move++) {
            network.run(2_000);
            tell(pool.inbound().getFirst(), Notice.congested(2_500));
        }
        Tunnel slow = pool.outbound().getFirst();

        tell(slow, Notice.congested(2_500));

        assertThat(slow.isFailing()).isFalse();
        assertThat(pool.outbound()).hasSize(2).noneMatch(slow::equals);
    }

    @Test
    void underOverloadLongQueuesCauseOnlyAFewBuilds() {
        all().forEach(tunnel -> tell(tunnel, Notice.congested(700)));
        var seen = new HashSet<Tunnel>();
        for (int second = 0; second < 10; second++) {
            seen.addAll(all());
            all().forEach(tunnel -> tell(tunnel, Notice.congested(2_500)));
            network.run(1_000);
        }

        assertThat(seen).as("the first four, and three moves").hasSize(7);
    }

    @Test
    void aTunnelWithSixSecondsOfQueueIsClosedWithoutWaitingForAReplacement() {
        var slow = (OwnedTunnel) tunnels.outbound().getFirst();
        tell(slow, Notice.congested(6_000));
        network.run(10);

        assertThat(slow.circuit.isClosed()).isTrue();
    }

    @Test
    void tunnelsThatWereAskedToLeaveDoNotMakeCongestionWidespread() {
        // Twice, since the spares take the place of the first four.
        all().forEach(tunnel -> tell(tunnel, new Notice(Notice.Kind.LEAVING)));
        all().forEach(tunnel -> tell(tunnel, new Notice(Notice.Kind.LEAVING)));
        all().forEach(tunnel -> tell(tunnel, Notice.congested(500)));

        assertThat(all()).hasSize(4).allMatch(Tunnel::isFailing);
        assertThat(tunnels.load().queueDelayMillis()).isZero();
    }

    @Test
    void smallDatagramsToRecentGatewaysShareACellEightAtATime() {
        Lease lease = tunnels.inbound().getFirst().lease();
        Tunnel.Outbound out = tunnels.outbound().stream()
                .filter(tunnel -> !tunnel.hasInnerHop(lease.gateway()))
                .findFirst()
                .orElseThrow();
        var cells = new ArrayList<Integer>();
        var counter = new RelayInstruments() {
            @Override
            public void forward(Onward onward, byte[] buffer, int offset, int length) {
                if (onward instanceof EndpointHop && length > 1_000) cells.add(length);
                onward.send(buffer, offset, length);
            }
        };
        Stream.concat(network.relays.stream(), network.floodfills.stream())
                .filter(machine -> machine.contact().id().equals(out.endpoint().id()))
                .forEach(machine -> machine.conduct = counter);

        for (int i = 0; i < 59; i++) out.send(lease, new byte[128], TraceTag.of(TraceTag.Purpose.ACK));
        network.run(300);

        assertThat(cells.size()).isBetween(8, 9);
    }

    private List<Tunnel> all() {
        return Stream.<Tunnel>concat(tunnels.outbound().stream(), tunnels.inbound().stream())
                .toList();
    }

    private static void tell(Tunnel tunnel, Notice notice) {
        var owned = (OwnedTunnel) tunnel;
        owned.onNotice(notice, owned.circuit.hops.get(1));
    }
}
