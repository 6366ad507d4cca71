package org.hollowmere.mail.facts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;
import static org.hollowmere.mail.facts.FakeHosts.DAY;
import static org.hollowmere.mail.facts.FakeHosts.NOBODY;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What is shown and erased, rule by rule. */
class ReadingTest {
    private final FakeHosts hosts = new FakeHosts();
    private final Sender first = new Sender(hosts, 1, true);
    private final Sender again = new Sender(hosts, 2, true);

    @Test
    void aLetterWaitsForItsPredecessorWhileAHostIsUnheard() throws Exception {
        StoredLetter late = first.write(true, "one");
        first.send("two");
        var run = new Run(hosts, 0);
        assertThat(run.read()).isEmpty();
        assertThat(run.reading.lacksLetter()).isTrue();

        hosts.store(late, NOBODY);

        assertThat(run.read()).containsExactly("one", "two");
        assertThat(run.shown).noneMatch(Showing::followsGap);
        assertThat(run.reading.isWaiting()).isFalse();
    }

    @Test
    void newMailDoesNotWaitUntilAllThatAStrangerLeftWaitingIsAskedAbout() throws Exception {
        for (int stream = 10; stream < 310; stream++) {
            var stranger = new Sender(hosts, stream, true);
            var _ = stranger.write(true, "withheld");
            stranger.send("waits");
        }
        var run = new Run(hosts, 0);
        run.read();
        int before = run.view.calls;
        hosts.meanwhile = () -> {
            if (run.view.calls == before + 2) first.send("new");
        };

        run.reading.askAgain();

        assertThat(run.readPage()).hasSize(1);
        assertThat(run.view.calls - before).isLessThan(10);
    }

    @Test
    void lettersBehindOneThatWasNeverStoredAreDiscarded() throws Exception {
        var _ = first.write(true, "failed");
        for (String text : List.of("behind it", "and behind that")) hosts.store(first.write(false, text), NOBODY);

        assertThat(run().read()).isEmpty();
        assertThat(hosts.discarded).hasSize(2);
    }

    @Test
    void afterABreakTheyWaitUntilALaterOneShowsThatItWasStored() throws Exception {
        hosts.lose(first.send("lost"));
        hosts.store(first.write(false, "behind it"), NOBODY);
        hosts.hasHadBreak = true;
        Run run = run();
        assertThat(run.read()).isEmpty();

        first.send("later");

        assertThat(run.read()).containsExactly("behind it", "later");
        assertThat(run.shown).map(Showing::followsGap).containsExactly(true, false);
    }

    @Test
    void anAckBeyondAGapSparesTheResendOfWhatExpired() throws Exception {
        first.send("k");
        hosts.now += 5 * DAY;
        first.send("behind it");
        run().read();
        hosts.now += 24 * DAY;
        again.send("k");
        hosts.now += 3 * DAY;
        Run run = run();
        assertThat(run.read()).containsExactly("behind it", "k");

        run.ack(run.shown.getFirst());
        run.sweeper.sweep(true);

        Run next = run();
        assertThat(next.read()).containsExactly("k");
        assertThat(next.shown.getFirst().name()).isEqualTo(run.shown.getLast().name());
    }

    @Test
    void anExpiredLetterOfRepeatsIsNoGap() throws Exception {
        first.send("k");
        again.send("k");
        Run run = run();
        run.read();
        run.ack(run.shown.getFirst());
        hosts.now += 5 * DAY;
        again.send("next");
        hosts.now += 28 * DAY;

        Run next = run();
        assertThat(next.read()).containsExactly("next");
        assertThat(next.shown).noneMatch(Showing::followsGap);
    }

    @Test
    void aHoleBehindAnErasedLetterIsNoGap() throws Exception {
        var sender = new Sender(hosts, 1, false);
        sender.send("one");
        acknowledgeAll();
        sender.leaveHole();
        sender.send("three");

        Run run = run();
        assertThat(run.read()).containsExactly("three");
        assertThat(run.shown).noneMatch(Showing::followsGap);
    }

