package org.hollowmere.core.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SlowNeighboursTest {
    private final Network network = new Network();
    private final Node router = network.add();
    private final List<Node> neighbours = Stream.generate(network::add).limit(8).toList();
    private final List<Link> links =
            neighbours.stream().<Link>map(router::connect).toList();

    @Test
    void aNeighbourThatFallsSecondsBehindKeepsItsLinkAndIsSentNoMore() {
        fallBehind(1, 3_500);
        network.run(4_000);
        network.log.clear();

        links.getFirst().send(new byte[10]);
        network.run(5_000);

        assertThat(links.getFirst().isAlive()).isTrue();
        assertThat(links.getFirst().queued()).isZero();
        assertThat(packetsTo(neighbours.getFirst())).isLessThanOrEqualTo(2);
    }

    @Test
    void whileTwoAreBehindADialOutlastsAsLongAQueueWithFewInitiations() {
        fallBehind(2, 3_000);
        Node busy = network.add();
        busy.downlink.delayMillis = 6_000;

        Link dial = router.dial(busy);
        talk(6_500);

        assertThat(dial.isAlive() && dial.isProven()).isTrue();
        assertThat(packetsTo(busy)).isLessThanOrEqualTo(6);
    }

    @Test
    void aDeadNeighbourIsThenSuspectedAsSoonAsEverAndStillGivenUp() {
        fallBehind(2, 6_000);
        neighbours.getLast().frozen = true;

        talk(600);
        assertThat(links.getLast().isSuspected()).isTrue();
        talk(15_000);
        assertThat(links.getLast().isAlive()).isFalse();
    }

    @Test
    void oneNeighbourCannotMakeTheRouterWaitForOthers() {
        fallBehind(1, 3_000);
        neighbours.getLast().frozen = true;

        talk(3_000);

        assertThat(router.links.load().worstDelayMillis()).isZero();
        assertThat(links.getLast().isAlive()).isFalse();
    }

    @Test
    void norCanTwoMakeItWaitForOneThatHasBeenPrompt() {
        fallBehind(2, 3_000);
        neighbours.getLast().frozen = true;

        talk(3_000);

        assertThat(links.getLast().isAlive()).isFalse();
    }

    @Test
    void norCanAStallOfItsOwnLine() {
        talk(2_000);
        router.uplink.stalledUntil = network.now + 2_100;

        talk(3_000);

        assertThat(links).allMatch(Link::isAlive);
        assertThat(router.links.load().worstDelayMillis()).isZero();
    }

    @Test
    void itEndsSoonAfterTheyHaveCaughtUp() {
        fallBehind(2, 3_000);
        assertThat(router.links.load().worstDelayMillis()).isBetween(2_500L, 3_100L);

        for (Node neighbour : neighbours) neighbour.downlink.delayMillis = 0;
        talk(25_000);

        assertThat(router.links.load().worstDelayMillis()).isZero();
    }

    /** As a queue grows for a core that does two thirds of what it is given. */
    private void fallBehind(int count, int millis) {
        talk(2_000);
        for (int behind = 100; behind <= millis; behind += 100) {
            for (Node neighbour : neighbours.subList(0, count)) neighbour.downlink.delayMillis = behind;
            talk(200);
        }
        talk(millis);
    }

    private void talk(int millis) {
        for (int left = millis; left > 0; left -= 200, network.run(200)) {
            for (Link link : links) link.send(new byte[10]);
        }
    }

    private long packetsTo(Node neighbour) {
        return network.sentBy(router).stream()
                .filter(packet -> packet.to().equals(neighbour.endpoint))
                .count();
    }
}
