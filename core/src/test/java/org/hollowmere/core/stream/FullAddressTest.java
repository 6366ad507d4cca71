package org.hollowmere.core.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.hollowmere.core.env.MemoryPlan;
import org.hollowmere.core.stream.DeliveryLedger.Letter;
import org.junit.jupiter.api.Test;

/** A few peers open streams to Bob, and leave them open. */
class FullAddressTest {
    private final FakeNetwork world = new FakeNetwork(1);
    private final List<FakeDestination> peers = List.of(world.destination(), world.destination(), world.destination());
    private final FakeDestination newcomer = world.destination();

    @Test
    void pastTheLimitTheyAreRefusedAtOnceAndNobodyLosesAStream() {
        world.plan = new MemoryPlan(64 << 20, false);
        FakeDestination bob = world.destination();
        List<Letter> letters = open(bob, 800);
        Letter first = newcomer.app().send(newcomer.app().connect(bob.address), 10);
        world.run(2_000);

        assertThat(letters)
                .filteredOn(letter -> !letter.delivered)
                .hasSizeBetween(200, 400)
                .allMatch(letter -> letter.reason == Reason.PEER_FULL && letter.outcome == Outcome.NOT_DELIVERED);
        assertThat(first.delivered)
                .as("the last places are kept for those who have none")
                .isTrue();
        world.run(120_000);
        assertThat(bob.app().accepted).allMatch(stream -> bob.app().closedFor(stream) == null);
    }

    /** Each visit asks the stream's reply tunnels whether they are in service. */
    @Test
    void aChangeOfOutboundTunnelsVisitsFewOfTheIdleStreams() {
        FakeDestination bob = world.destination();
        open(bob, 2_000);
        world.run(30_000);
        bob.tunnels().replace(bob.tunnels().outs.getFirst());
        FakeTunnels.In reply = bob.tunnels().ins.getFirst();
        reply.timesAsked = 0;

        bob.tunnels().replace(bob.tunnels().outs.getFirst());

        assertThat(reply.timesAsked).isBetween(1, 1_000);
    }

    private List<Letter> open(FakeDestination bob, int streams) {
        world.admitsSurges = true;
        var letters = new ArrayList<Letter>();
        for (int i = 0; i < streams; i++, world.run(10)) {
            StreamApp app = peers.get(i % peers.size()).app();
            letters.add(app.send(app.connect(bob.address), 10));
        }
        return letters;
    }
}