    @Test
    void aLetterOfRepeatsBehindSuchAHoleIsErased() throws Exception {
        var sender = new Sender(hosts, 1, false);
        sender.send("k");
        acknowledgeAll();
        sender.leaveHole();
        StoredLetter repeat = sender.send("k");

        acknowledgeAll();

        assertThat(hosts.erased).contains(repeat.position());
    }

    @Test
    void anAckThatOnlyPassesKeyedMailErasesItOnThreeHostsWord() throws Exception {
        StoredLetter passed = first.send("k");
        first.send("behind it");
        var run = new Run(hosts, 0);
        run.read();
        run.ack(run.shown.getLast());
        run.sweeper.sweep(true);
        assertThat(hosts.erased).doesNotContain(passed.position());
        assertThat(new Run(hosts, 0).read()).isEmpty();

        run.view.unheard = NOBODY;
        run.sweeper.sweep(true);

        assertThat(hosts.erased).hasSize(2);
    }

    @Test
    void mailThatWasSentDuringTheConnectionNeedsOnlyTwoAndItsAckOneCall() throws Exception {
        var run = new Run(hosts, 0);
        first.send("k");
        first.send("behind it");
        run.read();
        int before = run.view.calls;

        run.ack(run.shown.getLast());

        assertThat(run.view.calls - before).isOne();
        run.sweeper.sweep(false);
        assertThat(hosts.erased).hasSize(2);
    }

    @Test
    @ExpectedToFail("journal/bugs/liar-beside-a-silent-host.md")
    void aLiarBesideASilentHostRepeatsNothing() throws Exception {
        hosts.hasLiar = true;
        first.send("one");
        var one = new Run(hosts, 1);
        one.read();
        one.ack(one.shown.getFirst());

        assertThat(new Run(hosts, 0).read()).isEmpty();
    }

    @Test
    void aLiarWhoSplitsAnElectionLosesNothing() throws Exception {
        hosts.hasLiar = true;
        hosts.store(first.write(true, "k"), 1);
        again.send("k", "behind it");
        var one = new Run(hosts, 1);
        one.read();
        var other = new Run(hosts, 0);
        assertThat(other.read()).containsExactly("k", "behind it");

        other.ack(one.shown.getLast());
        other.sweeper.sweep(true);

        assertThat(run().read()).containsExactly("k");
    }

    @Test
    void norDoesOneWhoHidesThatALabelWasUsed() throws Exception {
        Run third = repeatAnOldAckBesideALiar();
        third.read();
        third.sweeper.sweep(true);

        assertThat(run().read()).containsExactly("unread", "k");
    }

