package org.hollowmere.core.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.stream.Stream;
import org.hollowmere.core.tunnel.cell.Lease;
import org.hollowmere.core.tunnel.cell.TunnelLifetime;
import org.hollowmere.core.tunnel.client.OwnedTunnel;
import org.hollowmere.core.tunnel.client.Tunnel;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One stream between lines of 100 Mbit/s, in virtual time, with a round trip of 0.7 s. */
@Tag("slow")
class FastTransferTest {
    private static final int PIECE = 1 << 20;

    private final VirtualNetwork network = new VirtualNetwork(4, 20);
    private final App sender;
    private App receiver;
    private Stream stream;
    private int sent;

    FastTransferTest() throws Refused {
        Machine from = network.join(network.bootstrap());
        Machine to = network.join(network.bootstrap());
        from.becomeHiddenServer();
        for (List<Machine> machines : List.of(network.floodfills, network.relays, List.of(from, to)))
            machines.forEach(machine -> network.uplinkDelays.put(machine.endpoint, 25));
        sender = from.host();
        receiver = to.host();
        network.run(20_000);
        stream = sender.connect(receiver);
    }

    /** A window of 3 MiB, and tunnels that grew in two steps, took over twice as long. */
    @Test
    void itSoonFillsTheLineAndDrawsFewPaths() throws Refused {
        int paths = sender.paths.size() + receiver.paths.size();

        assertThat(millisUntilReceived(16)).isLessThan(6_500);
        assertThat(millisUntilReceived(32))
                .as("16 MiB more, which take the line 1.9 s")
                .isLessThan(2_500);
        assertThat(sender.paths.size() + receiver.paths.size() - paths).isLessThanOrEqualTo(8);
    }

    /** The receiver used to wait until 256 KiB of a byte stream's frames had come, and then for its new tunnels' echoes. */
    @Test
    void shortMessagesGetWideTunnelsOneBuildAfterTheFirstArrive() throws Refused {
        stream.send(new Message(new byte[1]));
        network.run(5_000);
        long began = network.now();
        while (stream.hasRoomFor(16 << 10)) stream.send(new Message(new byte[16 << 10]));
        while (receiver.tunnels().forTransfers().isEmpty() && network.now() < began + 5_000) network.run(10);
        assertThat(network.now() - began).isLessThan(1_000);
    }

    @Test
    void aWideTunnelThatNeverEchoesIsDroppedThoughItWasInUse() throws Refused {
        stream.send(new Message(piece(sent++)));
        for (int i = 0; i < 1_000 && receiver.tunnels().forTransfers().isEmpty(); i++) network.run(10);
        Tunnel unproven = receiver.tunnels().forTransfers().getFirst();
        assertThatItSurvivesTheDeathOf(unproven, 2);
        assertThat(unproven.isInService()).isFalse();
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
        Tunnel tunnel = inbound
                ? receiver.tunnels().inbound().getFirst()
                : sender.callingTunnels().outbound().getFirst();
        assertThatItSurvivesTheDeathOf(tunnel, hop);
    }

    /** The published tunnels carry only a transfer's first second. */
    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void andOfOneInATunnelThatWasBuiltForIt(int hop) throws Refused {
        var _ = millisUntilReceived(8);
        assertThatItSurvivesTheDeathOf(receiver.tunnels().forTransfers().getFirst(), hop);
    }

    private void assertThatItSurvivesTheDeathOf(Tunnel tunnel, int hop) throws Refused {
        network.cutOff.add(((OwnedTunnel) tunnel).circuit.hops.get(hop).endpoint());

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
