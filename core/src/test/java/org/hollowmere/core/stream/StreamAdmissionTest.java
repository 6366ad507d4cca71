package org.hollowmere.core.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.stream.DeliveryLedger.Letter;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A destination whose conversations can keep its line full, while its relays report queues. */
class StreamAdmissionTest {
    /** So that what follows is a surge. */
    private static final long QUIET_MILLIS = 300_000;

    private final FakeNetwork world = new FakeNetwork(1);
    private final FakeDestination alice = world.destination();
    private final FakeDestination bob = world.destination();
    private final FakeDestination carol = world.destination();
    private final List<Stream> underWay = new ArrayList<>();

    @Test
    void aPeerThatIsAskedForAgainAndAgainGetsATurnEveryFourSecondsAndOthersDoNot() {
        congest();
        var turns = new ArrayList<Long>();
        var others = new ArrayList<Stream>();
        var toBob = new ArrayList<Stream>();
        long start = world.now();
        for (int second = 0; second < 25; second++) {
            others.add(connect(stranger()));
            toBob.add(connect(bob.address));
            if (toBob.removeIf(this::sendsNow)) turns.add(world.now() - start);
            assertThat(toBob).noneMatch(Stream::hasRoom);
            assertThat(others).noneMatch(Stream::hasRoom);
            runCongested(1);
        }
        assertThat(turns).containsExactly(4_000L, 8_000L, 12_000L, 16_000L, 20_000L, 24_000L);
    }

    @Test
    void aNewStreamDoesNotWaitBehindASurgeThatWasAdmitted() {
        world.admitsSurges = true;
        alice.uplinkDatagrams = 30;
        var surge = new ArrayList<Letter>();
        for (int i = 0; i < 200; i++) surge.add(alice.app().send(connect(bob.address), 100));
        world.run(5_000);

        Letter late = alice.app().send(connect(bob.address), 100);
        world.run(3_000);
        assertThat(late.delivered).isTrue();
        assertThat(surge.getLast().delivered).isFalse();
        world.run(37_000);
        assertThat(surge).allMatch(letter -> letter.delivered);
    }

    @Test
    void underOverloadAPeerThatHasJustStartedDoesNotWaitForARoundOfAllOthers() {
        alice.uplinkDatagrams = 10;
        for (int i = 0; i < 60; i++) alice.app().send(connect(world.destination().address), 3_000);
        world.run(2_000);
        alice.tunnels().load().setQueueDelays(2_000, 2_000, 2_000, 2_000);
        bob.statesItsStart = true;
        bob.restart();

        Letter letter = alice.app().send(connect(bob.address), 100);
        world.run(10_000);
        assertThat(letter.delivered).isTrue();
    }

    @Test
    void aStandingQueueOfAcknowledgementsDoesNotShutMessagesOut() {
        world.admitsSurges = true;
        alice.uplinkDatagrams = 30;
        for (int i = 0; i < 500; i++) carol.app().send(carol.app().connect(alice.address), 100);
        world.run(3_000);

        Letter letter = alice.app().send(connect(bob.address), 100);
        world.run(4_000);
        assertThat(letter.delivered).isTrue();
    }

    @Test
    void aFullBacklogDoesNotTakeThatTurnAway() {
        congest();
        for (int i = 0; i < 256; i++) connect(stranger());
        for (int i = 0; i < 2; i++) {
            assertThat(connect(bob.address).hasRoom()).isFalse();
            runCongested(2);
        }
        assertThat(connect(bob.address).hasRoom()).isTrue();
    }

    @Test
    void aStreamThatARestartEndedMayBeOpenedAgainAndSendsItsFirstMessage() {
        world.run(QUIET_MILLIS);
        bob.ackMillis = -1;
        Stream old = alice.app().connect(bob.address);
        alice.app().send(old, 100);
        congest(3);
        bob.ackMillis = 1;
        bob.restart();
        for (int second = 0; second < 20 && alice.app().closedFor(old) == null; second++) runCongested(1);
        assertThat(alice.app().closedFor(old)).isEqualTo(Reason.PEER_RESTARTED);

        Letter again = alice.app().send(connect(bob.address), 100);
        assertThat(connect(bob.address).hasRoom()).as("a second one").isFalse();
        runCongested(5);
        assertThat(again.delivered).isTrue();
    }

