package org.hollowmere.core.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.hollowmere.core.stream.DeliveryLedger.Letter;
import org.hollowmere.core.time.RestartTimers;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A busy peer has sixteen leases, and every gateway says that its tunnel is gone. Ten messages wait for it. */
class DeadLeasesTest {
    private static final int MESSAGES = 10;

    private final FakeNetwork world = new FakeNetwork(1);
    private final FakeDestination alice = world.destination();
    private final FakeDestination bob = world.destination();
    private List<FakeTunnels.In> dead = List.of();
    private List<Letter> letters = List.of();

    @BeforeEach
    void loseAllLeases() {
        bob.tunnels().addInbound(14);
        Stream stream = alice.app().connect(bob.address);
        alice.app().send(stream, 100);
        world.run(5_000);
        bob.mute = true;
        dead = List.copyOf(bob.tunnels().ins);
        dead.forEach(in -> world.gateways.remove(in.id));
        letters = IntStream.range(0, MESSAGES)
                .mapToObj(_ -> alice.app().send(stream, 900))
                .toList();
    }

    /** Each NACK had all ten sent again, to the next lease. */
    @Test
    void theyAreNotSentAgainAndAgain() {
        world.run(10_000);
        long since = world.now();
        world.run(30_000);

        assertThat(world.sentBy(alice, since)).hasSizeBetween(5, 3 * MESSAGES);
    }

    @Test
    void theyArriveSoonAfterItHasPublishedOthers() {
        world.run(30_000);
        bob.mute = false;
        dead.forEach(bob.tunnels()::replace);
        world.run(RestartTimers.MAX_LOOKUP_PAUSE + 3_000);

        assertThat(letters).allMatch(letter -> letter.delivered);
    }

    @Test
    void theyArriveSoonAfterTheSameLeasesWorkAgain() {
        world.run(30_000);
        bob.mute = false;
        dead.forEach(in -> world.gateways.put(in.id, in));
        world.run(RestartTimers.MAX_RESEND_DELAY + 3_000);

        assertThat(letters).allMatch(letter -> letter.delivered);
    }
}
