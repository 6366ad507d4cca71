package org.hollowmere.core.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.hollowmere.core.env.MemoryPlan;
import org.hollowmere.core.flow.ReplayWindow;
import org.hollowmere.core.stream.DeliveryLedger.Letter;
import org.hollowmere.core.stream.FakeNetwork.Wire;
import org.hollowmere.core.stream.memory.ReceiveBudget;
import org.hollowmere.core.stream.memory.StreamMemory;
import org.hollowmere.core.stream.receive.PendingAcks;
import org.hollowmere.core.stream.receive.ReceiveBuffer;
import org.hollowmere.core.stream.wire.Cloves;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.tunnel.cell.CellFormat;
import org.junit.jupiter.api.Test;

/** What receipts cost the line of the destination that sends them. */
class ReceiptSizeTest {
    private final FakeNetwork world = new FakeNetwork(1);
    private final FakeDestination alice = world.destination();
    private final FakeDestination bob = world.destination();

    @Test
    void aFirstReceiptDoesNotRepeatTheLeasesThatWereLookedUp() {
        Letter letter = alice.app().send(alice.app().connect(bob.address), 100);
        world.run(3_000);
        assertThat(letter.delivered).isTrue();
        assertThat(world.sentBy(bob, 0)).extracting(Wire::length).containsOnly(CellFormat.SMALL_DATAGRAM);
    }

    @Test
    void aFirstReceiptCorrectsAnOldLeaseSet() {
        Stream stream = alice.app().connect(bob.address);
        alice.app().send(stream, 100);
        world.run(world.lookupMillis + 10);
        FakeTunnels.In retired = bob.tunnels().ins.removeFirst();
        retired.inService = false;
        bob.onTunnelsChanged();
        world.run(2_000);

        long since = world.now();
        alice.app().send(stream, 100);
        world.run(2_000);
        assertThat(world.sentBy(alice, since)).extracting(Wire::gateway).doesNotContain(retired.hops.getLast());
    }

    @Test
    void whileAcksQueueTheyCarryNoLeasesAndTheStreamsLookThemUp() {
        world.admitsSurges = true;
        List<Stream> streams = openStreams(200);
        bob.uplinkDatagrams = 50;
        streams.forEach(stream -> alice.app().send(stream, 100));
        world.run(1_500);

        long since = world.now();
        for (FakeTunnels.In tunnel : List.copyOf(bob.tunnels().ins)) {
            bob.tunnels().replace(tunnel);
            world.gateways.remove(tunnel.id);
        }
        List<Letter> letters =
                streams.stream().map(stream -> alice.app().send(stream, 100)).toList();
        world.run(2_000);
        assertThat(world.sentBy(bob, since)).extracting(Wire::length).containsOnly(CellFormat.SMALL_DATAGRAM);
        world.run(30_000);
        assertThat(letters).allMatch(letter -> letter.delivered);
    }

    @Test
    void whileAcksQueueAResendThatCrossedItsAckIsNotAnsweredAgain() {
        var budget = new ReceiveBudget(new StreamMemory(new Timers(0), MemoryPlan.BASE));
        var acks = new PendingAcks(new ReplayWindow(64), new ReceiveBuffer(budget, bob.address, () -> {}));
        var resend = new Cloves(null, Cloves.Ask.AGAIN, List.of(), List.of(), List.of(), null);
        acks.oweBy(0);
        acks.onSent(0);

        acks.onDatagram(1, resend, ReceiveBuffer.Fate.KNOWN, true, 500);
        assertThat(acks.dueAt()).isEqualTo(Timers.NEVER);
        acks.onDatagram(2, resend, ReceiveBuffer.Fate.KNOWN, true, 2_000);
        assertThat(acks.dueAt()).as("the ACK was lost after all").isEqualTo(2_000);

        acks.onSent(2_000);
        acks.onDatagram(3, resend, ReceiveBuffer.Fate.KNOWN, false, 2_100);
        assertThat(acks.dueAt()).as("with no queue").isEqualTo(2_100);
    }

    private List<Stream> openStreams(int count) {
        List<Stream> streams =
                IntStream.range(0, count).mapToObj(_ -> openStream()).toList();
        world.run(10_000);
        return streams;
    }

    private Stream openStream() {
        Stream stream = alice.app().connect(bob.address);
        alice.app().send(stream, 100);
        return stream;
    }
}
