package org.hollowmere.core.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import org.junit.jupiter.api.Test;

class ReorderedTransferTest {
    private final FakeNetwork world = new FakeNetwork(1);
    private final FakeDestination alice = world.destination();
    private final FakeDestination bob = world.destination();

    /** At 100 Mbit/s, 9 MiB pass in about a second, and one route's queue can be that much longer than another's. */
    @Test
    void aDatagramThatTenThousandHaveOvertakenIsTakenOnce() {
        Stream stream = alice.app().connect(bob.address);
        alice.app().send(stream, Message.MAX_DATA);
        world.run(10_000);
        var late = new ArrayList<byte[]>();
        bob.heldBack = datagram -> late.isEmpty() && late.add(datagram);

        for (int i = 0; i < 9; i++) alice.app().sendWhenThereIsRoom(stream, Message.MAX_DATA);
        world.run(20_000);

        assertThat(world.ledger.delivered()).isEqualTo(10);
        assertThat(isAnswered(late.getFirst())).isTrue();
        assertThat(isAnswered(late.getFirst())).as("its replay").isFalse();
    }

    private boolean isAnswered(byte[] datagram) {
        long at = world.now();
        bob.turn(() -> bob.streams().onDatagram(datagram));
        world.run(500);
        return !world.sentBy(bob, at).isEmpty();
    }
}