    @Test
    void norIsTheNewerStreamDelayedOrOutOfOrder() throws Exception {
        Run third = repeatAnOldAckBesideALiar();
        assertThat(third.read()).containsExactly("unread", "k");

        third.connect().labels().open("q");
        assertThat(third.read()).containsExactly("unread", "k");
        hosts.now += 9 * DAY;
        assertThat(new Run(hosts, 0).read()).containsExactly("unread", "k");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, NOBODY})
    void aRefusedAckWritesNothing(int unheard) throws Exception {
        var _ = repeatAnOldAckBesideALiar();
        var run = new Run(hosts, unheard);
        hosts.failsWrite = () -> fail("written");

        assertThat(run.ack("q", 1)).isEqualTo(unheard == NOBODY ? Acks.Result.AMBIGUOUS : Acks.Result.UNPROVEN);
    }

    @Test
    void anAckByTheStreamsIdTakesOneCallToTwoHosts() throws Exception {
        Run third = repeatAnOldAckBesideALiar();
        third.read();
        int before = third.view.calls;

        assertThat(third.ackById(third.shown.getLast())).isEqualTo(Acks.Result.DONE);

        assertThat(third.view.calls - before).isOne();
        assertThat(new Run(hosts, 0).read()).isEmpty();
    }

    @Test
    void aStreamKeepsItsNameOnAConnectionWhenItsLabelIsNoLongerInDoubt() throws Exception {
        run().storeAnswer(10, "q", "to an earlier question");
        hosts.now += 3 * DAY;
        Run asker = run();
        Sender peer = new Sender(hosts, 11, false).answering(asker.asker, "q");
        asker.ledger.write(List.of(Fact.Label.of(peer.send("one"), "q", hosts.now)));
        Run later = run();
        later.read();

        hosts.now += 12 * DAY;
        later.ledger.write(List.of(Fact.Label.of(peer.send("two"), "q", hosts.now)));

        assertThat(later.read()).containsExactly("two");
        assertThat(later.shown)
                .filteredOn(it -> it.name().stream() == 11)
                .map(Showing::label)
                .containsExactly(StreamLabels.of(11), StreamLabels.of(11));
    }

    @Test
    void andKeepsAReadersLabelThoughTheConnectionHasSinceUsedVeryManyOthers() throws Exception {
        Run asker = run();
        Sender peer = new Sender(hosts, 11, false).answering(asker.asker, "q");
        peer.send("one");
        Run later = run();
        later.read();
        for (int i = 0; i < 40_000; i++) later.reading.labels().open("own " + i);

        peer.send("two");

        assertThat(later.read()).containsExactly("two");
        assertThat(later.shown).map(Showing::label).containsExactly("q", "q");
    }

    @Test
    void noConnectionCanOpenALabelUnderWhichAnothersAnswerWaitsToBeShown() throws Exception {
        run().storeAnswer(11, "q", "to an earlier question");
        Run later = run();
        assertThat(later.reading.next(hosts.now)).map(Showing::label).containsExactly("q");

        for (int i = 0; i < 40_000; i++) later.reading.labels().open("own " + i);

        assertThat(later.reading.labels().open("q")).isFalse();
    }

    @Test
    void aLaterUseOfALabelDoesNotUndoItsAck() throws Exception {
        var run = new Run(hosts, 0);
        run.storeAnswer(1, "q", "first");
        run.connect();
        assertThat(run.ack("q", 0)).isEqualTo(Acks.Result.UNPROVEN);
        run.view.unheard = NOBODY;
        assertThat(run.ack("q", 0)).isEqualTo(Acks.Result.DONE);

        run.view.unheard = 0;
        run.connect();
        run.storeAnswer(2, "q", "second");

        assertThat(new Run(hosts, 0).read()).containsExactly("second");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, NOBODY})
    void notEvenAtAnotherRouterInTheSameMoment(int unheard) throws Exception {
        var run = new Run(hosts, unheard);
        var other = new Run(hosts, 0);
        other.read();
        run.storeAnswer(1, "q", "first");
        run.connect();
        if (run.ack("q", 0) != Acks.Result.DONE)
            assertThat(run.ack(StreamLabels.of(1), 0)).isEqualTo(Acks.Result.DONE);

        other.storeAnswer(2, "q", "second");

        assertThat(new Run(hosts, 0).read()).containsExactly("second");
    }

    @Test
    void anAckBeyondAStreamsEndDoesNotReachLaterMail() throws Exception {
        first.send("one");
        Run run = run();
        run.read();
        run.ack(StreamLabels.of(1), 99);
        hosts.now += 60_000;
        first.send("two");
        first.send("three");

        assertThat(run.read()).containsExactly("two", "three");
        run.sweeper.sweep(true);
        assertThat(run().read()).containsExactly("two", "three");
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 99})
    void norMailThatIsSentAMomentLater(long seq) throws Exception {
        first.send("one");
        run().read();

        assertThat(run().ack(StreamLabels.of(1), seq)).isEqualTo(Acks.Result.DONE);
        first.send("two");
        first.send("three");

        assertThat(run().read()).containsExactly("two", "three");
    }

    @Test
    void norKeyedMailThatNobodyHasBeenShown() throws Exception {
        first.send("one");
        run().read();
        first.send("k");

        assertThat(run().ack(StreamLabels.of(1), 99)).isEqualTo(Acks.Result.DONE);

        assertThat(run().read()).containsExactly("k");
    }

    @Test
    void norWhatItsRouterHasStoredAndNotShown() throws Exception {
        var sender = new Sender(hosts, 3, false);
        Run run = run();
        run.ledger.onWriting(3, 0);
        sender.send("one");
        run.read();
        run.ledger.onWriting(3, 1);
        run.ledger.meet(sender.send("two"));
        run.connect();

        assertThat(run.ack(StreamLabels.of(3), 99)).isEqualTo(Acks.Result.DONE);

        assertThat(run().read()).containsExactly("two");
    }

    @Test
    void norMailThatWasOnItsWay() throws Exception {
        StoredLetter late = first.write(true, "late");
        hosts.now += 60_000;
        run().ack(StreamLabels.of(1), 0);

        hosts.store(late, NOBODY);

        assertThat(run().read()).containsExactly("late");
    }

    @Test
    void anotherRouterCanAcknowledgeAMessageThatHasOnlyJustBeenShown() throws Exception {
        first.send("one");
        first.send("two");
        run().read();

        assertThat(new Run(hosts, 0).ack(StreamLabels.of(1), 0)).isEqualTo(Acks.Result.DONE);

        assertThat(run().read()).containsExactly("two");
    }

    @Test
    void theAckOfAMessageThatOnlyASilentHostMayHaveIsConfirmedOnlyOnceItWouldCoverThat() throws Exception {
        StoredLetter lone = first.write(true, "lone");
        var run = new Run(hosts, 0);
        assertThat(run.ack(StreamLabels.of(1), 0)).isEqualTo(Acks.Result.UNFOUND);
        hosts.now += 100_000;
        assertThat(run.ack(StreamLabels.of(1), 0)).isEqualTo(Acks.Result.DONE);

        hosts.store(lone, NOBODY);

        assertThat(run().read()).isEmpty();
    }

    @Test
    void whatFollowsAResendWaitsForItsOriginalBehindAnAckToo() throws Exception {
        var byAddress = new Sender(hosts, 3, false);
        first.send("k");
        byAddress.send("k");
        byAddress.send("behind it");
        Run run = run();
        assertThat(run.read()).containsExactly("k", "behind it");
        run.ack(run.shown.getLast());
        hosts.comesFirst = byAddress.send("last").position()::equals;

        assertThat(run().read()).containsExactly("k", "last");
    }

    @Test
    void aResendDoesNotTakeThePlaceOfAnOriginalThatWaitsForItsTurn() throws Exception {
        Position original = first.send("k1").position();
        run().read();
        new Sender(hosts, 3, false).send("k1", "k2");
        new Sender(hosts, 4, false).send("k2", "last");
        hosts.comesFirst = it -> !it.equals(original);

        assertThat(run().read()).containsExactly("k1", "k2", "last");
    }

    @Test
    void aConnectionForgetsStreamsThatHaveLongBeenErased() throws Exception {
        Run run = run();
        first.send("old");
        run.read();
        run.ack(run.shown.getFirst());
        run.sweeper.raiseFloor(hosts.now, hosts.now, false);
        hosts.now += 40 * DAY;
        again.send("unread");
        run.read();

        run.sweeper.raiseFloor(hosts.now, hosts.now, false);

        assertThat(run.read()).isEmpty();
        assertThat(run.reading.progress().placeIn(1).seq()).isEqualTo(-1);
        assertThat(run.reading.progress().placeIn(2).seq()).isZero();
        first.send("its stream goes on");
        assertThat(run.read()).containsExactly("its stream goes on");
        assertThat(run.shown).noneMatch(Showing::followsGap);
    }

    @Test
    void erasingManyPicksOutbidsOtherReadersOnlyOnce() throws Exception {
        for (int i = 0; i < 2500; i++) first.send("k" + i);
        Run run = run();
        run.read();
        run.ack(run.shown.getLast());
        run.sweeper.sweep(true);
        var bids = new AtomicInteger();

        run.sweeper.erasePicks(1, () -> bids.incrementAndGet() > 0 && run.ledger.prepare());

        assertThat(bids).hasValue(1);
        assertThat(run.ledger.<Boolean>think(facts -> facts.picked().has())).isFalse();
    }

    @Test
    void aRepeatDoesNotProlongItsKey() throws Exception {
        new Sender(hosts, 1, false).send("k");
        hosts.now += 7 * DAY;
        new Sender(hosts, 2, false).send("k", "behind it");
        acknowledgeAll();
        hosts.now += 2 * DAY;
        new Sender(hosts, 3, false).send("k");

        assertThat(run().read()).containsExactly("k");
    }

    @Test
    void picksThatWaitForEachOtherKeepTheirNames() throws Exception {
        pickCrosswise();

        Run run = run();
        assertThat(run.read()).containsExactlyInAnyOrder("k1", "k2");
        assertThat(run.shown)
                .map(Showing::name)
                .containsExactlyInAnyOrder(new MessageName(1, 1), new MessageName(2, 1));
    }

    @Test
    void aStreamThatOnlyWaitsBehindThemKeepsItsOrder() throws Exception {
        pickCrosswise();
        new Sender(hosts, 0, true).send("k1", "next");

        assertThat(run().read()).containsSubsequence("k1", "next");
    }

    private void pickCrosswise() throws Exception {
        List<StoredLetter> one = List.of(first.send("k1"), first.send("k2"));
        List<StoredLetter> other = List.of(again.send("k2"), again.send("k1"));
        for (StoredLetter last : List.of(one.getLast(), other.getLast())) {
            var copy = new Fact.Pick.Copy(
                    1, Objects.requireNonNull(last.messages().getFirst().key()), new MessageName(last.stream(), 1));
            hosts.new View().write(List.of(new Fact.Pick(last.position(), last.stream(), 1, 1, List.of(copy))));
        }
    }

    @Test
    void anAckOfAnAnswerAtAnotherRouterDoesNotMakeItsAskerRenameWhatFollows() throws Exception {
        var asker = new Run(hosts, 0);
        var other = new Run(hosts, 0);
        asker.reading.labels().open("q");
        var answers = new Sender(hosts, 3, false).answering(asker.asker, "q");
        answers.send("first");
        other.read();
        other.ack("q", 0);
        answers.send("k");
        assertThat(other.read()).containsExactly("k");
        again.send("k");

        assertThat(asker.read()).containsOnlyOnce("k");
        assertThat(asker.shown.getLast().name()).isEqualTo(other.shown.getLast().name());
    }

    @Test
    void theFloorPassesNoStoredLetterAndNeedsAllHosts() throws Exception {
        StoredLetter unread = new Sender(hosts, 1, false).send("unread");
        hosts.now += 9 * DAY;
        var deaf = new Run(hosts, 0);
        deaf.sweeper.raiseFloor(hosts.now, hosts.now, false);
        assertThat(deaf.ledger.<Long>think(Facts::floor)).isZero();

        Run run = run();
        run.sweeper.raiseFloor(hosts.now, hosts.now, false);

        assertThat(run.ledger.<Long>think(Facts::floor))
                .isEqualTo(unread.position().began());
    }

    @Test
    void aLongRunForgetsWhatItLearnedLongBeforeTheFloor() throws Exception {
        var key = new Key(1, 1, hosts.now, true);
        Run run = run();
        run.ledger.onWritten(List.of(new Fact.Done(List.of(key))));

        for (int day = 0; day < 36; day++, hosts.now += DAY) {
            run.sweeper.raiseFloor(hosts.now, hosts.now, false);
            assertThat(run.ledger.isDone(key)).as("day " + day).isEqualTo(day < 34);
        }
    }

    private Run repeatAnOldAckBesideALiar() throws StorageFailure {
        hosts.hasLiar = true;
        var one = new Run(hosts, 1);
        one.storeAnswer(1, "q", "read");
        one.read();
        one.ack("q", 0);
        new Run(hosts, 0).storeAnswer(2, "q", "unread", "k");
        var third = new Run(hosts, 0);
        assertThat(third.ack("q", 0)).isEqualTo(Acks.Result.UNPROVEN);
        return third;
    }

    private void acknowledgeAll() throws StorageFailure {
        Run run = run();
        run.read();
        for (Showing it : run.shown) run.ack(it);
        run.sweeper.sweep(true);
    }

    private Run run() {
        return new Run(hosts, NOBODY);
    }
}
