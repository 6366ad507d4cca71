package org.hollowmere.core.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.hollowmere.core.netdb.LyingFloodfill;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** All floodfills but one die, and the relays refuse promotion. No relay is then in two lists. */
@Tag("slow")
class LastFloodfillTest {
    private final VirtualNetwork network = new VirtualNetwork(4, 10);

    @Test
    void aRouterThatKeptItsDiskComesBackByItsSavedPeers() {
        Machine laptop = network.join(network.bootstrap());
        laptop.becomePersonalRouter();
        laptop.hostUnpublished();
        network.floodfills.subList(0, 3).forEach(floodfill -> network.evict(floodfill.endpoint));
        network.run(90_000);

        long startedAt = network.now();
        laptop.restart();
        laptop.hostUnpublished();

        assertThat(network.now() - startedAt).isLessThan(35_000);
    }

    @Test
    void theLastFloodfillStillCannotMarkARelay() {
        var spy = new LyingFloodfill(network, network.newSubnet());
        network.floodfills.forEach(spy::announceTo);
        network.run(30_000);
        Machine victim = network.relays.getFirst();
        RouterInfo mark = spy.invent(network.newSubnet(), false);
        spy.relays = Stream.concat(network.relays.stream().map(Machine::introduction), Stream.of(mark))
                .toList();
        network.floodfills.forEach(floodfill -> network.evict(floodfill.endpoint));
        network.run(90_000);

        for (int start = 0; start < 2; start++) {
            victim.restart();
            network.run(30_000);
            assertThat(victim.netDb().relays().candidates())
                    .hasSizeGreaterThan(6)
                    .noneMatch(relay -> relay.contact().id().equals(mark.id()));
        }
    }
}
