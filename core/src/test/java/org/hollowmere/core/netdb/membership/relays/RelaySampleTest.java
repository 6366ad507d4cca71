package org.hollowmere.core.netdb.membership.relays;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.hollowmere.core.router.Machine;
import org.hollowmere.core.router.VirtualNetwork;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("slow")
class RelaySampleTest {
    /** With the lists that it joins by alone, it would draw gateways that others take for guards. */
    @ParameterizedTest
    @CsvSource({"70, 0", "36, 44"})
    void aNewcomerToANetworkWithFewRelaysSoonKnowsMostOfThem(int floodfills, int relays) {
        var network = new VirtualNetwork(floodfills, relays);
        network.run(60_000);
        Machine newcomer = network.join(network.bootstrap());
        network.run(8_000);

        assertThat(newcomer.router().status().knownRelays()).isGreaterThan(4 * (floodfills + relays) / 5);
    }

    /** One that still knew half of them would draw gateways that the others take for guards, and nobody could reach it. */
    @Test
    void routersThatCameFirstSoonKnowThatTheNetworkHasGrown() {
        var network = new VirtualNetwork(7, 23);
        network.run(60_000);
        for (int i = 0; i < 36; i++) network.join(network.bootstrap());
        network.run(45_000);

        assertThat(Stream.concat(network.floodfills.stream(), network.relays.stream())
                        .map(early -> early.router().status().knownRelays()))
                .allMatch(known -> known > 4 * 66 / 5);
    }
}
