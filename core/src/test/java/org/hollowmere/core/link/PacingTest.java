package org.hollowmere.core.link;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.hollowmere.core.link.Link.Priority.BEST_EFFORT;
import static org.hollowmere.core.link.Link.Priority.EXPEDITED;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.hollowmere.core.env.MemoryPlan;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rates here are in virtual time, so they are properties of the protocol and not of the machine. */
class PacingTest {
    private final Network network = new Network();
    private final Node b = network.add();

    /** These tests give a link all of their frames at once, without asking whether it has room. */
    PacingTest() {
        network.memory = new MemoryPlan(MemoryPlan.SHIPPED.heapBytes() + (2976L << 20), false);
    }

    @Test
    void theUplinkIsFilledButNeverOverrun() {
        Node a = network.add(1_000);
        Node.send(a.dial(b), 0, 2_000, EXPEDITED);
        network.run(10_000);
        assertThat(a.counter("bytes_sent") * 8 / 10_000).isBetween(930L, 960L);
        assertThat(a.uplink.overflows).isZero();
        assertThat(a.counter("link_resends")).isZero();
    }

    @Test
    void onAFastLineNeighboursTakeTurnsInRuns() {
        Node a = network.add(1_000_000);
        Link first = a.connect(b);
        Link second = a.connect(network.add());
        network.log.clear();
        Node.send(first, 0, 30, EXPEDITED);
        Node.send(second, 0, 30, EXPEDITED);
        network.run(1);
        String order = network.sentBy(a).stream()
                .map(packet -> packet.to().equals(b.endpoint) ? "b" : "c")
                .collect(Collectors.joining());
        assertThat(order).matches("b{10,12}c{10,12}b{10,12}c{10,12}b+c+");
    }

    /** A router that is short of CPU has few turns, and each is late. */
    @Test
    void theUplinkIsFilledByARouterWithThreeTurnsASecond() {
        Node a = network.add(1_000);
        Node.send(a.connect(b), 0, 2_000, EXPEDITED);
        for (int turn = 0; turn < 30; turn++) {
            a.frozen = false;
            network.run(1);
            a.frozen = true;
            network.run(332);
        }
        assertThat(a.counter("bytes_sent") * 8 / 10_000).isBetween(400L, 960L);
    }

    /** It used to send one lead in each turn, and the queue that was left throttled every tunnel through it. */
    @Test
    void soItIsByOneWhoseTurnsAreOnlyALittleLate() {
        Node a = network.add(1_000);
        Node.send(a.connect(b), 0, 2_000, EXPEDITED);
        for (int turn = 0; turn < 125; turn++) {
            a.frozen = false;
            network.run(1);
            a.frozen = true;
            network.run(79);
        }
        assertThat(a.counter("bytes_sent") * 8 / 10_000).isBetween(850L, 960L);
    }

    @Test
    void onlyAStandingQueueOfManyExpeditedFramesIsContention() {
        Node a = network.add(300);
        Link link = a.connect(b);
        Node.send(link, 0, 100, BEST_EFFORT);
        network.run(500);
        Node.send(link, 100, 8, EXPEDITED);
        network.run(1);
        assertThat(a.links.contentionMillis()).isZero();

        for (int i = 0; i < 4; i++) Node.send(a.connect(network.add()), 0, 30, EXPEDITED);
        network.run(200);
        assertThat(a.links.contentionMillis()).isPositive();
    }

    @Test
    void onePauseIsNotMadeUpFor() {
        Node a = network.add(1_000);
        Node.send(a.connect(b), 0, 2_000, EXPEDITED);
        network.run(1_000);
        a.frozen = true;
        network.run(300);
        network.log.clear();

        a.frozen = false;
        network.run(5);

        assertThat(network.sentBy(a)).hasSizeBetween(1, 5);
    }

