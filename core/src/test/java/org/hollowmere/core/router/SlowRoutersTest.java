package org.hollowmere.core.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Some routers fall seconds behind, as the busiest do on shared cores, and nobody dies. */
class SlowRoutersTest {
    private static final int FLOODFILLS = 8;

    private final VirtualNetwork network = new VirtualNetwork(FLOODFILLS, 16);

    @Test
    void slowFloodfillsStayInEveryTable() {
        network.run(20_000);

        fallBehind(network.floodfills.subList(0, 3), 5_000);

        for (int second = 0; second < 40; second++, network.run(1_000)) {
            assertThat(all()).allMatch(router -> router.router().status().knownFloodfills() == FLOODFILLS);
        }
    }

    @Test
    void whenAllAreSlowTheySendNoMorePacketsThanBefore() {
        network.relays.subList(0, 6).forEach(Machine::host);
        network.run(60_000);
        long calm = countedIn(60_000, "packets_sent");

        fallBehind(all(), 2_000);

        assertThat(countedIn(60_000, "packets_sent")).isLessThan(calm * 5 / 4);
    }

    private void fallBehind(List<Machine> slow, int millis) {
        for (int behind = 100; behind <= millis; behind += 100, network.run(500)) {
            for (Machine router : slow) network.uplinkDelays.put(router.endpoint, behind);
        }
    }

    private long countedIn(long millis, String counter) {
        long before = total(counter);
        network.run(millis);
        return total(counter) - before;
    }

    private long total(String counter) {
        return all().stream()
                .mapToLong(router -> router.router().status().counters().getOrDefault(counter, 0L))
                .sum();
    }

    private List<Machine> all() {
        return Stream.concat(network.floodfills.stream(), network.relays.stream())
                .toList();
    }
}
