package org.hollowmere.core.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hollowmere.core.link.Link.Priority.PROMPT;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A server that sends 200 full frames a second, spread over twenty neighbours. */
class LineGaugeTest {
    private final Network network = new Network();
    private final Node server = network.add(100_000);
    private final List<Node> neighbours =
            Stream.generate(network::add).limit(20).toList();
    private int sent;

    @Test
    void aLineThatHasNarrowedIsFoundOutAndThenFoundToBeBack() {
        server.lineKbit = 500;
        work(6);
        assertThat(server.links.isSwamped()).isTrue();
        assertThat(server.links.upKbit()).isBetween(400.0, 800.0);

        long resends = server.counter("link_resends");
        work(10);
        assertThat(server.counter("link_resends") - resends).isLessThan(400);

        server.lineKbit = 100_000;
        work(60);
        assertThat(server.links.isNarrowed()).isFalse();
    }

    @Test
    void randomLossIsNoReasonToSlowDown() {
        network.loss = 0.2;
        assertNeverNarrowed();
    }

    @Test
    void norAreNeighboursThatMissMostOfWhatTheyAreSent() {
        var deaf = neighbours.stream().limit(6).map(node -> node.endpoint).toList();
        network.drop = packet -> deaf.contains(packet.to()) && network.random.nextDouble() < 0.7;
        assertNeverNarrowed();
    }

    @Test
    void norIsACrowdOfStrangersThatSaysSo() {
        List<Node> liars = Stream.generate(network::add).limit(40).toList();
        var links = new ArrayList<Link>();
        for (Node liar : liars) {
            liar.dial(server).send(Node.frame(1, 8));
            network.run(200);
            links.add(server.lastHeardOn());
        }
        var deaf = liars.stream().map(node -> node.endpoint).toList();
        network.drop = packet -> deaf.contains(packet.to()) && network.random.nextDouble() < 0.75;
        for (int second = 0; second < 20; second++) {
            for (Link link : links) Node.send(link, 0, 8, PROMPT);
            work(1);
            assertThat(server.links.isNarrowed()).isFalse();
        }
    }

    @Test
    void norAreNeighboursThatAreAllLate() {
        work(2);
        for (int round = 0; round < 10; round++) {
            neighbours.forEach(node -> node.frozen = true);
            work(1);
            neighbours.forEach(node -> node.frozen = false);
            network.run(100);
            assertThat(server.links.isNarrowed()).isFalse();
        }
    }

    private void assertNeverNarrowed() {
        for (int second = 0; second < 30; second++) {
            work(1);
            assertThat(server.links.isNarrowed()).isFalse();
        }
    }

    private void work(int seconds) {
        for (int i = 0; i < 200 * seconds; i++) {
            Link link = server.dial(neighbours.get(i % neighbours.size()));
            if (link.queued() < 20) Node.send(link, sent, ++sent, PROMPT);
            network.run(5);
        }
    }
}
