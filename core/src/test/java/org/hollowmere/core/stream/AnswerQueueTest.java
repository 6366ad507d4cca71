package org.hollowmere.core.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.hollowmere.core.garlic.GarlicSession;
import org.hollowmere.core.stream.DeliveryLedger.Letter;
import org.hollowmere.core.stream.wire.Cloves;
import org.junit.jupiter.api.Test;

class AnswerQueueTest {
    private final FakeNetwork world = new FakeNetwork(1);
    private final FakeDestination alice = world.destination();
    private final FakeDestination bob = world.destination();

    @Test
    void aReceiptDoesNotWaitForTheManyStreamsOfAnotherPeer() {
        bob.uplinkDatagrams = 20;
        var peer = new SlowSender(world, bob);
        var sessions = new ArrayList<GarlicSession>();
        while (sessions.size() < 500) sessions.add(peer.open());
        var request = new Cloves(
                null, Cloves.Ask.ONCE, world.destination().leaseSet(0).leases(), List.of(), List.of(), null);
        for (GarlicSession session : sessions)
            bob.turn(() -> bob.streams().onDatagram(session.seal(request.toBytes())));

        Letter letter = alice.app().send(alice.app().connect(bob.address), 100);
        world.run(5_000);

        assertThat(letter.delivered).isTrue();
    }
}
