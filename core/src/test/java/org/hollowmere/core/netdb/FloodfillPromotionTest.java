package org.hollowmere.core.netdb;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.hollowmere.core.router.App;
import org.hollowmere.core.router.Machine;
import org.hollowmere.core.router.Town;
import org.hollowmere.core.stream.Refused;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FloodfillPromotionTest {
    @Test
    void twelveRoutersAreAllFloodfillsAndAllKnowEachOther() {
        var town = network(4, 8);

        assertThat(routers(town)).allSatisfy(router -> {
            assertThat(router.router().status().floodfill()).isTrue();
            assertThat(router.router().status().knownRelays()).isEqualTo(11);
        });
    }

    @Test
    void routersThatJoinOneByOneAreFoundReachableAndServe() {
        var town = network(4, 0);
        while (town.relays.size() < 8) {
            town.relays.add(town.join(town.bootstrap()));
            town.run(5_000);
        }
        town.run(15_000);

        assertThat(serving(town)).hasSize(12);
    }

    @Test
    void anOperatorCanForbidIt() {
        assertThat(serving(new Town(4, 8))).hasSize(4);
    }

    @Test
    void aLargerNetworkPromotesAFewAndKeepsThem() {
        var town = network(4, 56);
        assertThat(serving(town)).hasSizeLessThan(2 * FloodfillPromotion.WANTED);
        town.run(70_000);
        List<Machine> settled = serving(town);

        assertThat(settled)
                .hasSizeBetween(FloodfillPromotion.WANTED, FloodfillTable.SMALL - 1)
                .containsAll(town.floodfills);
        for (int i = 0; i < 12; i++) {
            town.run(10_000);
            assertThat(serving(town)).isEqualTo(settled);
        }
    }

    @Test
    void promotedRoutersStepDownWhenOperatorsProvideEnoughAndNoRecordIsMissed() throws Refused {
        var town = network(4, 8);
        for (int i = 0; i < 8; i++) town.addFloodfill();
        var apps = town.relays.stream().map(Machine::host).toList();
        for (int round = 0; round < 60; round++) {
            town.run(5_000);
            App reader = town.floodfills.get(round % 12).hostUnpublished();
            reader.tell(apps.get(round % 8), new byte[1]);
            reader.destination().close();
        }

        assertThat(serving(town)).noneMatch(town.relays::contains);
    }

    @ParameterizedTest
    @ValueSource(ints = {24, 60})
    void aRestartedDestinationIsReachedAfterEveryFloodfillHasDied(int size) throws Refused {
        var town = network(4, size - 4);
        town.run(70_000);
        List<Machine> dead = serving(town);
        List<Machine> live = routers(town);
        live.removeAll(dead);
        App before = live.getFirst().host();
        App sender = live.getLast().host();

        dead.forEach(router -> town.evict(router.endpoint));
        town.run(1_000);
        long restartedAt = town.now();
        live.getFirst().restart();
        sender.tell(live.getFirst().host(before.keys), new byte[10]);

        assertThat(town.now() - restartedAt).isLessThan(45_000);
    }

    private static Town network(int floodfills, int relays) {
        return new Town(floodfills, relays, 100_000, FloodfillPolicy.IF_NEEDED);
    }

    private static List<Machine> routers(Town town) {
        var all = new ArrayList<>(town.floodfills);
        all.addAll(town.relays);
        return all;
    }

    private static List<Machine> serving(Town town) {
        return routers(town).stream()
                .filter(router -> router.router().status().floodfill())
                .toList();
    }
}
