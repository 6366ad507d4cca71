package org.hollowmere.core.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.hollowmere.core.netdb.record.BlindedKey;
import org.hollowmere.core.tunnel.relay.Relay;
import org.hollowmere.core.wire.Endpoint;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A floodfill that changes sides keeps nothing of the other, in any table. */
@Tag("slow")
class ChangeOfSidesTest {
    private final VirtualNetwork network = new VirtualNetwork(12, 0);
    private final List<Machine> lowestFirst = network.floodfillsByPosition();
    private final Machine server = network.join(network.bootstrap());

    /** The server has been late, and has fallen silent, since other tables note each of those. */
    @Test
    void oneThatBeginsToKeepRecordsHasNoAddressLeft() throws IllegalAccessException {
        server.becomeHiddenServer();
        server.host();
        lowestFirst.getFirst().host(); // Some record must come.
        network.run(30_000);
        network.uplinkDelays.put(server.endpoint, 1_000);
        network.run(20_000);
        network.cutOff.add(server.endpoint);
        network.run(30_000);
        int holder = 7;
        while (lowestFirst.get(holder).router().relayRecords().stream()
                .noneMatch(record -> Relay.describe(server.endpoint).equals(record.get("address")))) holder--;
        Machine changing = lowestFirst.get(holder);

        lowestFirst.subList(holder + 1, 12).forEach(floodfill -> network.evict(floodfill.endpoint));
        network.runUntil(() -> changing.router().status().storedRecords() > 0);

        assertThat(addressesIn(changing)).isEmpty();
    }

    @Test
    void oneThatEndsHasNoKeyLeft() throws IllegalAccessException {
        server.becomeHiddenServer();
        server.host();
        Machine lowestKeeper = lowestFirst.get(8);
        assertThat(HeapSearch.find(lowestKeeper.router(), BlindedKey.class::isInstance))
                .isNotEmpty();

        lowestFirst.subList(0, 4).forEach(floodfill -> network.evict(floodfill.endpoint));
        network.runUntil(() -> lowestKeeper.router().status().storedRecords() == 0);

        assertThat(HeapSearch.find(lowestKeeper.router(), BlindedKey.class::isInstance))
                .isEmpty();
    }

    /** The stand-ins erase their records as soon as the keepers are back, so owners and readers must learn of that soon. */
    @ParameterizedTest
    @ValueSource(ints = {20, 27, 34, 41})
    void anUnlistedRouterSoonLearnsThatTheKeepersAreBack(int afterSeconds) {
        server.becomeHiddenServer();
        server.host();
        network.run(60_000);
        List<Machine> keepers = network.keepers();
        keepers.forEach(keeper -> network.evict(keeper.endpoint));
        network.runUntil(() -> server.netDb().knownFloodfills() == 8);
        network.run(afterSeconds * 1_000L);

        for (Machine keeper : keepers) {
            keeper.restart();
            network.settle(keeper.endpoint, keeper);
        }
        network.runUntil(() -> lowestFirst.get(7).netDb().knownFloodfills() == 12);
        network.run(7_000);

        assertThat(server.netDb().knownFloodfills()).isEqualTo(12);
    }

    private Set<String> addressesIn(Machine floodfill) throws IllegalAccessException {
        return HeapSearch.find(
                floodfill.router(), object -> object instanceof Endpoint at && at.hasAddressOf(server.endpoint));
    }
}