    @Test
    void anIdleUplinkSavesNothingUpForABurst() {
        Node a = network.add(1_000);
        Link link = a.connect(b);
        Node.send(link, 0, 100, EXPEDITED);
        network.run(5_000);
        network.log.clear();

        Node.send(link, 100, 200, EXPEDITED);
        network.run(1);

        assertThat(network.sentBy(a)).hasSizeLessThanOrEqualTo(3);
    }

    @Test
    void promptFramesPassSpareOnesAndLinksShareWhatIsLeft() {
        Node a = network.add(1_000);
        Node c = network.add();
        Link link = a.connect(b);
        Node.send(link, 0, 2_000, BEST_EFFORT);
        Node.send(a.dial(c), 0, 1_000, BEST_EFFORT);
        network.run(5_000);
        assertThat(b.received.size() - c.received.size()).isBetween(-3, 3);
        assertThat(a.links.queueDelayMillis(EXPEDITED)).isLessThan(25);

        link.send(Node.frame(-1, 1000));
        assertThat(network.runUntil(() -> b.received.contains(-1))).isLessThan(network.delay + 35);
    }

    /** The line itself cannot be interrupted, and needs 10 ms for a packet. The pacer sends two at a time. */
    @Test
    void aSignalLeavesAtOnceWheneverItComesAndFindsAtMostTwoPacketsOnTheLine() {
        Node a = network.add(1_000);
        Node stranger = network.add();
        Link link = a.connect(stranger);
        Node.send(a.connect(b), 0, 2_000, EXPEDITED);
        for (int phase = 0; phase < 60; phase++) {
            network.run(200 + phase);
            network.log.clear();
            long signalledAt = network.now;
            int number = phase;
            link.signal(Node.frame(number, 16));
            long took = network.runUntil(() -> stranger.received.contains(number));
            assertThat(took).isLessThanOrEqualTo(network.delay + 20);
            assertThat(network.sentBy(a))
                    .filteredOn(packet -> packet.to().equals(stranger.endpoint))
                    .extracting(Network.Packet::sentAt)
                    .startsWith(signalledAt);
        }
    }

    /** A turn's packets bypass the queues only if none of them would have to wait. */
    @Test
    void onAnIdleButNarrowLineASignalPassesAFrameOfTheSameTurn() {
        Node a = network.add(300);
        Node stranger = network.add();
        Link busy = a.connect(b);
        Link signalled = a.connect(stranger);
        network.run(1_000);
        network.log.clear();

        busy.send(Node.frame(1, 1000));
        signalled.signal(Node.frame(2, 16));
        network.run(1);

        assertThat(network.sentBy(a)).extracting(Network.Packet::to).startsWith(stranger.endpoint);
    }

    @Test
    void signalsPassWaitingFramesButCannotStarveThem() {
        Node a = network.add(1_000);
        Node stranger = network.add();
        Link flooded = a.connect(stranger);
        Node.send(a.connect(b), 0, 2_000, EXPEDITED);
        network.run(500);

        flooded.signal(Node.frame(-1, 16));
        assertThat(network.runUntil(() -> stranger.received.contains(-1))).isLessThan(network.delay + 25);

        int before = b.received.size();
        for (int i = 0; i < 30_000; i++) flooded.signal(Node.frame(i, 16));
        network.run(5_000);
        assertThat((b.received.size() - before) / 5)
                .as("of about 100 frames a second")
                .isBetween(45, 55);
    }

    @Test
    void aSubnetGainsNothingByHavingManyLinks() {
        Node a = network.add(1_000);
        Node stranger = network.add();
        var many = new ArrayList<Link>();
        while (many.size() < 50) {
            requireNonNull(stranger.links.dialApart(a.contact())).send(Node.frame(0, 4));
            network.run(60);
            many.add(a.lastHeardOn());
        }
        for (Link link : many) Node.send(link, 0, 100, EXPEDITED);
        Node.send(a.connect(b), 0, 2_000, EXPEDITED);
        network.run(1_000);

        int before = b.received.size();
        network.run(5_000);
        assertThat((b.received.size() - before) / 5)
                .as("of about 100 frames a second")
                .isBetween(45, 55);
    }

