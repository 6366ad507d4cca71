package org.hollowmere.core.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.wire.Endpoint;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * A card sees a source start. As a far end it would also see the newsroom's lease, and could match the two by time, or by
 * a key that it took for this visit.
 */
@Tag("slow")
class CardAsFarEndTest {
    @Test
    void aSourcesTunnelsNeverEndAtItsCards() {
        var network = new VirtualNetwork(12, 48);
        List<Machine> cards = network.relays.subList(0, 12);
        var farEnds = new ArrayList<Endpoint>();
        for (int visit = 0; visit < 20; visit++) {
            Machine laptop = visitor(network, cards);
            laptop.hostUnpublished()
                    .paths
                    .forEach(path -> farEnds.add(path.getLast().endpoint()));
            network.evict(laptop.endpoint);
        }
        assertThat(farEnds)
                .doesNotContainAnyElementsOf(
                        cards.stream().map(card -> card.endpoint).toList());
    }

    @Test
    void unlessItsCardsAreAllTheRelaysThereAre() throws Refused {
        var network = new VirtualNetwork(4, 8);
        App host = network.relays.getFirst().host();
        var cards = new ArrayList<>(network.floodfills);
        cards.addAll(network.relays);

        assertThat(visitor(network, cards).hostUnpublished().tell(host, new byte[100]))
                .isLessThan(10_000);
    }

    private static Machine visitor(VirtualNetwork network, List<Machine> cards) {
        Machine laptop = network.join(cards.stream().map(Machine::introduction).toList());
        laptop.becomeClient();
        return laptop;
    }
}
