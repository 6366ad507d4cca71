package org.hollowmere.core.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.hollowmere.core.env.MemoryPlan;
import org.hollowmere.core.stream.DeliveryLedger.Letter;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A peer with thousands of streams goes silent. Work is counted as the times that a stream looks at its tunnels. */
@Tag("slow")
class DeadPeerTest {
    private static final int STREAMS = 6_000;

    private final FakeNetwork world = new FakeNetwork(1);
    private final FakeDestination alice = world.destination();
    private final FakeDestination bob = world.destination();
    private final List<Stream> streams = new ArrayList<>();

    @Test
    void aFewOfItsStreamsTryForAllAndNoTurnIsLong() {
        open(STREAMS);
        bob.mute = true;
        bob.tunnels().ins.forEach(in -> world.gateways.remove(in.id));
        sendOnEach();

        world.run(15_000);
        long before = alice.tunnels().timesListed;
        long mostInATurn = 0;
        for (int millis = 0; millis < 20_000; millis++) {
            long beforeTurn = alice.tunnels().timesListed;
            if (millis == 10_000) alice.tunnels().replace(alice.tunnels().ins.getFirst());
            else world.run(1);
            mostInATurn = Math.max(mostInATurn, alice.tunnels().timesListed - beforeTurn);
        }
        assertThat(alice.tunnels().timesListed - before).as("in 20 s").isLessThan(10L * STREAMS);
        assertThat(mostInATurn).isLessThan(STREAMS);

        world.run(Stream.OUTCOME_WITHIN_MILLIS - 35_000);
        assertThat(streams).allMatch(stream -> alice.app().closedFor(stream) == Reason.TIMEOUT);
    }

    @Test
    void allOfThemGoOnWhenItComesBackOnNewLeases() {
        open(2_000);
        bob.mute = true;
        List<FakeTunnels.In> old = List.copyOf(bob.tunnels().ins);
        old.forEach(in -> world.gateways.remove(in.id));
        List<Letter> letters = sendOnEach();
        world.run(20_000);

        bob.mute = false;
        old.forEach(bob.tunnels()::replace);
        world.run(15_000);

        assertThat(letters).allMatch(letter -> letter.delivered);
    }

    @Test
    void aCheckNeedsNoRoomAndEndsOnlyTheStreamToTheDeadPeer() {
        open(1);
        Stream toLive = alice.app().connect(world.destination().address);
        alice.app().send(toLive, 100);
        world.run(5_000);
        bob.mute = true;

        alice.app().call(streams.getFirst()::checkPeer);
        alice.app().call(toLive::checkPeer);
        world.run(Stream.OUTCOME_WITHIN_MILLIS);

        assertThat(alice.app().closedFor(streams.getFirst())).isEqualTo(Reason.TIMEOUT);
        assertThat(alice.app().closedFor(toLive)).isNull();
    }

    private void open(int count) {
        world.admitsSurges = true;
        world.plan = MemoryPlan.SHIPPED;
        alice.restart();
        bob.restart();
        for (int i = 0; i < count; i++) {
            streams.add(alice.app().connect(bob.address));
            alice.app().sendWhenThereIsRoom(streams.getLast(), 100);
            world.run(2);
        }
        world.run(30_000);
        assertThat(world.ledger.delivered()).isEqualTo(count);
    }

    private List<Letter> sendOnEach() {
        return streams.stream().map(stream -> alice.app().send(stream, 100)).toList();
    }
}
