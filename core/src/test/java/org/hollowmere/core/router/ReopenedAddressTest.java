package org.hollowmere.core.router;

import static org.assertj.core.api.Assertions.assertThat;

import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.stream.Refused;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Two incarnations of an address begin in one second, so the clock gives them the same first version. */
@Tag("slow")
class ReopenedAddressTest {
    private final VirtualNetwork network = new VirtualNetwork(8, 12);
    private final Machine home = network.relays.getFirst();
    private final App sender = network.relays.getLast().hostUnpublished();

    @Test
    void onOneRouterTheSecondStartsAboveTheFirst() throws Refused {
        assertThat(tiesOnReopening(home)).isZero();
    }

    /** As after a restart, the second router remembers nothing. */
    @Test
    void onTwoRoutersFloodfillsMakeTheSecondOutrankTheFirst() throws Refused {
        assertThat(tiesOnReopening(network.relays.get(1))).isPositive();
    }

    /** Tries each twentieth of a second, and requires that the second incarnation is reached at once. */
    private int tiesOnReopening(Machine machine) throws Refused {
        int ties = 0;
        for (int offset = 0; offset < 1_000; offset += 50) {
            network.run(5_000 + offset - network.wallClock() % 1_000);
            Seed keys = Seed.generate(network.random);
            App first = home.open(keys);
            network.runUntil(() -> !first.published.isEmpty());
            first.destination().close();
            App second = machine.host(keys);

            assertThat(sender.tell(second, new byte[100])).isLessThan(5_000);
            if (second.published.getFirst().version() <= first.leaseSet().version()) ties++;
            second.destination().close();
        }
        return ties;
    }
}
