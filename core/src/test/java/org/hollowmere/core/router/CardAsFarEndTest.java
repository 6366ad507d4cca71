package org.hollowmere.core.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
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
    void aSourcesTunnelsNeverEndAtACardThatItHasDialled() {
        var network = new VirtualNetwork(12, 48);
        assertNoFarEndIsDialled(network, network.relays.subList(0, 12));
    }

    @Test
    void norWhenItsListNamesEveryRouter() {
        var network = new VirtualNetwork(8, 24);
        var cards = new ArrayList<>(network.floodfills);
        cards.addAll(network.relays);
        assertNoFarEndIsDialled(network, cards);
    }

    /** With no options, a router visits sites and sends messages too. It also dials the holders of its backups. */
    @Test
    void norDoThoseOfAnUnlistedServer() {
        var network = new VirtualNetwork(12, 48);
        List<Machine> cards = network.relays.subList(0, 12);
        for (int start = 0; start < 20; start++) {
            Machine server = join(network, cards, Machine::becomeHiddenServer);
            assertThat(farEnds(server.hostUnpublished()))
                    .doesNotContainAnyElementsOf(
                            cards.stream().map(card -> card.endpoint).toList());
            network.evict(server.endpoint);
        }
    }

    @Test
    void unlessItsCardsAreAllTheRelaysThereAre() throws Refused {
        var network = new VirtualNetwork(4, 8);
        App host = network.relays.getFirst().host();
        var cards = new ArrayList<>(network.floodfills);
        cards.addAll(network.relays);

        assertThat(join(network, cards, Machine::becomeClient).hostUnpublished().tell(host, new byte[100]))
                .isLessThan(10_000);
    }

    private static void assertNoFarEndIsDialled(VirtualNetwork network, List<Machine> cards) {
        for (int visit = 0; visit < 20; visit++) {
            List<VirtualNetwork.Packet> packets = network.capture();
            Machine laptop = join(network, cards, Machine::becomeClient);
            List<Endpoint> farEnds = farEnds(laptop.hostUnpublished());
            // A card that is dialled only later also sees both ends of a tunnel that is still open.
            network.run(20_000);
            assertThat(dialledBy(laptop, packets)).doesNotContainAnyElementsOf(farEnds);
            network.evict(laptop.endpoint);
        }
    }

    private static List<Endpoint> dialledBy(Machine laptop, List<VirtualNetwork.Packet> packets) {
        return packets.stream()
                .filter(packet -> packet.from().equals(laptop.endpoint))
                .map(VirtualNetwork.Packet::to)
                .distinct()
                .toList();
    }

    private static List<Endpoint> farEnds(App app) {
        return app.paths.stream().map(path -> path.getLast().endpoint()).toList();
    }

    private static Machine join(VirtualNetwork network, List<Machine> cards, Consumer<Machine> role) {
        Machine laptop = network.join(cards.stream().map(Machine::introduction).toList());
        role.accept(laptop);
        return laptop;
    }
}
