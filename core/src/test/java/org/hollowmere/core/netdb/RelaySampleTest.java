package org.hollowmere.core.netdb;

import static org.assertj.core.api.Assertions.assertThat;

import org.hollowmere.core.router.Machine;
import org.hollowmere.core.router.Town;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RelaySampleTest {
    /** With the lists that it joins by alone, it would draw gateways that others take for guards. */
    @ParameterizedTest
    @CsvSource({"70, 0", "36, 44"})
    void aNewcomerToANetworkWithFewRelaysSoonKnowsMostOfThem(int floodfills, int relays) {
        var town = new Town(floodfills, relays);
        town.run(60_000);
        Machine newcomer = town.join(town.bootstrap());
        town.run(8_000);

        assertThat(newcomer.router().status().knownRelays()).isGreaterThan(4 * (floodfills + relays) / 5);
    }
}
