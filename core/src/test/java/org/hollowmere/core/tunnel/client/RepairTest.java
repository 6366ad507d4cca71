package org.hollowmere.core.tunnel.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.router.VirtualNetwork;
import org.hollowmere.core.tunnel.cell.CellFormat;
import org.hollowmere.core.tunnel.cell.Lease;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What follows when one hop of a tunnel dies. */
@Tag("slow")
class RepairTest {
    private final VirtualNetwork network = new VirtualNetwork(8, 72);
    private final TunnelOwner owner = new TunnelOwner(network, 100_000);

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void theSenderOfTheOneDatagramThatMeetsADeadHopIsToldBeforeItsTimeout(int hop) {
        var sender = new TunnelOwner(network, 100_000);
        network.run(5_000);
        for (Tunnel.Inbound in : owner.pool.inbound()) {
            for (Tunnel.Outbound out : sender.pool.outbound()) {
                if (hopsOf(in).stream().anyMatch(hopsOf(out)::contains)) continue;
                Lease lease = in.lease();
                network.cutOff.add(hopsOf(in).get(hop).endpoint());
                out.send(lease, new byte[CellFormat.SMALL_DATAGRAM], TraceTag.of(TraceTag.Purpose.ACK));
                network.run(800);

                assertThat(sender.nacked).containsOnly(lease.nackTarget(network.crypto));
                return;
            }
        }
        throw new AssertionError("no route with six different hops");
    }

    @Test
    void aRetiredInboundTunnelIsClosedSoonAfterNoLookupCanNameIt() {
        var in = (OwnedTunnel) owner.pool.inbound().getFirst();
        in.onRolesChanged();
        network.runUntil(() -> !in.isInService());

        network.run(40_000);
        assertThat(in.circuit.isClosed()).isFalse();
        network.run(10_000);
        assertThat(in.circuit.isClosed()).isTrue();
    }

    private static List<Contact> hopsOf(Tunnel tunnel) {
        return ((OwnedTunnel) tunnel).circuit.hops;
    }
}