    @Test
    void streamsWaitBeforeTheyAreRefusedAndAreToldWhenTheyMayStart() {
        congest();
        Stream refused = connect(stranger());
        assertThat(refused.hasRoom()).isFalse();
        runCongested(29);
        assertThat(alice.app().closedFor(refused)).isNull();
        runCongested(2);
        assertThat(alice.app().closedFor(refused)).isEqualTo(Reason.NO_CAPACITY);

        List<Stream> told = new ArrayList<>();
        alice.app().onRoom = stream -> {
            if (!underWay.contains(stream)) told.add(stream);
        };
        Stream waiting = connect(bob.address);
        assertThat(waiting.hasRoom()).isFalse();
        alice.tunnels().reportQueues(0);
        world.run(20_000);
        assertThat(told).containsExactly(waiting);
    }

    @Test
    @ExpectedToFail("journal/bugs/congestion-shuts-some-messages-out.md")
    void openStreamsDoNotKeepEveryNewOneOutForMinutes() {
        congest();
        int started = 0;
        for (int i = 0; i < 12; i++, runCongested(10)) if (sendsNow(connect(stranger()))) started++;

        assertThat(started).isGreaterThan(6);
    }

    @Test
    void statusSaysWhatHoldsADestinationBack() {
        assertThat(alice.streams().bottleneck()).isNull();
        congest();
        assertThat(connect(stranger()).hasRoom()).isFalse();

        assertThat(alice.streams().waiting()).isPositive();
        assertThat(alice.streams().bottleneck()).isEqualTo(Bottleneck.RELAYS);

        world.run(Stream.OUTCOME_WITHIN_MILLIS);
        alice.turn(() -> assertThat(alice.streams().bottleneck()).isNull());
        alice.app().send(connect(bob.address), 100_000);
        world.run(5_000);
        assertThat(alice.streams().bottleneck()).isEqualTo(Bottleneck.LINE);
    }

    @Test
    void aStreamThatWaitsForItsPeersRecordIsNotSaidToWaitForOurLine() {
        world.lookupMillis = 20_000;
        Stream stream = connect(bob.address);
        assertThat(sendsNow(stream)).isTrue();
        world.run(2_000);

        assertThat(sendsNow(stream)).isFalse();
        assertThat(alice.streams().bottleneck()).isEqualTo(Bottleneck.PEER);
    }

    @Test
    void retriesForOnePeerGetNoStreamToAnotherRefused() {
        Stream conversation = connect(carol.address);
        var ordinary = new ArrayList<Stream>();
        for (int second = 0; second < 120; second++) {
            if (second % 3 == 0) ordinary.add(connect(stranger()));
            if (second < 60) world.run(1_000);
            else converseAmongQueues(conversation, 1);
            if (second >= 60) for (int i = 0; i < 2; i++) connect(bob.address);
        }
        assertThat(ordinary).allMatch(Stream::hasRoom);
    }

    @Test
    void norOnANarrowLineWhereAllOfThemSend() {
        alice.uplinkDatagrams = 6;
        bob.mute = true;
        var ordinary = new ArrayList<Stream>();
        for (int second = 0; second < 120; second++) {
            if (second % 3 == 0) ordinary.add(tell(world.destination()));
            if (second < 60) world.run(1_000);
            else runReporting(1);
            if (second >= 60) for (int i = 0; i < 2; i++) tell(bob);
        }
        runReporting(30);
        assertEachHasDelivered(ordinary);
    }

    @Test
    void aRefusalDoesNotCauseTheNextOnceTheSurgeIsOver() {
        congest();
        Stream refused = connect(stranger());
        assertThat(refused.hasRoom()).isFalse();
        runCongested(40);
        assertThat(alice.app().closedFor(refused)).isEqualTo(Reason.NO_CAPACITY);

        for (int second = 0; second < 25; second++, runReporting(1)) connect(stranger());

        for (int second = 0; second < 30; second++, runReporting(1))
            assertThat(sendsNow(connect(carol.address))).isTrue();
    }

    @Test
    void aDestinationThatStartsDuringCongestionMayOpenStreamsAtAModestRate() {
        alice.uplinkDatagrams = 6;
        Stream conversation = connect(carol.address);
        var ordinary = new ArrayList<Stream>();
        for (int i = 0; i < 40; i++, converseAmongQueues(conversation, 3)) ordinary.add(tell(world.destination()));
        assertEachHasDelivered(ordinary);
    }

    /** With its windows at their least, one open conversation used to keep every other from starting. */
    @Test
    void whatTheReservationCarriesIsNeverKeptWaiting() {
        world.leastTunnelMillis = 1_200;
        world.mostTunnelMillis = 1_200;
        Stream conversation = connect(world.destination().address);
        for (int second = 0; second < 150; second++, world.run(1_000)) {
            alice.turn(() -> alice.tunnels().reportQueues(2_500));
            if (second % 6 == 0) assertThat(sendsNow(conversation)).isTrue();
            if (second % 24 == 22)
                assertThat(sendsNow(connect(world.destination().address))).isTrue();
        }
        runReporting(30);
        assertThat(world.ledger.letters).allMatch(letter -> letter.delivered);
    }

