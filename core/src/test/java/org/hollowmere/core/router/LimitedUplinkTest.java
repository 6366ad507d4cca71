package org.hollowmere.core.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.stream.Refused;
import org.junit.jupiter.api.Test;

/** What a monthly cap does to relays that are carrying tunnels when it begins to bind. */
class LimitedUplinkTest {
    private final VirtualNetwork network = new VirtualNetwork(4, 10);
    private final App sender = network.relays.get(0).host();
    private final App receiver = network.relays.get(1).host();
    private final List<Machine> limited = Stream.concat(
                    network.floodfills.stream(), network.relays.stream().skip(2))
            .toList();

    @Test
    void relaysWithNothingLeftSlowDownAndRefuseTunnelsButDropNoCell() throws Refused {
        int size = 200_000;
        assertThat(sender.tell(receiver, new byte[size])).isLessThan(4_000);

        limited.forEach(relay -> relay.router().limitUplink(0));
        long accepted = total("builds_accepted");
        assertThat(sender.tell(receiver, new byte[size])).isGreaterThan(4_000);
        App late = network.relays.get(0).open(Seed.generate(network.random));
        network.run(10_000);
        assertThat(total("builds_accepted")).isEqualTo(accepted);
        assertThat(total("builds_refused")).isPositive();
        assertThat(total("cells_dropped_in_reservation")).isZero();
        assertThat(limited).allMatch(relay -> relay.router().status().reservedShare() <= 1);

        limited.forEach(relay -> relay.router().limitUplink(2_000));
        network.runUntil(late.destination()::isReady);
    }

    private long total(String counter) {
        return limited.stream()
                .mapToLong(relay -> relay.router().status().counters().getOrDefault(counter, 0L))
                .sum();
    }
}
