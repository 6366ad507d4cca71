package org.hollowmere.core.netdb.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.hollowmere.core.netdb.LyingFloodfill;
import org.hollowmere.core.router.Machine;
import org.hollowmere.core.router.VirtualNetwork;
import org.junit.jupiter.api.Test;

class MarkedFloodfillTest {
    private final VirtualNetwork network = new VirtualNetwork(8, 4);

    /** It answers only its victim, so no floodfill takes it. A lease set that named it would be the victim's. */
    @Test
    void aRouterWhoseLocationIsSecretDrawsNoHopThatOnlyItHasHeardOf() {
        Machine victim = network.join(network.bootstrap());
        victim.becomeHiddenServer();
        network.run(60_000);
        LyingFloodfill mark = markKnownOnlyTo(List.of(victim));
        for (int second = 0; second < 60; second++) {
            network.run(1_000);
            assertThat(victim.netDb().relays().candidates()).isNotEmpty().doesNotContain(mark.routerInfo.asRelay());
            assertThat(victim.netDb().floodfills().all()).doesNotContain(mark.routerInfo);
        }
    }

    /** A floodfill must take newcomers. This is one reason why it has no destinations without {@code --public-location}. */
    @Test
    void butAFloodfillTakesIt() {
        network.run(60_000);
        Machine victim = network.floodfills.getFirst();
        LyingFloodfill mark = markKnownOnlyTo(List.of(victim));
        network.run(1_000);
        assertThat(victim.netDb().floodfills().all()).contains(mark.routerInfo);
    }

    /** Two cards repeat what one machine has told them. A hostile card can do this anew for each source that it sees. */
    @Test
    void aSourceTakesNoFloodfillThatOnlyItsCardsHaveHeardOf() {
        network.run(60_000);
        List<Machine> cards = network.floodfills.subList(0, 3);
        LyingFloodfill mark = markKnownOnlyTo(cards);
        network.run(1_000);
        Machine laptop = network.join(cards.stream().map(Machine::introduction).toList());
        laptop.becomeClient();
        network.runUntil(() -> laptop.netDb().awaited() == null);
        assertThat(laptop.netDb().floodfills().all()).doesNotContain(mark.routerInfo);
    }

    /** Its first rounds of gossip are quick, and must not bring the mark back. */
    @Test
    void norInItsFirstMinute() {
        network.run(60_000);
        List<Machine> cards = network.floodfills.subList(0, 3);
        LyingFloodfill mark = markKnownOnlyTo(cards);
        network.run(1_000);
        for (int visit = 0; visit < 10; visit++) {
            Machine laptop =
                    network.join(cards.stream().map(Machine::introduction).toList());
            laptop.becomeClient();
            network.runUntil(() -> laptop.netDb().awaited() == null);
            for (int step = 0; step < 120; step++, network.run(500))
                assertThat(laptop.netDb().floodfills().all()).doesNotContain(mark.routerInfo);
            network.evict(laptop.endpoint);
        }
    }

    private LyingFloodfill markKnownOnlyTo(List<Machine> told) {
        var mark = new LyingFloodfill(network, network.newSubnet());
        network.settle(mark.endpoint, new VirtualNetwork.Resident() {
            @Override
            public void hear(VirtualNetwork.Packet packet) {
                if (told.stream().anyMatch(router -> router.endpoint.equals(packet.from()))) mark.hear(packet);
            }

            @Override
            public void turn() {
                mark.turn();
            }
        });
        told.forEach(mark::announceTo);
        return mark;
    }
}
