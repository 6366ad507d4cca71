package org.hollowmere.core.tunnel.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.hollowmere.core.router.VirtualNetwork;
import org.hollowmere.core.tunnel.cell.Nack;
import org.hollowmere.core.tunnel.cell.TunnelFrame;
import org.hollowmere.core.tunnel.cell.Waiver;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WaiverTest {
    private final VirtualNetwork network = new VirtualNetwork(4, 20);
    private final TunnelOwner owner = new TunnelOwner(network, 100_000);
    private final TunnelOwner sender = new TunnelOwner(network, 100_000);
    private final InboundTunnel tunnel = (InboundTunnel) owner.pool.inbound().getFirst();

    @Test
    void aGatewayPassesTheOwnersWordOnUntilItLapses() {
        assertThat(nacksFor(1)).isEmpty();

        owner.pool.intake().waive();
        assertThat(nacksFor(1)).containsExactly(Nack.OWNER_BEHIND);

        network.run(Waiver.LASTS_MILLIS);
        assertThat(nacksFor(1)).isEmpty();
    }

    @Test
    void itRefusesWhatTheOwnerDoesNotTakeAndTheTunnelStays() {
        owner.ignored.add(TunnelFrame.CELL);

        for (int second = 0; second < 12; second++) {
            owner.pool.intake().waive();
            Set<Nack> nacks = nacksFor(60);
            if (second > 8) assertThat(nacks).contains(Nack.OWNER_FULL);
        }

        assertThat(tunnel.isInService()).isTrue();
        assertThat(tunnel.isFailing()).isFalse();
    }

    /** The first byte and the last, which are meant for the gateway and for the guard. */
    @ParameterizedTest
    @ValueSource(ints = {0, Waiver.SIZE - 1})
    void oneThatWasChangedOnItsWayCountsForNothing(int changed) {
        byte[] frame = newWaiver();
        frame[TunnelFrame.HEADER + changed] ^= 1;

        tunnel.circuit.link.signal(frame);

        assertThat(nacksFor(1)).isEmpty();
    }

    @Test
    void norDoesOneThatIsRepeated() {
        byte[] frame = newWaiver();
        tunnel.circuit.link.signal(frame.clone());
        assertThat(nacksFor(1)).isNotEmpty();
        network.run(Waiver.LASTS_MILLIS);

        tunnel.circuit.link.signal(frame);

        assertThat(nacksFor(1)).isEmpty();
    }

    private byte[] newWaiver() {
        return Waiver.frame(tunnel.circuit.id, network.crypto, tunnel.circuit.ciphers);
    }

    private Set<Nack> nacksFor(int datagrams) {
        network.run(200);
        sender.nacks.clear();
        for (int i = 0; i < datagrams; i++) {
            byte[] datagram = new byte[900];
            network.random.nextBytes(datagram);
            sender.pool.outbound().getFirst().send(tunnel.lease(), datagram, TraceTag.of(TraceTag.Purpose.PROBE));
        }
        network.run(800);
        return Set.copyOf(sender.nacks);
    }
}
