package org.hollowmere.core.router;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.stream.Stream;
import org.hollowmere.core.tunnel.cell.Lease;
import org.hollowmere.core.tunnel.cell.TunnelLifetime;
import org.hollowmere.core.tunnel.client.OwnedTunnel;
import org.hollowmere.core.tunnel.client.Tunnel;
import org.hollowmere.core.wire.Endpoint;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One stream between lines of 100 Mbit/s, in virtual time, with a round trip of 0.7 s. */
@Tag("slow")
class FastTransferTest {
    private static final int PIECE = 1 << 20;

    private VirtualNetwork network;
    private Machine to;
    private App sender;
    private App receiver;
    private Stream stream;
    private int sent;

    @BeforeEach
    void begin() throws Refused {
        begin(0);
    }

    private void begin(int draw) throws Refused {
        network = new VirtualNetwork(4, 20);
        network.random.nextBytes(new byte[draw * Long.BYTES]);
        sent = 0;
        Machine from = network.join(network.bootstrap());
        to = network.join(network.bootstrap());
        from.becomeHiddenServer();
        for (List<Machine> machines : List.of(network.floodfills, network.relays, List.of(from, to)))
            machines.forEach(machine -> network.uplinkDelays.put(machine.endpoint, 25));
        sender = from.host();
        receiver = to.host();
        network.run(20_000);
        stream = sender.connect(receiver);
    }

    /**
     * A window of 3 MiB, and tunnels that grew in two steps, took over twice as long. A guard that the ends happen to
     * share must carry the transfer twice on one line, so such a network has twice the time, and another is drawn.
     */
    @Test
    void itSoonFillsTheLineAndDrawsFewPaths() throws Refused {
        for (int draw = 1; draw <= 10; draw++) {
            sender.paths.clear();
            receiver.paths.clear();
            long first = millisUntilReceived(16);
            int crossings = Collections.disjoint(guardsOf(sender), guardsOf(receiver)) ? 1 : 2;

            assertThat(first).isLessThan(crossings * 6_500L);
            assertThat(millisUntilReceived(32))
                    .as("16 MiB more, which take the line 1.9 s")
                    .isLessThan(crossings * 2_500L);
            assertThat(sender.failures).isEmpty();
            assertThat(sender.paths.size() + receiver.paths.size()).isLessThanOrEqualTo(8);
            if (crossings == 1) return;
            begin(draw);
        }
        fail("the ends shared a guard in every network");
    }

    private static List<Endpoint> guardsOf(App end) {
        return end.paths.stream().map(path -> path.getFirst().endpoint()).toList();
    }

    /** Anyone with a newsroom's invitation could see its hosts' leases turn wide, and so when a tip with files came. */
    @Test
    void aHostThatHidesTransfersPublishesNothingNewForOne() throws Refused {
        receiver.destination().hideIncomingTransfers();
        assertThatATransferChangesNoLease();
    }

    @Test
    void norDoesAnAddressOnAnUnlistedRouter() throws Refused {
        Machine hidden = network.join(network.bootstrap());
        hidden.becomeHiddenServer();
        receiver = hidden.host();
        stream = sender.connect(receiver);
        assertThatATransferChangesNoLease();
    }

    @Test
    void norDoesOneOnARelay() throws Refused {
        assertThatATransferChangesNoLease();
    }

    @Test
    void theTunnelsForATransferAreNotReplacedOnceItIsOver() throws Refused {
        var _ = millisUntilReceived(2);
        assertThat(receiver.tunnels().forTransfers()).hasSize(2);
        network.run(TunnelLifetime.HOP_MILLIS);
        assertThat(receiver.tunnels().forTransfers()).isEmpty();

        int before = receiver.received.size();
        assertThat(millisUntilReceived(before + 16)).isLessThan(8_000);
        assertThat(sender.failures).isEmpty();
    }

    /** A stranger can send a transfer too, and see from its leases whether another has lately come. */
    @Test
    void aHiddenAddressBuildsNothingForATransferThatItsPublishedTunnelsCarry() throws Refused {
        receiver.destination().hideIncomingTransfers();
        App slow = network.join(network.bootstrap(), 1_000).hostUnpublished();
        int paths = receiver.paths.size();
        slow.tell(receiver, piece(0));
        assertThat(receiver.paths).hasSize(paths);
    }

    private void assertThatATransferChangesNoLease() throws Refused {
        network.run(20_000);
        List<Lease> before = receiver.leaseSet().leases();
        receiver.published.clear();

        assertThat(millisUntilReceived(30))
                .as("two small tunnels take over twice as long")
                .isLessThan(11_000);
        network.run(20_000);

        assertThat(receiver.received).hasSizeGreaterThanOrEqualTo(30);
        assertThat(receiver.published)
                .allSatisfy(leaseSet -> assertThat(leaseSet.leases()).hasSameElementsAs(before));
    }

    @ParameterizedTest
    @CsvSource({"false, 0", "false, 2", "true, 1", "true, 2"})
    void itSurvivesTheDeathOfARelayOnItsPath(boolean inbound, int hop) throws Refused {
        var _ = millisUntilReceived(8);
        List<? extends Tunnel> tunnels =
                inbound ? receiver.tunnels().inbound() : sender.callingTunnels().outbound();

        // The receiver's own router is a relay too.
        network.cutOff.add(tunnels.stream()
                .map(tunnel -> ((OwnedTunnel) tunnel).circuit.hops.get(hop).endpoint())
                .filter(relay -> !relay.equals(to.endpoint))
                .findFirst()
                .orElseThrow());

        assertThat(millisUntilReceived(24)).isLessThan(15_000);
        assertThat(sender.failures).isEmpty();
        for (int i = 0; i < 24; i++) assertThat(receiver.received.get(i)).isEqualTo(piece(i));
    }

    private long millisUntilReceived(int pieces) throws Refused {
        long began = network.now();
        for (; receiver.received.size() < pieces && network.now() < began + 60_000; network.run(10)) {
            while (stream.hasRoomFor(PIECE)) stream.send(new Message(piece(sent++)));
        }
        return network.now() - began;
    }

    private static byte[] piece(int number) {
        byte[] bytes = new byte[PIECE];
        new SplittableRandom(number).nextBytes(bytes);
        return bytes;
    }
}
