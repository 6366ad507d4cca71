package org.hollowmere.core.stream;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Routers are seconds behind with their packets, and no tunnel reports a queue. */
class OverloadedRoutersTest {
    private final FakeNetwork world = new FakeNetwork(1);
    private final FakeDestination alice = world.destination();
    private final FakeDestination bob = world.destination();
    private final Stream chat = alice.app().connect(bob.address);

    @BeforeEach
    void overload() {
        alice.app().send(chat, 100);
        world.run(5_000);
        alice.tunnels().routersOverloaded = true;
    }

    @Test
    void aMessageWaitsAndThenGoesAloneAsATrial() {
        world.loss = 1;
        for (int i = 0; i < 5; i++) alice.app().sendWhenThereIsRoom(chat, 100);

        world.run(24_900);
        assertThat(world.ledger.letters).hasSize(1);
        world.run(50_000);
        assertThat(world.ledger.letters).hasSize(2);
    }

    @Test
    void inALastingOverloadAboutOneOfManyStreamsGoesInAMinute() {
        world.loss = 1;
        for (int second = 0; second < 150; second++, world.run(1_000))
            alice.app().sendWhenThereIsRoom(alice.app().connect(world.destination().address), 100);

        assertThat(world.ledger.letters).hasSize(1 + 3);
    }

    @Test
    void allGoWhileItsOwnArrivePromptly() {
        alice.app().sendWhenThereIsRoom(chat, 100);
        world.run(28_000);
        assertThat(chat.hasRoom()).isTrue();

        world.loss = 1;
        alice.app().send(chat, 100);
        world.run(3_000);
        alice.turn(() -> assertThat(chat.hasRoom()).isFalse());
    }
}
