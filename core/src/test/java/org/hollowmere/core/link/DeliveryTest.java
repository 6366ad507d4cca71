package org.hollowmere.core.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hollowmere.core.link.Link.Priority.BEST_EFFORT;
import static org.hollowmere.core.link.Link.Priority.EXPEDITED;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeliveryTest {
    private final Network network = new Network();
    private final Node a = network.add();
    private final Node b = network.add();

    @ParameterizedTest
    @ValueSource(doubles = {0, 0.02, 0.2})
    void everyFrameArrivesOnceEachWayThroughLossReorderingAndDuplication(double loss) {
        network.loss = loss;
        network.jitter = 40;
        network.duplication = 0.1;
        Link link = a.dial(b);
        link.send(Node.frame(0, 4));
        network.runUntil(() -> !b.received.isEmpty());
        Link back = b.lastHeardOn();
        back.send(Node.frame(0, 4));
        for (int i = 1; i < 5_000; i++) {
            byte[] frame = Node.frame(i, network.random.nextInt(4, Link.MAX_FRAME + 1));
            link.send(frame, 0, frame.length, i % 3 == 0 ? BEST_EFFORT : EXPEDITED, null);
            back.send(frame);
            network.run(network.random.nextInt(4));
        }
        network.runUntil(() -> link.queued() + back.queued() == 0);

        List<Integer> all = IntStream.range(0, 5_000).boxed().toList();
        assertThat(b.received.stream().sorted().toList()).isEqualTo(all);
        assertThat(a.received.stream().sorted().toList()).isEqualTo(all);
        assertThat(network.log).allMatch(packet -> packet.bytes().length <= 1232);
    }

    @Test
    void aLoneLostFrameIsRepairedInLittleMoreThanARoundTrip() {
        Link link = a.connect(b);
        dropNextPacket();
        link.send(Node.frame(1, 100));
        assertThat(network.runUntil(() -> !b.received.isEmpty())).isBetween(150L, 175L);
    }

    @Test
    void aGapIsRepairedAsSoonAsALaterFrameIsAcknowledged() {
        Link link = a.connect(b);
        dropNextPacket();
        Node.send(link, 0, 5, EXPEDITED);
        assertThat(network.runUntil(() -> b.received.size() == 5)).isBetween(150L, 155L);
        assertThat(a.counter("link_resends")).isEqualTo(1);
    }

    @Test
    void framesOfOneTurnShareAPacketAndAnAck() {
        Link link = a.connect(b);
        network.log.clear();
        for (int i = 0; i < 10; i++) link.send(Node.frame(i, 100));
        network.run(1_000);
        assertThat(b.received).hasSize(10);
        assertThat(network.log).hasSize(2);
    }

    @Test
    void aBurstThatArrivesSpreadOutAndOutOfOrderSharesAnAckAndIsNotResent() {
        Link link = a.connect(b);
        network.jitter = 60;
        for (int burst = 0; burst < 200; burst++) {
            Node.send(link, 20 * burst, 20 * burst + 20, EXPEDITED);
            network.run(500);
        }
        assertThat(a.counter("link_resends")).isLessThan(4_000 / 50);
        assertThat(network.sentBy(b)).hasSizeLessThan(4_000 / 4);
    }

    @Test
    void anAckCountsThoughTheDataBehindItHasOvertakenIt() {
        Link link = a.dial(b);
        link.send(Node.frame(0, 4));
        network.run(1_000);
        network.jitter = 60;
        for (int millis = 0; millis < 40_000; millis++) {
            b.lastHeardOn().send(Node.frame(millis, 4));
            if (millis % 400 == 0) link.send(Node.frame(millis, 4));
            network.run(1);
        }
        assertThat(a.counter("link_resends")).isLessThan(10);
    }

    @Test
    void sixteenBitNumbersWrapWithoutLosingOrDoublingAFrame() {
        network.jitter = 20;
        network.loss = 0.02;
        Link link = a.dial(b);
        for (int i = 0; i < 140_000; i++) {
            link.send(Node.frame(i, 4));
            network.run(i % 2);
        }
        network.runUntil(() -> link.queued() == 0);
        assertThat(b.received.stream().sorted().toList())
                .isEqualTo(IntStream.range(0, 140_000).boxed().toList());
    }

    @Test
    void aMalformedFrameDoesNotTakeItsNeighboursWithIt() {
        Link link = a.dial(b);
        link.send(new byte[1]);
        link.send(Node.frame(7, 4));
        network.run(1_000);
        assertThat(b.received).containsExactly(7);
        assertThat(b.counter("frames_malformed")).isEqualTo(1);
    }

    @Test
    void everyDepartureIsHeardOnceWhetherTheFrameWentOrTheLinkDied() {
        Link link = a.connect(b);
        b.frozen = true;
        List<Integer> heard = new ArrayList<>();
        for (int i = 0; i < 100; i++) {
            int number = i;
            link.send(Node.frame(i, 1000), 0, 1000, EXPEDITED, () -> heard.add(number));
        }
        assertThat(heard).isEmpty();
        network.run(1_000);
        assertThat(heard).hasSizeBetween(40, 60);
        network.runUntil(() -> !link.isAlive());
        link.send(Node.frame(100, 4), 0, 4, EXPEDITED, () -> heard.add(100));
        network.run(1);
        assertThat(heard).isEqualTo(IntStream.rangeClosed(0, 100).boxed().toList());
        assertThat(link.queued()).isZero();
    }

    @Test
    void aRouterCanDialItself() {
        a.dial(a).send(Node.frame(1, 4));
        network.run(500);
        a.lastHeardOn().send(Node.frame(2, 4));
        network.run(500);
        assertThat(a.received).containsExactly(1, 2);
    }

    @Test
    void whichDoesNotShowThatItsLineWorks() {
        a.connect(a).send(Node.frame(1, 4));
        network.run(1_000);

        assertThat(a.received).containsExactly(1);
        assertThat(a.links.heardAt()).isEqualTo(Long.MIN_VALUE);
        assertThat(a.links.answeredAt()).isEqualTo(Long.MIN_VALUE);
    }

    @Test
    void keysChangeEveryTwoMinutesWithoutLosingAFrame() {
        network.jitter = 30;
        network.loss = 0.02;
        Link link = a.dial(b);
        for (int i = 0; i < 20_000; i++) {
            link.send(Node.frame(i, 8));
            network.run(20);
        }
        network.runUntil(() -> link.queued() == 0);
        assertThat(b.received).hasSize(20_000).doesNotHaveDuplicates();
        for (Node node : List.of(a, b)) {
            int[] epochs = network.sentBy(node).stream()
                    .filter(packet -> Packets.isTransport(packet.bytes()[0]))
                    .mapToInt(packet -> packet.bytes()[0] & Packets.ODD_EPOCH)
                    .toArray();
            assertThat(IntStream.range(1, epochs.length).filter(i -> epochs[i] != epochs[i - 1]))
                    .hasSize(3);
        }
    }

    private void dropNextPacket() {
        int next = network.log.size() + 1;
        network.drop = _ -> network.log.size() == next;
    }
}
