package org.hollowmere.core.netdb.membership.relays;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.hollowmere.core.netdb.record.FloodfillPolicy;
import org.hollowmere.core.netdb.record.Replication;
import org.hollowmere.core.router.App;
import org.hollowmere.core.router.Machine;
import org.hollowmere.core.router.VirtualNetwork;
import org.hollowmere.core.stream.Refused;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class FloodfillPromotionTest {
    @Test
    void twelveRoutersAreAllFloodfillsAndAllKnowEachOther() {
        var network = network(4, 8);

        assertThat(routers(network)).allSatisfy(router -> {
            assertThat(router.router().status().floodfill()).isTrue();
            assertThat(router.router().status().knownRelays()).isEqualTo(11);
        });
    }

    @Test
    void routersThatJoinOneByOneAreFoundReachableAndServe() {
        var network = network(4, 0);
        while (network.relays.size() < 8) {
            network.relays.add(network.join(network.bootstrap()));
            network.run(5_000);
        }
        network.run(15_000);

        assertThat(serving(network)).hasSize(12);
    }

    @Test
    void anOperatorCanForbidIt() {
        assertThat(serving(new VirtualNetwork(4, 8))).hasSize(4);
    }

    @Test
    void aLargerNetworkPromotesAFewAndKeepsThem() {
        var network = network(4, 56);
        assertThat(serving(network)).hasSizeLessThan(3 * FloodfillPromotion.WANTED);
        network.run(70_000);
        List<Machine> settled = serving(network);

        int keepers = network.floodfills.getFirst().netDb().floodfills().keeperSubnetCount();
        assertThat(keepers).isBetween(FloodfillPromotion.WANTED, 2 * FloodfillPromotion.WANTED - 1);
        assertThat(settled).hasSizeLessThan(3 * FloodfillPromotion.WANTED).containsAll(network.floodfills);
        for (int i = 0; i < 12; i++) {
            network.run(10_000);
            assertThat(serving(network)).isEqualTo(settled);
        }
    }

    @Test
    void aRecordHasEightReplicasThoughTheConfiguredFloodfillsHaveFourKeepers() {
        var network = network(FloodfillPromotion.WANTED, 36);
        network.run(30_000);

        assertThat(network.relays.getFirst().host().replicas).hasSize(Replication.REPLICAS);
    }

    /** The twelve that are configured are enough to end any shortage, and used to be all that such a network had. */
    @Test
    void aLargeNetworkHasFloodfillsInATenthOfItsSubnetsAndKeepsThem() {
        var network = network(FloodfillPromotion.WANTED, 400 - FloodfillPromotion.WANTED);
        network.run(30_000);
        List<Machine> promoted = serving(network);
        network.run(90_000);

        assertThat(promoted).hasSizeBetween(25, 60);
        assertThat(serving(network)).containsAll(promoted).hasSizeLessThan(60);
    }

    @Test
    void promotedRoutersStepDownWhenOperatorsProvideEnoughAndNoRecordIsMissed() throws Refused {
        var network = network(4, 8);
        for (int i = 0; i < 40; i++) network.addFloodfill(); // Over twelve of them keep records.
        var apps = network.relays.stream().map(Machine::host).toList();
        for (int round = 0; round < 60; round++) {
            network.run(5_000);
            App reader = network.floodfills.get(round % 12).hostUnpublished();
            reader.tell(apps.get(round % 8), new byte[1]);
            reader.destination().close();
        }

        assertThat(serving(network)).noneMatch(network.relays::contains);
    }

    @ParameterizedTest
    @ValueSource(ints = {24, 60})
    void aRestartedDestinationIsReachedAfterEveryFloodfillHasDied(int size) throws Refused {
        var network = network(4, size - 4);
        network.run(70_000);
        List<Machine> dead = serving(network);
        List<Machine> live = routers(network);
        live.removeAll(dead);
        App before = live.getFirst().host();
        App sender = live.getLast().host();

        dead.forEach(router -> network.evict(router.endpoint));
        network.run(1_000);
        long restartedAt = network.now();
        live.getFirst().restart();
        sender.tell(live.getFirst().host(before.keys), new byte[10]);

        assertThat(network.now() - restartedAt).isLessThan(45_000);
    }

    private static VirtualNetwork network(int floodfills, int relays) {
        return new VirtualNetwork(floodfills, relays, 100_000, FloodfillPolicy.IF_NEEDED);
    }

    private static List<Machine> routers(VirtualNetwork network) {
        var all = new ArrayList<>(network.floodfills);
        all.addAll(network.relays);
        return all;
    }

    private static List<Machine> serving(VirtualNetwork network) {
        return routers(network).stream()
                .filter(router -> router.router().status().floodfill())
                .toList();
    }
}