    @Test
    void aFullUplinkAcknowledgesAsSeldomAsItMay() {
        Node a = network.add(1_000);
        Node sender = network.add(4_000);
        Node.send(sender.connect(a), 0, 5_000, EXPEDITED);
        Node.send(a.connect(b), 0, 2_000, EXPEDITED);
        network.run(2_000);
        network.log.clear();
        network.run(5_000);
        assertThat(network.sentBy(a))
                .filteredOn(packet -> packet.to().equals(sender.endpoint))
                .hasSizeLessThanOrEqualTo(5_000 / AckTracker.MAX_ACK_DELAY_MILLIS + 10);
    }

    @Test
    void ownTunnelsLeaveHalfOfTheLineToRelayedOnesUnlessThoseWereAskedToLeave() {
        Node a = network.add(1_000);
        Node guard = network.add();
        Link relayed = a.connect(b);
        Node.send(requireNonNull(a.links.dialApart(guard.contact())), 0, 2_000, EXPEDITED);
        Node.send(relayed, 0, 2_000, EXPEDITED);
        Node.send(a.dial(network.add()), 0, 2_000, BEST_EFFORT);
        network.run(5_000);
        assertThat(b.received.size() / 5).as("of about 100 frames a second").isGreaterThanOrEqualTo(50);

        int before = guard.received.size();
        a.links.favourOwnTunnelsUntil(network.now + 5_000);
        network.run(5_000);
        assertThat((guard.received.size() - before) / 5).isGreaterThan(70);
    }

    @Test
    void aSignalToOurOwnGuardDoesNotWaitForThoseToAllOtherNeighbours() {
        Node a = network.add(200);
        Node guard = network.add();
        Link own = requireNonNull(a.links.dialApart(guard.contact()));
        own.hold();
        List<Link> others =
                Stream.generate(network::add).limit(100).map(a::dial).toList();
        network.run(5_000);

        others.forEach(link -> link.signal(Node.frame(0, 300)));
        own.signal(Node.frame(0, 300));

        assertThat(network.runUntil(() -> !guard.received.isEmpty())).isLessThan(400);
    }

    @Test
    void theBacklogForetellsThePromptWait() {
        Node a = network.add(1_000);
        Link link = a.connect(b);
        Node.send(link, 0, 30, EXPEDITED);
        long foretold = a.links.queueDelayMillis(EXPEDITED);
        long waited = network.runUntil(() -> b.received.size() == 30) - network.delay;
        assertThat(foretold).isBetween(waited - 30, waited + 30);
        assertThat(a.links.queueDelayMillis(EXPEDITED)).isZero();
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.005, 0.02})
    void randomLossOnALongPathDoesNotThrottle(double loss) {
        network.delay = 150;
        network.jitter = 5;
        network.loss = loss;
        Node a = network.add(50_000);
        Node.send(a.dial(b), 0, 45_000, EXPEDITED);
        network.run(4_000);
        int before = b.received.size();
        network.run(5_000);
        assertThat((b.received.size() - before) / 5).isGreaterThan(4_000);
        assertThat(a.counter("link_resends")).isLessThan((long) (1.5 * loss * b.received.size()));
    }

    @Test
    void aBottleneckThatThePacerDoesNotKnowOfIsFoundAndNotFlooded() {
        Node a = network.add(100_000);
        a.uplink.kbit = 4_000;
        Node.send(a.dial(b), 0, 30_000, EXPEDITED);
        network.run(60_000);
        int capacity = 60 * 4_000_000 / 8 / 1250;
        assertThat(b.received).hasSizeGreaterThan(capacity * 9 / 10);
        assertThat(a.uplink.overflows).isLessThan(capacity / 50);
    }
}
