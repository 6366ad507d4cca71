package org.hollowmere.core.stream;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A burst to one peer, from a line that would carry all of it at once. */
class PeerAllowanceTest {
    private final FakeNetwork world = new FakeNetwork(1);
    private final FakeDestination alice = world.destination();
    private final FakeDestination bob = world.destination();

    @Test
    void aNarrowPeerIsSentOneLongMessageAfterAnotherAndAllArrive() {
        bob.gatewayDatagrams = 50;
        bob.gatewayQueueMillis = 3_000;

        offer(6, 1_000_000);
        assertThat(world.ledger.letters).hasSize(1);
        world.run(120_000);

        assertThat(world.ledger.letters).hasSize(6).allMatch(letter -> letter.delivered);
    }

    @Test
    void aFastPeersRateIsRememberedWhileItIsIdle() {
        offer(8, 500_000);
        world.run(300_000);
        assertThat(world.ledger.delivered()).isEqualTo(8);

        offer(6, 500_000);

        assertThat(world.ledger.letters).as("accepted at once").hasSize(14);
    }

    private void offer(int streams, int size) {
        for (int i = 0; i < streams; i++)
            alice.app().sendWhenThereIsRoom(alice.app().connect(bob.address), size);
    }
}
