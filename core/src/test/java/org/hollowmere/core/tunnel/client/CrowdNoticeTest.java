package org.hollowmere.core.tunnel.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.hollowmere.core.router.VirtualNetwork;
import org.hollowmere.core.tunnel.cell.CrowdNotice;
import org.hollowmere.core.tunnel.cell.Nack;
import org.hollowmere.core.tunnel.cell.TunnelFrame;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CrowdNoticeTest {
    private final VirtualNetwork network = new VirtualNetwork(4, 20);
    private final TunnelOwner owner = new TunnelOwner(network, 100_000);
    private final TunnelOwner sender = new TunnelOwner(network, 100_000);
    private final InboundTunnel tunnel = (InboundTunnel) owner.pool.inbound().getFirst();

    @Test
    void aGatewayThatHasNoQueueSaysNothing() {
        owner.pool.intake().announceCrowd();

        assertThat(nacksFor(1)).isEmpty();
    }

    @Test
    void aGatewayPassesTheOwnersWordOnUntilItLapses() {
        stopReading();
        assertThat(hearsOfTheOwner()).isFalse();

        owner.pool.intake().announceCrowd();
        assertThat(hearsOfTheOwner()).isTrue();

        network.run(CrowdNotice.LASTS_MILLIS);
        assertThat(hearsOfTheOwner()).isFalse();
    }

    /** Promise 5. */
    @Test
    void itStillAcceptsAllThatIsWithinItsReservation() {
        stopReading();
        for (int i = 0; i < 3; i++) {
            owner.pool.intake().announceCrowd();
            network.run(2_000);
            assertThat(nacksFor(1)).containsExactly(Nack.OWNER_BEHIND);
        }
    }

    @Test
    void itRefusesWhatIsBeyondThatAndTheTunnelStays() {
        stopReading();
        for (int second = 0; second < 6; second++) {
            owner.pool.intake().announceCrowd();
            Set<Nack> nacks = nacksFor(60);
            if (second > 3) assertThat(nacks).contains(Nack.OWNER_FULL);
        }

        assertThat(tunnel.isInService()).isTrue();
        assertThat(tunnel.isFailing()).isFalse();
    }

    /** The first byte and the last, which are meant for the gateway and for the guard. */
    @ParameterizedTest
    @ValueSource(ints = {0, CrowdNotice.SIZE - 1})
    void oneThatWasChangedOnItsWayCountsForNothing(int changed) {
        stopReading();
        byte[] frame = newNotice();
        frame[TunnelFrame.HEADER + changed] ^= 1;

        tunnel.circuit.link.signal(frame);

        assertThat(hearsOfTheOwner()).isFalse();
    }

    @Test
    void norDoesOneThatIsRepeated() {
        stopReading();
        byte[] frame = newNotice();
        tunnel.circuit.link.signal(frame.clone());
        assertThat(hearsOfTheOwner()).isTrue();
        network.run(CrowdNotice.LASTS_MILLIS);

        tunnel.circuit.link.signal(frame);

        assertThat(hearsOfTheOwner()).isFalse();
    }

    /** So that its gateway has a queue. */
    private void stopReading() {
        owner.ignored.add(TunnelFrame.CELL);
        for (int i = 0; i < 7; i++) nacksFor(60);
    }

    private boolean hearsOfTheOwner() {
        Set<Nack> nacks = nacksFor(1);
        return nacks.contains(Nack.OWNER_BEHIND) || nacks.contains(Nack.OWNER_FULL);
    }

    private byte[] newNotice() {
        return CrowdNotice.frame(tunnel.circuit.id, network.crypto, tunnel.circuit.ciphers);
    }

    private Set<Nack> nacksFor(int datagrams) {
        owner.pool.intake().keepTunnels();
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
