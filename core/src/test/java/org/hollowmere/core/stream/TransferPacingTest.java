package org.hollowmere.core.stream;

import static org.assertj.core.api.Assertions.assertThat;

import org.hollowmere.core.stream.DeliveryLedger.Letter;
import org.hollowmere.core.tunnel.client.Lane;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A destination that has transferred nothing, and has just had one report of widespread congestion. */
class TransferPacingTest {
    private final FakeNetwork world = new FakeNetwork(1);
    private final FakeDestination alice = world.destination();
    private final FakeDestination bob = world.destination();

    @BeforeEach
    void report() {
        alice.turn(() -> alice.tunnels().reportQueues(200));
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
    void whileReportsGoOnAMessageThatTheRateCannotCarryFindsNoRoomAndAShortOneDoes() {
        Stream stream = alice.app().connect(bob.address);
        for (int second = 0; second < 60; second++) {
            reportEvery(1_000, 1_000);
            assertThat(stream.hasRoomFor(200_000)).isFalse();
            assertThat(stream.hasRoomFor(600)).isTrue();
        }
        alice.turn(() -> assertThat(alice.app().trySend(stream, 200_000)).isFalse());

        world.run(25_000);
        Letter letter = alice.app().send(stream, 200_000);
        world.run(10_000);
        assertThat(letter.delivered).isTrue();
    }

    @Test
    void rareReportsDoNotKeepItWaitingForEver() {
        Stream stream = alice.app().connect(bob.address);
        reportEvery(8_000, 8_000);
        assertThat(stream.hasRoomFor(200_000)).isFalse();
        alice.app().onRoom = _ -> alice.app().trySend(stream, 200_000);

        reportEvery(8_000, 56_000);
        assertThat(world.ledger.letters).singleElement().matches(letter -> letter.delivered);
    }

    @Test
    void peersThatHaveStoppedReadingKeepNoLongMessageFromAnother() {
        world.run(30_000);
        for (int i = 0; i < 3; i++) {
            FakeDestination deaf = world.destination();
            deaf.mute = true;
            alice.app().send(alice.app().connect(deaf.address), 1_000_000);
        }
        world.run(30_000);
        reportEvery(1_000, 2_000);
        world.run(16_000);

        int sentInFiveSeconds = (int) (5
                * alice.tunnels().outs.stream()
                        .mapToDouble(out -> out.window(Lane.TRANSFERS).bytesPerSecond())
                        .sum());
        assertThat(alice.app().connect(bob.address).hasRoomFor(sentInFiveSeconds))
                .isTrue();
    }

    @Test
    void aMessageThatWasAcceptedBeforeTheCongestionLastedDoesNotTimeOut() {
        Letter letter = alice.app().send(alice.app().connect(bob.address), 200_000);
        reportEvery(1_000, Stream.OUTCOME_WITHIN_MILLIS);
        assertThat(letter.delivered).isTrue();
    }

    @Test
    @ExpectedToFail("journal/bugs/congestion-shuts-some-messages-out.md")
    void norDoesOneWhoseLineNarrowsAfterwards() {
        world.run(60_000);
        Letter letter = alice.app().send(alice.app().connect(bob.address), 1_000_000);
        alice.uplinkDatagrams = 5;
        world.run(Stream.OUTCOME_WITHIN_MILLIS);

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

    @Test
    void amongLastingQueuesANewcomersPageWaitsAndOneOfAnOlderDestinationDoesNot() {
        reportEvery(1_000, 2_000);
        Stream first = alice.app().connect(bob.address);
        assertThat(first.hasRoomFor(32_768)).isFalse();
        alice.turn(first::close);

        reportEvery(1_000, 31_000);
        Letter letter = alice.app().send(alice.app().connect(bob.address), 32_768);
        reportEvery(1_000, 6_000);
        assertThat(letter.delivered).isTrue();
    }

    /** An idle window opens between reports. Each of a crowd's messages was then accepted, and caught up as a conversation. */
    @Test
    void whileReportsKeepComingOnlyOneLongMessageFindsOutTheRate() {
        reportEvery(8_000, 8_000);
        for (int i = 0; i < 4; i++) alice.app().sendWhenThereIsRoom(alice.app().connect(bob.address), 70_000);

        reportEvery(8_000, 24_000);
        assertThat(world.ledger.letters).isEmpty();

        reportEvery(8_000, 56_000);
        assertThat(world.ledger.letters).isNotEmpty().allMatch(letter -> letter.delivered);
    }

    /** As a mailbox writes to its three hosts. Such a burst used to wait until the reports had ended. */
    @Test
    void aBurstOfLongMessagesAmongManyShortOnesDoesNotStall() {
        Stream calls = alice.app().connect(bob.address);
        for (int second = 0; second < 60; second++) {
            for (int i = 0; i < 15; i++) alice.app().sendWhenThereIsRoom(calls, 200);
            for (int i = 0; i < 3 && second == 45; i++)
                alice.app().sendWhenThereIsRoom(alice.app().connect(world.destination().address), 40_000);
            reportEvery(1_000, 1_000);
        }
        assertThat(world.ledger.letters)
                .filteredOn(letter -> letter.size == 40_000 && letter.delivered)
                .hasSize(3);
    }

    @Test
    void longMessagesWaitWhileOthersQueueForTheRoutersLineThoughNoTunnelReportsIt() {
        world.run(60_000);
        Stream stream = alice.app().connect(bob.address);
        alice.tunnels().uplinkContentionMillis = 100;
        Letter accepted = alice.app().send(stream, 100_000);
        world.run(Stream.OUTCOME_WITHIN_MILLIS);
        assertThat(accepted.delivered).isTrue();

        alice.turn(() -> assertThat(stream.hasRoomFor(100_000)).isFalse());
        assertThat(stream.hasRoomFor(600)).isTrue();

        alice.tunnels().uplinkContentionMillis = 0;
        world.run(25_000);
        alice.turn(() -> assertThat(stream.hasRoomFor(100_000)).isTrue());
    }

    private void reportEvery(long millis, long forMillis) {
        for (long passed = 0; passed < forMillis; passed += millis) {
            world.run(millis);
            report();
        }
    }
}
