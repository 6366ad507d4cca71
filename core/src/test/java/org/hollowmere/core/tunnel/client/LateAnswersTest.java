package org.hollowmere.core.tunnel.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.hollowmere.core.router.VirtualNetwork;
import org.hollowmere.core.tunnel.cell.TunnelFrame;
import org.junit.jupiter.api.Test;

/** How long an owner waits for an echo, or for the answer to a build. */
class LateAnswersTest {
    private final VirtualNetwork network = new VirtualNetwork(4, 24);
    private final TunnelOwner owner = new TunnelOwner(network, 1_000);
    private final OwnedTunnel tunnel = (OwnedTunnel) owner.pool.inbound().getFirst();

    LateAnswersTest() {
        network.run(10_000); // A tunnel that has just worked is sent no echo.
    }

    /** So many are more likely slow than dead, and their replacements would add to the load. */
    @Test
    void afterManySilentTunnelsTheNextIsGivenLonger() {
        owner.ignored.addAll(List.of(TunnelFrame.NOTICE, TunnelFrame.CELL));
        tunnel.onLost();
        network.runUntil(() -> owner.millisToTimeOut.size() >= 8);
        int begunEarlier = owner.millisToTimeOut.size() + owner.buildsUnderWay();
        network.runUntil(() -> owner.millisToTimeOut.size() > begunEarlier);
        assertThat(owner.millisToTimeOut.getLast()).isGreaterThan(owner.millisToTimeOut.getFirst() + 2_000);
    }

    @Test
    void echoesThatAreMissedBehindOurOwnQueueCostNoTunnel() {
        owner.ignored.addAll(List.of(TunnelFrame.NOTICE, TunnelFrame.CELL));
        for (int second = 0; second < 10; second++, network.run(1_000)) {
            owner.fillUplink(second == 0 ? 200 : 100);
            tunnel.health.probe();
        }
        assertThat(tunnel.isStalled()).isTrue();
        assertThat(tunnel.isInService()).isTrue();
    }

    @Test
    void whenAllHadStalledTheFirstToRecoverDoesNotCondemnTheRest() {
        owner.ignored.addAll(List.of(TunnelFrame.NOTICE, TunnelFrame.CELL));
        List<OwnedTunnel> all = Stream.<Tunnel>concat(owner.pool.inbound().stream(), owner.pool.outbound().stream())
                .map(OwnedTunnel.class::cast)
                .toList();
        all.forEach(each -> each.health.onStall());
        network.run(200);
        tunnel.health.onAlive();
        network.run(500);
        assertThat(all).noneMatch(OwnedTunnel::isDue);
    }

    /** It has probably met a dead hop, and its timeout is several seconds away. */
    @Test
    void aLateBuildIsNotWaitedForWhileATunnelIsMissing() {
        owner.ignored.add(TunnelFrame.ANSWER);
        tunnel.onLost();
        network.run(500);
        assertThat(owner.pool.inbound()).hasSize(1);
        owner.ignored.clear();
        network.run(2_500);
        assertThat(owner.pool.inbound()).hasSize(2);
    }
}
