package org.hollowmere.core.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SilenceTest {
    @Test
    void aFloodfillThatHearsOnlyItselfCountsThatAsSilence() {
        var network = new VirtualNetwork(4, 6);
        Machine last = network.floodfills.getLast();
        network.run(15_000);
        assertThat(last.router().status().silentMillis()).isLessThan(5_000);

        Stream.concat(network.floodfills.stream(), network.relays.stream())
                .filter(other -> !other.equals(last))
                .forEach(other -> network.evict(other.endpoint));
        network.run(10_000);
        long before = packetsReceivedBy(last);
        network.run(80_000);

        assertThat(packetsReceivedBy(last)).as("it has heard itself").isGreaterThan(before);
        assertThat(last.router().heardAt()).isLessThan(network.now() - 89_000);
        assertThat(last.router().status().silentMillis()).isGreaterThan(89_000);
    }

    private static long packetsReceivedBy(Machine machine) {
        return machine.router().status().counters().getOrDefault("packets_received", 0L);
    }
}
