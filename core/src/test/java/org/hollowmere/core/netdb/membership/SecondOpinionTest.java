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

/** A router whose only contact card lies. */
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
}
