package org.hollowmere.core.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Consumer;
import org.hollowmere.core.stream.Refused;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A floodfill that keeps records takes no link from an unlisted router, and must still be of use as its card. */
@Tag("slow")
class KeepersAsCardsTest {
    private static final long JOINS_MILLIS = 10_000;

    private final VirtualNetwork network = new VirtualNetwork(12, 24);
    private final List<Machine> keepers = network.keepers();

    @Test
    void aServerJoinsThroughThoseAlone() throws Refused {
        joinThrough(keepers, Machine::becomeHiddenServer)
                .host()
                .tell(network.relays.getFirst().host(), new byte[1]);
    }

    @Test
    void soDoesAPersonalRouter() throws Refused {
        joinThrough(keepers, Machine::becomePersonalRouter)
                .hostUnpublished()
                .tell(network.relays.getFirst().host(), new byte[1]);
    }

    @Test
    void soDoesASource() {
        joinThrough(keepers, Machine::becomeClient);
    }

    @Test
    void aCardThatDropsTheDialIsNotTakenForDead() {
        Machine server = joinThrough(network.floodfills, Machine::becomeHiddenServer);

        for (int step = 0; step < 120; step++, network.run(250))
            assertThat(server.netDb().knownFloodfills()).isEqualTo(network.floodfills.size());
    }

    private Machine joinThrough(List<Machine> cards, Consumer<Machine> role) {
        long startedAt = network.now();
        Machine router = network.join(cards.stream().map(Machine::introduction).toList());
        role.accept(router);
        network.runUntil(() -> router.netDb().awaited() == null);
        assertThat(network.now() - startedAt).isLessThan(JOINS_MILLIS);
        return router;
    }
}
