package org.hollowmere.core.stream;

import static org.assertj.core.api.Assertions.assertThat;

import org.hollowmere.core.stream.DeliveryLedger.Letter;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A destination that has transferred nothing, and has just had one report of widespread congestion. */
class TransferPacingTest {
    private final FakeNetwork world = new FakeNetwork(1);
    private final FakeDestination alice = world.destination();
    private final FakeDestination bob = world.destination();

    @BeforeEach
    void report() {
        alice.turn(() -> {
            alice.tunnels().load().setQueueDelays(200, 200, 200, 200);
            alice.tunnels().load().onCongestion(200);
        });
    }

    @Test
    void oneLongMessageIsHardlySlowed() {
        Letter letter = alice.app().send(alice.app().connect(bob.address), 32_768);
        world.run(3_500);
        assertThat(letter.delivered).isTrue();
    }

    @Test
    void aBacklogForOnePeerDoesNotStarveALongMessageToAnother() {
        alice.app().send(alice.app().connect(bob.address), 1_000_000);
        world.run(600);
        Letter letter = alice.app().send(alice.app().connect(world.destination().address), 20_000);
        for (int second = 0; second < 45; second++) {
            world.run(1_000);
            if (second % 2 == 0) report();
        }
        assertThat(letter.delivered).isTrue();
    }

    @Test
    void aBacklogOfThemYieldsAtOnceButABurstOfShortMessagesDoesNot() {
        for (int i = 0; i < 4; i++) alice.app().send(alice.app().connect(bob.address), 32_768);
        Stream chat = alice.app().connect(world.destination().address);
        for (int i = 0; i < 30; i++) alice.app().send(chat, 600);
        world.run(3_500);
        assertThat(world.ledger.letters).allMatch(letter -> letter.delivered == (letter.size == 600));
    }
}
