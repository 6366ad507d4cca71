package org.hollowmere.core.stream;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BurstParityTest {
    private final FakeNetwork world = new FakeNetwork(1);

    /** A resend would take a timeout and a second round trip, so over 1.2 s. */
    @Test
    void aBurstThatLosesAFewDatagramsWaitsForNoResend() {
        world.leastTunnelMillis = 149;
        world.mostTunnelMillis = 150;
        FakeDestination alice = world.destination();
        FakeDestination bob = world.destination();
        Stream stream = alice.app().connect(bob.address);
        alice.app().send(stream, 100);
        world.run(5_000);

        world.loss = 0.03;
        alice.app().send(stream, 100_000);
        world.run(290);
        world.loss = 0;
        world.run(800);

        assertThat(world.ledger.delivered()).isEqualTo(2);
    }
}
