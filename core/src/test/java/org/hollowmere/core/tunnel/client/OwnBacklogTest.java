package org.hollowmere.core.tunnel.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import org.hollowmere.core.link.CoreUse;
import org.hollowmere.core.router.Machine;
import org.hollowmere.core.router.VirtualNetwork;
import org.hollowmere.core.tunnel.cell.Nack;
import org.hollowmere.core.tunnel.cell.TunnelFrame;
import org.hollowmere.core.wire.Bytes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An owner whose crowd has left a backlog in its inbound tunnels. */
class OwnBacklogTest {
    private final VirtualNetwork network = new VirtualNetwork(4, 20);
    private final TunnelOwner owner = new TunnelOwner(network, 100_000);
    private final TunnelOwner sender = new TunnelOwner(network, 100_000);
    private final PoolIntake intake = (PoolIntake) owner.pool.intake();
    private final InboundTunnel tunnel = (InboundTunnel) owner.pool.inbound().getFirst();

    @Test
    void theTunnelWithTheLongestQueueGetsTheMostCredit() {
        var other = (InboundTunnel) owner.pool.inbound().getLast();
        owner.turn();
        owner.links.reportCoreUse(new CoreUse(0, 0, 100));
        for (int i = 0; i < 100; i++) intake.onCell();
        intake.keepTunnels();
        tunnel.health.onCongestion(5_000);

        intake.limitCredit();

        assertThat(tunnel.creditCells()).isGreaterThan(other.creditCells() * 3 / 2);
    }

    @Test
    void aGatewayReportsHowLongItsBacklogWillTakeAndNotHowOldItIs() {
        owner.ignored.add(TunnelFrame.CELL);
        long since = network.now();
        long longest = 0;
        for (int step = 0; step < 80; step++) {
            intake.announceCrowd();
            intake.keepTunnels();
            for (int i = 0; i < 15; i++) {
                byte[] datagram = Bytes.random(network.random, 900);
                sender.pool.outbound().getFirst().send(tunnel.lease(), datagram, TraceTag.of(TraceTag.Purpose.PROBE));
            }
            network.run(100);
            longest = Math.max(longest, tunnel.queueDelayMillis());
        }

        assertThat(longest).isGreaterThan(network.now() - since);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aLoopThatIsLostBehindAQueueCountsAgainstItsTunnelUnlessThatQueueIsOurOwn(boolean isOurOwn) {
        owner.ignored.add(TunnelFrame.CELL);
        for (int second = 0; second < 30 && tunnel.isInService(); second++) {
            owner.turn();
            if (isOurOwn) intake.keepTunnels();
            for (Tunnel each : owner.pool.inbound()) ((InboundTunnel) each).health.onCongestion(100);
            tunnel.suspect();
            network.run(1_000);
        }

        assertThat(tunnel.isInService()).isEqualTo(isOurOwn);
    }

    @Test
    void anEndpointLeavesItsRouterAloneForAWhileIfThatIsAFloodfill() {
        Machine floodfill = network.keepers().getFirst();
        Intake hosted = floodfill.host().tunnels().intake();
        floodfill.router().reportLag(1_000);
        hosted.keepTunnels();
        assertThat(nacksOfAPostTo(floodfill)).containsExactly(Nack.UNREACHABLE);
        floodfill.router().reportLag(0);

        network.run(11_000);
        assertThat(nacksOfAPostTo(floodfill)).as("the endpoint's own").containsExactly(Nack.UNREACHABLE);

        network.run(4_000);
        assertThat(nacksOfAPostTo(floodfill)).containsExactly(Nack.UNKNOWN);
    }

    /** It is the short renewal of a record that nobody holds. */
    private List<Nack> nacksOfAPostTo(Machine floodfill) {
        byte[] post = new byte[200];
        Arrays.fill(post, (byte) -1);
        sender.turn();
        sender.nacks.clear();
        sender.pool.outbound().getFirst().post(floodfill.contact(), post, TraceTag.of(TraceTag.Purpose.PUBLICATION));
        network.run(1_000);
        return sender.nacks;
    }
}
