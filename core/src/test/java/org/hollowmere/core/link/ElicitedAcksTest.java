package org.hollowmere.core.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hollowmere.core.link.Link.Priority.EXPEDITED;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Acks go ahead of other packets, so frames that rode on them would jump the uplink's queue. */
class ElicitedAcksTest {
    private final Network network = new Network();
    private final Node router = network.add(1_000);
    private final List<Node> neighbours = Stream.generate(network::add).limit(8).toList();

    @Test
    void aNeighbourThatKeepsPingingGetsNoMoreOfAFullUplink() {
        List<Link> links = neighbours.stream().map(router::connect).toList();
        Node greedy = neighbours.getFirst();
        links.getFirst().send(Node.frame(0, 8));
        network.run(200);
        for (int step = 0; step < 1_000; step++, network.run(10)) {
            for (Link link : links) {
                if (link.queued() < 32) Node.send(link, step, step + 1, EXPEDITED);
            }
            ((LinkEnd) greedy.lastHeardOn()).ping();
        }
        int fairShare = neighbours.getLast().received.size();
        assertThat(fairShare).isPositive();
        assertThat(greedy.received.size()).isLessThan(fairShare * 5 / 4);
    }
}
