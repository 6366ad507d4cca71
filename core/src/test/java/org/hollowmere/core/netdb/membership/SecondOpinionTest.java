package org.hollowmere.core.netdb.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.hollowmere.core.netdb.LyingFloodfill;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.router.Machine;
import org.hollowmere.core.router.VirtualNetwork;
import org.hollowmere.core.wire.Endpoint;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A router with a contact card that lies. */
@Tag("slow")
class SecondOpinionTest {
    private final VirtualNetwork network = new VirtualNetwork(8, 16);
    private final LyingFloodfill card = new LyingFloodfill(network, network.newSubnet());
    private final List<RouterInfo> truth =
            network.floodfills.getFirst().netDb().floodfills().all();

    @Test
    void itWaitsAndSaysWhyWhileNobodyElseAnswers() {
        List<RouterInfo> invented = Stream.generate(() -> card.invent(network.newSubnet(), true))
                .limit(40)
                .toList();
        card.floodfills = _ -> invented;
        Machine newcomer = network.join(List.of(card.routerInfo));
        network.run(60_000);
        assertThat(newcomer.router().status().awaited()).isEqualTo(Awaited.SECOND_OPINION);
        assertThat(newcomer.router().status().knownFloodfills()).isZero();
    }

    /** At first the card seems to be a new network, whose table is taken provisionally. */
    @Test
    void whatTheCardAloneNamedIsGoneBeforeAnyHopIsDrawn() {
        var mark = new LyingFloodfill(network, new Endpoint(card.endpoint.high(), card.endpoint.low() + 256, 1));
        var named = new ArrayList<>(List.of(mark.routerInfo));
        card.floodfills = _ -> named;
        mark.floodfills = _ -> Stream.concat(named.stream().skip(1), Stream.of(card.routerInfo))
                .toList();
        Machine newcomer = network.join(List.of(card.routerInfo));
        network.run(10_000);
        assertThat(newcomer.netDb().floodfills().all()).contains(mark.routerInfo);
        named.addAll(truth.subList(0, 2));
        network.runUntil(() -> !newcomer.netDb().relays().candidates().isEmpty());
        assertThat(newcomer.netDb().floodfills().all()).containsExactlyElementsOf(truth);
    }

    /**
     * The card names two keys at one address, so the provisional table pings the second. That one answers when the vote
     * is over. The other two cards are honest.
     */
    @Test
    void aPingThatIsAnsweredAfterTheVoteAddsNothingToTheTable() {
        // Residents take their turns in the order in which they settled, so the card now answers first.
        for (Machine honest : network.floodfills) {
            network.evict(honest.endpoint);
            network.settle(honest.endpoint, honest);
        }
        int marked = 0;
        for (int visit = 0; visit < 20; visit++) {
            var at = new Endpoint(card.endpoint.high(), card.endpoint.low() + 256, 1 + visit);
            var mark = new LyingFloodfill(network, at);
            network.evict(at);
            List<RouterInfo> named = List.of(card.invent(at, true), mark.routerInfo);
            card.floodfills = _ -> named;
            Machine laptop = network.join(List.of(card.routerInfo, truth.get(0), truth.get(1)));
            laptop.becomeClient();
            network.runUntil(() -> !laptop.netDb().relays().candidates().isEmpty());
            network.settle(at, mark);
            boolean seen = false;
            for (int step = 0; step < 100; step++) {
                network.run(50);
                seen |= laptop.netDb().floodfills().all().contains(mark.routerInfo);
            }
            if (seen) marked++;
            network.evict(laptop.endpoint);
        }
        assertThat(marked).isZero();
    }

    /** A router now and then asks a peer outside its table, and checks the answer with other such peers. */
    @Test
    void aCardWhoseOnlyWitnessIsDeadAddsNothingToTheTable() {
        RouterInfo dead = card.invent(network.newSubnet(), false);
        Machine laptop = network.join(List.of(card.routerInfo, dead, truth.get(0), truth.get(1)));
        laptop.becomeClient();
        network.runUntil(() -> !laptop.netDb().relays().candidates().isEmpty());
        for (int second = 0; second < 600; second++) {
            network.run(1_000);
            assertThat(laptop.netDb().floodfills().all()).doesNotContain(card.routerInfo);
        }
    }
}
