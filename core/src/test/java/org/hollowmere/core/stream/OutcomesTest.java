package org.hollowmere.core.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.stream.DeliveryLedger.Letter;
import org.hollowmere.core.time.OutcomeDeadline;
import org.hollowmere.core.time.RestartTimers;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Which outcome each situation gives. The {@link DeliveryLedger} and the {@link StreamApp} check the promise all along. */
class OutcomesTest {
    private final FakeNetwork world = new FakeNetwork(1);
    private final FakeDestination alice = world.destination();
    private final FakeDestination bob = world.destination();
    private final Stream stream = alice.app().connect(bob.address);

    @ParameterizedTest
    @ValueSource(ints = {4, 911, 912, 1827, 1828, 32_768, Message.MAX_DATA})
    void messagesOfAnySizeGoBothWays(int size) {
        Letter there = sendAndRun(size, 20_000);
        Letter back = bob.app().send(bob.app().accepted.getFirst(), size);
        world.run(20_000);
        assertThat(there.delivered && back.delivered).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"STORED, false", "HELD, false", "ACKNOWLEDGED, false", "STORED, true", "HELD, true"})
    void aReceiptSaysWhatItStandsForAlsoInTheEndOfAStream(Receipt kind, boolean endsAtOnce) {
        bob.ackMillis = -1;
        Letter letter = sendAndRun(100, 5_000);
        Stream accepted = bob.app().accepted.getFirst();

        bob.app().acknowledge(accepted, 0, kind);
        if (endsAtOnce) accepted.abort(Reason.MAILBOX_UNAVAILABLE);
        world.run(5_000);

        assertThat(letter.delivered).isTrue();
        assertThat(stream.deliveredAs()).isEqualTo(kind);
        if (endsAtOnce) assertThat(alice.app().closedFor(stream)).isEqualTo(Reason.MAILBOX_UNAVAILABLE);
    }

    @Test
    void tooLargeAMessageIsRefused() {
        assertThatThrownBy(() -> stream.send(new Message(new byte[Message.MAX_DATA + 1])))
                .hasMessage("too_large");
    }

    @Test
    void aDestinationCanWriteToItself() {
        Letter letter = alice.app().send(alice.app().connect(alice.address), 100);
        world.run(5_000);
        assertThat(letter.delivered).isTrue();
    }

    @Test
    void anAddressThatNobodyHostsFailsWhenItsMessageRunsOutOfTime() {
        Stream nowhere = alice.app().connect(Seed.generate(world.random).address(world.crypto));
        Letter letter = alice.app().send(nowhere, 100);
        world.run(OutcomeDeadline.HAND_OVER_WITHIN_MILLIS);
        assertThat(letter.outcome).isNull();
        world.run(OutcomeDeadline.FAIL_AFTER_MILLIS - OutcomeDeadline.HAND_OVER_WITHIN_MILLIS);
        assertFailed(letter, Outcome.NOT_DELIVERED, Reason.NOT_FOUND);
        assertThat(alice.app().closedFor(nowhere)).isEqualTo(Reason.NOT_FOUND);
    }

    @Test
    void orAsSoonIfSuchMessagesHoldTheMemoryThatOthersNeed() {
        for (int i = 0; i < 12; i++) {
            Stream nowhere = alice.app().connect(Seed.generate(world.random).address(world.crypto));
            alice.app().sendWhenThereIsRoom(nowhere, 1_000_000);
        }
        world.run(500);
        alice.app().sendWhenThereIsRoom(alice.app().connect(bob.address), 1_000_000);
        world.run(15_000);

        assertThat(world.ledger.letters).anyMatch(letter -> letter.delivered);
        world.run(2 * OutcomeDeadline.FAIL_AFTER_MILLIS);
        assertThat(world.ledger.letters)
                .filteredOn(letter -> !letter.delivered)
                .hasSize(12)
                .allSatisfy(letter -> assertFailed(letter, Outcome.NOT_DELIVERED, Reason.NOT_FOUND));
    }

    @Test
    void alsoIfFloodfillsStillDoubtThatTheyHaveGone() {
        world.absence = Reason.NO_RECORD;
        for (int i = 0; i < 12; i++) {
            Stream gone = alice.app().connect(Seed.generate(world.random).address(world.crypto));
            alice.app().sendWhenThereIsRoom(gone, 1_000_000);
        }
        world.run(500);
        alice.app().sendWhenThereIsRoom(alice.app().connect(bob.address), 1_000_000);
        world.run(15_000);

        assertThat(world.ledger.letters).anyMatch(letter -> letter.delivered);
        assertThat(world.ledger.letters)
                .filteredOn(letter -> letter.reason != null)
                .isNotEmpty()
                .allSatisfy(letter -> assertFailed(letter, Outcome.NOT_DELIVERED, Reason.NO_RECORD));
    }

    @Test
    void butUploadsToOneThatMayBeRestartingDoNotEndEachOther() {
        world.absence = Reason.NO_RECORD;
        var restarting = Seed.generate(world.random).address(world.crypto);
        for (int i = 0; i < 100; i++)
            alice.app().sendWhenThereIsRoom(alice.app().connect(restarting), 1_000_000);

        world.run(15_000);

        assertThat(world.ledger.letters).isNotEmpty().allMatch(letter -> letter.reason == null);
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 200_000})
    void norIsAMessageToOneEndedForMemoryThatAnotherPeerHolds(int size) {
        world.absence = Reason.NO_RECORD;
        FakeDestination restarting = world.destination();
        restarting.published = false;
        Letter letter = alice.app().send(alice.app().connect(restarting.address), size);
        bob.ackMillis = 30_000;
        for (int i = 0; i < 12; i++) alice.app().sendWhenThereIsRoom(alice.app().connect(bob.address), 1_000_000);

        world.run(10_000);
        restarting.published = true;
        world.run(20_000);

        assertThat(letter.delivered).isTrue();
    }

    @Test
    void norAShortOneForMemoryThatAListOfOthersHolds() {
        world.absence = Reason.NO_RECORD;
        FakeDestination restarting = world.destination();
        restarting.published = false;
        Letter letter = alice.app().send(alice.app().connect(restarting.address), 100);
        for (int i = 0; i < 400; i++) {
            Stream gone = alice.app().connect(Seed.generate(world.random).address(world.crypto));
            alice.app().sendWhenThereIsRoom(gone, 200_000);
        }

        world.run(10_000);
        restarting.published = true;
        world.run(20_000);

        assertThat(letter.delivered).isTrue();
    }

    @Test
    @ExpectedToFail(
            value = "journal/bugs/files-to-a-restarting-peer-are-dropped.md",
            withExceptions = AssertionError.class)
    void norAreManyLongOnesToAddressesThatAreSoonBack() {
        world.absence = Reason.NO_RECORD;
        var restarting = new ArrayList<FakeDestination>();
        while (restarting.size() < 12) restarting.add(world.destination());
        for (FakeDestination peer : restarting) {
            peer.published = false;
            alice.app().sendWhenThereIsRoom(alice.app().connect(peer.address), 1_000_000);
        }

        world.run(8_000);
        restarting.forEach(peer -> peer.published = true);
        world.run(2 * OutcomeDeadline.FAIL_AFTER_MILLIS);

        assertThat(world.ledger.letters).hasSize(12).allMatch(letter -> letter.delivered);
    }

    @Test
    void orAfterTwoLookupsForACallerThatGivesUpEarly() {
        Stream nowhere = alice.app().connect(Seed.generate(world.random).address(world.crypto));
        nowhere.awaitRecordOnlyFor(RestartTimers.BRIEF_PATIENCE);
        Letter letter = alice.app().send(nowhere, 100);
        world.run(2 * world.lookupMillis + 500);
        assertFailed(letter, Outcome.NOT_DELIVERED, Reason.NOT_FOUND);
        assertThat(alice.app().closedFor(nowhere)).isEqualTo(Reason.NOT_FOUND);
    }

    @Test
    void lookupsThatSettleNothingAreRepeated() {
        world.lookupTimeout = 1;
        Letter letter = sendAndRun(100, 20_000);
        world.lookupTimeout = 0;
        world.run(10_000);
        assertThat(letter.delivered).isTrue();
    }

    @Test
    void whatNeverLeftCertainlyDidNotArrive() {
        world.lookupTimeout = 1;
        assertFailed(sendAndRun(100, 60_000), Outcome.NOT_DELIVERED, Reason.TIMEOUT);
    }

    @Test
    void onlyTheApplicationsWordIsAReceipt() {
        bob.ackMillis = -1;
        Letter letter = sendAndRun(100, 62_000);
        assertThat(letter.handedAt).isPositive();
        assertFailed(letter, Outcome.UNKNOWN, Reason.TIMEOUT);
        assertThat(bob.streams().count()).isZero();
    }

    @Test
    void aSlowApplicationsLostReceiptIsAskedFor() {
        bob.ackMillis = 30_000;
        Letter letter = sendAndRun(100, 30_000);
        bob.mute = true;
        world.run(2_000);
        bob.mute = false;
        world.run(10_000);
        assertThat(letter.delivered).isTrue();
    }

    @Test
    void aReceiptSurvivesTheLossOfTheClosingDatagram() {
        bob.mute = true;
        bob.app().onMessage = incoming -> {
            bob.app().acknowledge(incoming, 0);
            incoming.close();
        };
        Letter letter = sendAndRun(100, 5_000);
        bob.mute = false;
        world.run(10_000);
        assertThat(letter.delivered).isTrue();
        assertThat(alice.app().closedFor(stream)).isEqualTo(Reason.STREAM_CLOSED);
    }

    @Test
    void closingWaitsForWhatWasAcceptedAndFreesBothEnds() {
        Letter letter = alice.app().send(stream, 5_000);
        alice.app().call(stream::close);
        assertThat(alice.app().trySend(stream, 100)).isFalse();
        world.run(5_000);
        assertThat(letter.delivered).isTrue();
        assertThat(alice.streams().count() + bob.streams().count()).isZero();
    }

    @Test
    void anAbortSaysWhyAndWhichMessagesWereNeverSeen() {
        bob.app().onMessage = incoming -> incoming.abort(Reason.PEER_FULL);
        Letter seen = alice.app().send(stream, 100);
        Letter unseen = sendAndRun(100, 5_000);
        assertFailed(seen, Outcome.UNKNOWN, Reason.PEER_FULL);
        assertFailed(unseen, Outcome.NOT_DELIVERED, Reason.PEER_FULL);
    }

    @Test
    void goingOfflineEndsEveryStreamAtBothEnds() {
        bob.ackMillis = -1;
        Letter letter = sendAndRun(100, 3_000);
        alice.app().call(() -> alice.streams().close());
        assertFailed(letter, Outcome.UNKNOWN, Reason.STREAM_CLOSED);
        world.run(2_000);
        assertThat(bob.streams().count()).isZero();
    }

    @Test
    void aRestartFailsTheStreamRatherThanRiskADuplicate() {
        bob.ackMillis = -1;
        Letter letter = sendAndRun(100, 3_000);
        bob.restart();
        world.run(20_000);
        assertFailed(letter, Outcome.UNKNOWN, Reason.PEER_RESTARTED);
    }

    @Test
    void oneStreamsLookupTellsTheOthersOfARestart() {
        sendAndRun(100, 3_000);
        bob.restart();
        alice.app().send(alice.app().connect(bob.address), 100);
        world.run(world.lookupMillis + 1);
        assertThat(alice.app().closedFor(stream)).isEqualTo(Reason.PEER_RESTARTED);
    }

    @Test
    void aRestartBeforeAnythingLeftCostsNothing() {
        alice.tunnels().outs.forEach(out -> bob.tunnels().ins.forEach(in -> out.hops.addFirst(in.hops.getLast())));
        world.lookupMillis = 200;
        Letter letter = sendAndRun(100, 600);
        assertThat(world.wire).isEmpty();
        bob.restart();
        world.run(5_000);
        assertThat(letter.delivered).isTrue();
    }

    @ParameterizedTest
    @ValueSource(longs = {5_000, 6_000, 20_000})
    void aFirstContactIsNotSentAgainHoweverLongAfterTheRestartItLeft(long millisAfter) {
        world.run(30_000);
        bob.restart();
        world.run(millisAfter);
        world.staleLookup = 1;
        Letter letter = sendAndRun(100, world.lookupMillis + 1);
        world.staleLookup = 0;
        world.run(10_000);
        assertFailed(letter, Outcome.UNKNOWN, Reason.PEER_RESTARTED);

        Letter next = alice.app().send(alice.app().connect(bob.address), 100);
        world.run(5_000);
        assertThat(next.delivered).as("the application's next try").isTrue();
    }

    @ParameterizedTest
    @ValueSource(longs = {-20_000, 0})
    void aFirstContactIsNotSentAgainBecauseTheClocksWentBackBeforeTheRestart(long sendersError) {
        bob.mute = true;
        Letter letter = sendAndRun(100, 3_000);
        assertThat(letter.handedAt).isNotEqualTo(DeliveryLedger.NOT_YET);
        alice.clockError = sendersError;
        bob.clockError = -20_000;
        bob.restart();
        bob.mute = false;
        world.lookupMillis = 1;
        alice.app().send(alice.app().connect(bob.address), 100); // Its lookup shows the restart before any retry.
        world.run(20_000);
        assertFailed(letter, Outcome.UNKNOWN, Reason.PEER_RESTARTED);
    }

    @Test
    void aStaleLookupIsNotTakenForARestart() {
        world.run(30_000);
        alice.restart();
        world.staleLookup = 1;
        alice.app().send(alice.app().connect(bob.address), 100);
        world.run(2_000);
        bob.mute = true;
        Letter reply = bob.app().send(bob.app().accepted.getFirst(), 100);
        world.run(10_000);
        bob.mute = false;
        world.run(15_000);
        assertThat(bob.lookups).isPositive();
        assertThat(reply.delivered).isTrue();
    }

    @Test
    void aReceiverThatWakesTooLateHandsNothingOverWhateverTheClocksSay() {
        alice.clockError = 3_000;
        bob.clockError = -3_000;
        bob.freeze(51_001);
        Letter letter = sendAndRun(100, 70_000);
        assertThat(letter.handedAt).isEqualTo(DeliveryLedger.NOT_YET);
        assertFailed(letter, Outcome.NOT_DELIVERED, Reason.TIMEOUT);
    }

    @Test
    void aReceiverThatWakesAfterTheSenderGaveUpHandsNothingOver() {
        alice.clockError = 3_000;
        bob.clockError = -3_000;
        bob.freeze(57_001);
        Letter letter = sendAndRun(100, 70_000);
        assertThat(letter.handedAt).isEqualTo(DeliveryLedger.NOT_YET);
        assertFailed(letter, Outcome.UNKNOWN, Reason.TIMEOUT);
    }

    @Test
    void aFrozenSenderFailsOnWaking() {
        bob.ackMillis = -1;
        Letter letter = sendAndRun(100, 1_000);
        alice.freeze(100_000);
        world.run(100_000);
        assertFailed(letter, Outcome.UNKNOWN, Reason.TIMEOUT);
    }

    @Test
    void doubtAboutTheTimeOnlyDelays() {
        alice.unsynchroniseClock(10_000);
        bob.unsynchroniseClock(20_000);
        Letter letter = sendAndRun(100, 25_000);
        assertThat(letter.handedAt).isEqualTo(20_000);
        assertThat(letter.delivered).isTrue();
    }

    @Test
    void anIdleStreamToAnUnpublishedPeerWorksHoursLater() {
        alice.published = false;
        sendAndRun(100, 5 * 3_600_000L + 77_000);
        Letter reply = bob.app().send(bob.app().accepted.getFirst(), 100);
        world.run(10_000);
        assertThat(reply.delivered).isTrue();
        assertThat(world.wire.size()).isLessThan(5 * 60);
    }

    @Test
    void aStreamWhosePeerVanishedIsReclaimed() {
        alice.published = false;
        sendAndRun(100, 5_000);
        alice.restart();
        world.run(600_000);
        assertThat(bob.app().closedFor(bob.app().accepted.getFirst())).isEqualTo(Reason.TIMEOUT);
        assertThat(bob.streams().count()).isZero();
    }

    private Letter sendAndRun(int size, long millis) {
        Letter letter = alice.app().send(stream, size);
        world.run(millis);
        return letter;
    }

    private static void assertFailed(Letter letter, Outcome outcome, Reason reason) {
        assertThat(letter.outcome).isEqualTo(outcome);
        assertThat(letter.reason).isEqualTo(reason);
    }
}
