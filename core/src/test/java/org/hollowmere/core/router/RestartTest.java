package org.hollowmere.core.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.link.RouterId;
import org.hollowmere.core.netdb.RouterCard;
import org.junit.jupiter.api.Test;

class RestartTest {
    /** In virtual time: a few round trips, and less than the shortest pause between two rounds of questions. */
    private static final long FIRST_ROUND_MILLIS = 340;

    /** A dial to the dead fails after about 2.5 s. */
    private static final long TWO_SILENCES_MILLIS = 7_000;

    @Test
    void savedPeersThatAreMostlyPlainRelaysCostNoFurtherRounds() {
        var town = new Town(6, 50);
        for (Machine machine : town.relays.subList(0, 5)) {
            machine.restart();
            town.run(FIRST_ROUND_MILLIS);
            assertThat(machine.router().status().ready()).isTrue();
        }
    }

    @Test
    void aBootstrapListWithOneLiveCardIsNotAskedInVainForLong() {
        var town = new Town(6, 20);
        List<RouterCard> cards = new ArrayList<>(town.bootstrap().subList(0, 1));
        while (cards.size() < 8) {
            cards.add(RouterCard.introduction(Seed.generate(town.random), town.newSubnet(), town.crypto));
        }
        town.floodfills.stream().skip(1).forEach(floodfill -> town.cutOff.add(floodfill.endpoint));
        List<Machine> wiped = Stream.generate(() -> town.join(cards)).limit(10).toList();
        // Later they find that only one floodfill is left, and rightly say that the network is too small.
        var neverReady = new ArrayList<>(wiped);
        for (long end = town.now() + TWO_SILENCES_MILLIS; town.now() < end; town.run(100)) {
            neverReady.removeIf(machine -> machine.router().status().ready());
        }
        assertThat(neverReady).isEmpty();
    }

    @Test
    void aFloodfillThatOutlivesAllWhoKnewItIsFoundThroughTheRelays() {
        var town = new Town(4, 20);
        new Machine(town, Seed.generate(town.random), town.newSubnet(), true, 100_000, town.bootstrap());
        town.run(FIRST_ROUND_MILLIS);
        town.floodfills.forEach(floodfill -> town.cutOff.add(floodfill.endpoint));
        App app = town.relays.getFirst().open(Seed.generate(town.random));
        town.run(90_000);
        assertThat(app.destination().isReady()).isTrue();
    }

    @Test
    void aDestinationWhoseRelaysTurnOutDeadFetchesNewLists() {
        var town = new Town(6, 20);
        App app = town.relays.getFirst().host();
        town.run(200_000);
        List<RouterId> newcomers = Stream.generate(
                        () -> town.join(town.bootstrap()).contact().id())
                .limit(20)
                .toList();
        town.run(3_000);
        app.paths.clear();
        town.relays.subList(1, 13).forEach(relay -> town.cutOff.add(relay.endpoint));
        town.run(25_000);
        assertThat(app.paths).anyMatch(hops -> newcomers.contains(hops.getLast().id()));
    }
}
