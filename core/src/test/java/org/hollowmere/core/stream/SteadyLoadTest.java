package org.hollowmere.core.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.hollowmere.core.stream.DeliveryLedger.Letter;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A destination that has long sent one message a second, each on a new stream, so that it is no part of a surge. */
class SteadyLoadTest {
    private final FakeNetwork world = new FakeNetwork(1);
    private final FakeDestination alice = world.destination();
    private final List<FakeDestination> peers =
            IntStream.range(0, 10).mapToObj(_ -> world.destination()).toList();
    private final List<Stream> streams = new ArrayList<>();
    private final List<Letter> accepted = new ArrayList<>();
    private int sent;

    @BeforeEach
    void settle() {
        alice.app().onRoom = this::send;
        run(90, false);
    }

    @Test
    void whenNothingGetsThroughTheQueuesMostMessagesAreRefused() {
        world.loss = 1;
        run(20, true);

        run(100, true);

        assertThat(accepted).hasSizeBetween(5, 15);
        assertThat(streams.stream().filter(stream -> alice.app().closedFor(stream) == Reason.NO_CAPACITY))
                .hasSizeGreaterThan(60);
    }

    @Test
    void allAreAcceptedAgainOnceReceiptsComeThoughTheQueuesRemain() {
        world.loss = 1;
        run(60, true);
        world.loss = 0;
        run(45, true);

        assertAllAreAccepted(true);
    }

    @Test
    void silenceLimitsNothingWhileNoQueueIsReported() {
        world.loss = 1;
        run(20, false);

        assertAllAreAccepted(false);
    }

    @Test
    void aFewPeersThatNeverAcknowledgeGetNoStreamToTheOthersRefused() {
        for (int i = 0; i < 10; i += 4) peers.get(i).ackMillis = -1;

        run(150, true);

        assertThat(streams).noneMatch(stream -> alice.app().closedFor(stream) == Reason.NO_CAPACITY);
        assertThat(accepted).hasSizeGreaterThan(140);
    }

    @Test
    void retriesForOneSilentPeerDoNotKeepTheWindowFull() {
        FakeDestination silent = world.destination();
        silent.ackMillis = -1;
        world.loss = 1;
        run(60, true);
        world.loss = 0;

        for (int second = 0; second < 60; second++) {
            alice.turn(() -> {
                Stream retry = alice.app().connect(silent.address);
                if (retry.hasRoom()) alice.app().send(retry, 100);
                else retry.close();
            });
            run(1, true);
        }

        assertThat(world.ledger.letters.stream().filter(letter -> letter.delivered))
                .hasSizeGreaterThan(90 + 30);
    }

    @Test
    void aNarrowLineThatCarriesTheUsualStreamsGetsNoneRefused() {
        assertThat(refusedOnANarrowLineWhileRetrying(0)).isZero();
    }

    @Test
    void norDoRetriesForAFewPeersThatAreAway() {
        assertThat(refusedOnANarrowLineWhileRetrying(4)).isZero();
    }

    /** Each peer that is away is tried once a second, for 20 s. Those tries are not counted. */
    private long refusedOnANarrowLineWhileRetrying(int peersAway) {
        List<FakeDestination> away =
                IntStream.range(0, peersAway).mapToObj(_ -> world.destination()).toList();
        away.forEach(peer -> peer.ackMillis = -1);
        alice.uplinkDatagrams = 8;
        var ordinary = new ArrayList<Stream>();
        for (int second = 0; second < 20; second++) {
            for (FakeDestination peer : away) alice.turn(() -> open(peer));
            run(1, true);
            ordinary.addAll(streams);
        }
        away.forEach(peer -> peer.ackMillis = 1);
        run(60, true);
        return ordinary.stream()
                .filter(stream -> alice.app().closedFor(stream) == Reason.NO_CAPACITY)
                .count();
    }

    private void assertAllAreAccepted(boolean queues) {
        run(30, queues);
        assertThat(accepted).hasSizeGreaterThanOrEqualTo(30);
    }

    /** Keeps only this run's streams and messages. */
    private void run(int seconds, boolean queues) {
        streams.clear();
        accepted.clear();
        for (int i = 0; i < seconds; i++) {
            alice.turn(() -> {
                if (queues) alice.tunnels().reportQueues(500);
                streams.add(open(peers.get(sent++ % peers.size())));
            });
            world.run(1_000);
        }
    }

    private Stream open(FakeDestination peer) {
        Stream stream = alice.app().connect(peer.address);
        if (stream.hasRoom()) send(stream);
        return stream;
    }

    private void send(Stream stream) {
        accepted.add(alice.app().send(stream, 100));
        stream.close();
    }
}