    @Test
    void twoTunnelsThatReportQueuesKeepNoStreamFromStarting() {
        for (int second = 0; second < 60; second++, world.run(1_000)) {
            alice.turn(() -> {
                alice.tunnels().load().setQueueDelays(60_000, 60_000, 0, 0);
                alice.tunnels().load().onCongestion();
                alice.tunnels().shrinkWindows(60_000);
            });
        }
        for (int i = 0; i < 50; i++, world.run(200))
            assertThat(sendsNow(connect(bob.address))).isTrue();
    }

    @Test
    void whatIsAcceptedAmongQueuesStillArrivesWhenTheRateFallsToAQuarter() {
        for (int i = 0; i < 60; i++) underWay.add(connect(world.destination().address));
        underWay.forEach(stream -> alice.app().send(stream, 100));
        world.run(3_000);

        for (int second = 0; second < 100; second++, runReporting(1)) {
            alice.uplinkDatagrams = second < 40 ? 4 : 1;
            for (Stream stream : underWay.subList(second % 15 * 4, second % 15 * 4 + 4))
                alice.turn(() -> alice.app().trySend(stream, 1_700));
        }

        assertThat(world.ledger.letters).hasSizeGreaterThan(60 + 80).allMatch(letter -> letter.reason == null);
    }

    @Test
    void amongQueuesConversationsThatPauseKeepNewOnesWaitingUntilTheyClose() {
        world.run(QUIET_MILLIS);
        for (int i = 0; i < 30; i++) underWay.add(connect(world.destination().address));
        underWay.forEach(stream -> alice.app().send(stream, 100));
        for (int round = 0; round < 10; round++, runReporting(5)) underWay.forEach(this::sendsNow);
        Stream next = connect(bob.address);
        assertThat(world.ledger.letters).allMatch(letter -> letter.delivered);
        assertThat(next.hasRoom()).isFalse();

        alice.turn(() -> underWay.forEach(Stream::close));

        assertThat(next.hasRoom()).isTrue();
    }

    private void congest() {
        world.run(QUIET_MILLIS);
        congest(20);
    }

    private void congest(int seconds) {
        while (underWay.size() < 12) {
            underWay.add(connect(world.destination().address));
            alice.app().send(underWay.getLast(), 100);
        }
        world.run(3_000);
        alice.uplinkDatagrams = 6;
        runCongested(seconds);
    }

    private void runCongested(int seconds) {
        for (int i = 0; i < seconds; i++) {
            alice.turn(() -> {
                for (Stream stream : underWay) {
                    boolean answered = world.ledger.letters.stream()
                            .noneMatch(letter ->
                                    letter.stream.equals(stream) && letter.settledAt == DeliveryLedger.NOT_YET);
                    if (answered) alice.app().trySend(stream, 3_500);
                }
            });
            for (int more = 0; more < 2; more++) connect(stranger());
            runReporting(1);
        }
    }

    private void converseAmongQueues(Stream conversation, int seconds) {
        for (int i = 0; i < seconds; i++, runReporting(1)) alice.app().send(conversation, 100);
    }

    private Stream tell(FakeDestination peer) {
        Stream stream = connect(peer.address);
        alice.app().sendWhenThereIsRoom(stream, 100);
        return stream;
    }

    private void assertEachHasDelivered(List<Stream> streams) {
        List<Letter> accepted = world.ledger.letters.stream()
                .filter(letter -> streams.contains(letter.stream))
                .toList();
        runReporting(45);
        assertThat(accepted).hasSameSizeAs(streams).allMatch(letter -> letter.delivered);
    }

    private void runReporting(int seconds) {
        for (int i = 0; i < seconds; i++, world.run(1_000))
            alice.turn(() -> alice.tunnels().reportQueues(500));
    }

    private boolean sendsNow(Stream stream) {
        int before = world.ledger.letters.size();
        alice.turn(() -> alice.app().trySend(stream, 100));
        return world.ledger.letters.size() > before;
    }

    private Stream connect(Address peer) {
        var opened = new ArrayList<Stream>();
        alice.turn(() -> opened.add(alice.app().connect(peer)));
        return opened.getFirst();
    }

    private Address stranger() {
        return Seed.generate(world.random).address(world.crypto);
    }
}
