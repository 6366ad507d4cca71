package org.hollowmere.core.netdb.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.hollowmere.core.netdb.LyingFloodfill;
import org.hollowmere.core.router.Machine;
import org.hollowmere.core.router.VirtualNetwork;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class MarkedFloodfillTest {
    private final VirtualNetwork network = new VirtualNetwork(8, 4);

    /** It answers only its victim, so no other floodfill takes it. A lease set that names it is then the victim's. */
    @Test
    @ExpectedToFail("A floodfill takes any router info that answers its ping")
    void aFloodfillDrawsNoHopThatOnlyItHasHeardOf() {
        network.run(60_000);
        Machine victim = network.floodfills.getFirst();
        LyingFloodfill mark = markKnownOnlyTo(List.of(victim));
        for (int second = 0; second < 60; second++) {
            network.run(1_000);
            assertThat(victim.netDb().relays().candidates()).doesNotContain(mark.routerInfo.asRelay());
        }
    }

    /** Two cards repeat what one machine has told them. A hostile card can do this anew for each source that it sees. */
    @Test
    @ExpectedToFail("A floodfill passes on any router info that is announced to it")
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
