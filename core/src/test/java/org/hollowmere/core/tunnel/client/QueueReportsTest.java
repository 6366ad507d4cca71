package org.hollowmere.core.tunnel.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.hollowmere.core.router.VirtualNetwork;
import org.hollowmere.core.tunnel.cell.Notice;
import org.hollowmere.core.tunnel.cell.TunnelFrame;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An owner moves off a queue that a new path would avoid, and stays when the queue is its own or everyone's. */
class QueueReportsTest {
    private final VirtualNetwork network = new VirtualNetwork(4, 16);
    private final TunnelOwner owner = new TunnelOwner(network, 1_000);
    private final TunnelPool pool = owner.pool;
    private final OwnedTunnel in = (OwnedTunnel) pool.inbound().getFirst();
    private final OwnedTunnel out = (OwnedTunnel) pool.outbound().getFirst();

    @Test
    void aQuietTunnelThatStaysSlowIsReplacedAndSoonClosed() {
        reportQueues(List.of(in));
        network.runUntil(() -> !in.isInService());
        network.run(2_100);
        assertThat(in.circuit.isClosed()).isTrue();
    }

    @Test
    void noTunnelIsReplacedWhileAllAreSlow() {
        List<OwnedTunnel> all = Stream.<Tunnel>concat(pool.inbound().stream(), pool.outbound().stream())
                .map(OwnedTunnel.class::cast)
                .toList();
        reportQueues(all);
        assertThat(all).noneMatch(OwnedTunnel::isDue);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void queuesInAllOutboundTunnelsAreCongestionUnlessATransferExplainsThem(boolean hasTransfer) {
        if (hasTransfer)
            pool.outbound().forEach(tunnel -> tunnel.window(Lane.TRANSFERS).onSent(100_000));
        pool.load().onOverdue();

        reportQueues(pool.outbound().stream().map(OwnedTunnel.class::cast).toList());

        assertThat(pool.load().isCongested()).isEqualTo(!hasTransfer);
    }

    @Test
    void theQueuesOfBusyInboundTunnelsAreLeftToTheirSenders() {
        List<OwnedTunnel> inbound =
                pool.inbound().stream().map(OwnedTunnel.class::cast).toList();
        for (int cell = 0; cell < 500; cell++) inbound.forEach(tunnel -> tunnel.health.onCell());
        reportQueues(inbound);
        assertThat(inbound).noneMatch(OwnedTunnel::isDue);
        assertThat(pool.load().queueDelayMillis()).isZero();
    }

    @Test
    void aRetiredTunnelIsClosedEarlyOnlyIfItIsCongested() {
        in.onRolesChanged();
        network.run(10_000);
        assertThat(in.isInService() || in.circuit.isClosed()).isFalse();
        report(in, 100);
        network.run(2_100);
        assertThat(in.circuit.isClosed()).isTrue();
    }

    @Test
    void aQueueOnOurOwnUplinkCostsNoTunnel() {
        fillUplink();
        reportQueues(List.of(out));
        report(out, TunnelHealth.MAX_QUEUE_MILLIS);
        network.run(100);
        assertThat(out.isInService() && !out.isDue()).isTrue();
    }

    @Test
    void noTunnelIsAddedUntilTheUplinkHasHadRoomForAWhile() {
        fillUplink();
        for (int cell = 0; cell < 20_000; cell++) pool.onCell(in);
        for (int second = 0; second < 20; second++) {
            network.run(1_000);
            pool.onCell(in);
            if (second == 9) assertThat(pool.claimed()).isEqualTo(TunnelPool.MIN_TUNNELS);
        }
        assertThat(pool.claimed()).isGreaterThan(TunnelPool.MIN_TUNNELS);
    }

    @Test
    void aGuardThatGivesLittleCreditAndSendsNoNoticeShowsAsAQueue() {
        var wide = new TunnelOwner(network, 100_000);
        network.run(2_000);
        wide.ignored.add(TunnelFrame.NOTICE);
        Tunnel.Outbound tunnel = wide.pool.outbound().getFirst();
        network.relays.stream()
                .filter(relay -> tunnel.hasGuard(relay.contact()))
                .forEach(guard -> guard.router().limitUplink(4_000));
        for (int step = 0; step < 10 && tunnel.queueDelayMillis() == 0; step++, network.run(100)) {
            for (int i = 0; i < 100; i++)
                tunnel.send(wide.pool.inbound().getFirst().lease(), new byte[900], TraceTag.of(TraceTag.Purpose.PROBE));
        }
        assertThat(tunnel.queueDelayMillis()).isPositive();
    }

    /** With about three seconds of frames. */
    private void fillUplink() {
        owner.fillUplink(300);
        network.run(500);
    }

    private void reportQueues(List<OwnedTunnel> tunnels) {
        for (int round = 0; round < 5; round++) {
            tunnels.forEach(tunnel -> report(tunnel, 400));
            network.run(100);
        }
    }

    private static void report(OwnedTunnel tunnel, long queueMillis) {
        tunnel.onNotice(Notice.congested(queueMillis), tunnel.circuit.hops.get(1));
    }
}
