package org.hollowmere.core.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.link.RouterId;
import org.hollowmere.core.netdb.membership.NetworkSize;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class RestartTest {
    /** In virtual time: a few round trips, and less than the shortest pause between two rounds of questions. */
    private static final long FIRST_ROUND_MILLIS = 340;

    /** A dial to the dead fails after about 2.5 s. */
    private static final long TWO_SILENCES_MILLIS = 7_000;

    @Test
    void savedPeersThatAreMostlyPlainRelaysCostNoFurtherRounds() {
        var network = new VirtualNetwork(6, 50);
        for (Machine machine : network.relays.subList(0, 5)) {
            machine.restart();
            network.run(FIRST_ROUND_MILLIS);
            assertThat(machine.router().status().ready()).isTrue();
        }
    }

    @Test
    void aBootstrapListWithOneLiveRouterInfoIsNotAskedInVainForLong() {
        var network = new VirtualNetwork(NetworkSize.MIN_FLOODFILLS + 5, 20);
        List<RouterInfo> routerInfos = new ArrayList<>(network.bootstrap().subList(0, 1));
        while (routerInfos.size() < 8) {
            routerInfos.add(
                    RouterInfo.introduction(Seed.generate(network.random), network.newSubnet(), network.crypto));
        }
        network.floodfills.stream()
                .skip(NetworkSize.MIN_FLOODFILLS)
                .forEach(floodfill -> network.cutOff.add(floodfill.endpoint));
        List<Machine> wiped =
                Stream.generate(() -> network.join(routerInfos)).limit(10).toList();
        network.run(TWO_SILENCES_MILLIS);
        assertThat(wiped).allMatch(machine -> machine.router().status().ready());
    }

    @Test
    void aFloodfillThatOutlivesAllWhoKnewItIsFoundThroughTheRelays() {
        var network = new VirtualNetwork(4, 20);
        new Machine(network, Seed.generate(network.random), network.newSubnet(), true, 100_000, network.bootstrap());
        network.run(FIRST_ROUND_MILLIS);
        network.floodfills.forEach(floodfill -> network.cutOff.add(floodfill.endpoint));
        App app = network.relays.getFirst().open(Seed.generate(network.random));
        network.run(90_000);
        assertThat(app.destination().isReady()).isTrue();
    }

    @Test
    void aDestinationWhoseRelaysTurnOutDeadFetchesNewLists() {
        var network = new VirtualNetwork(6, 20);
        App app = network.relays.getFirst().host();
        network.run(200_000);
        // Lists come every minute or two in any case. So the relays die just after one has come.
        List<RouterId> forerunners = join(network, 8);
        while (!isAnyListed(app, forerunners)) network.run(500);
        List<RouterId> newcomers = join(network, 20);
        network.run(3_000);
        app.paths.clear();
        network.relays.subList(1, 13).forEach(relay -> network.cutOff.add(relay.endpoint));
        network.run(25_000);
        assertThat(isAnyListed(app, newcomers)).isTrue();

        // The pool may have been whole again before the lists arrived, so it is made to build once more.
        app.paths.forEach(hops -> network.cutOff.add(hops.getLast().endpoint()));
        app.paths.clear();
        network.run(25_000);
        assertThat(app.paths).anyMatch(hops -> newcomers.contains(hops.getLast().id()));
    }

    private static List<RouterId> join(VirtualNetwork network, int count) {
        return Stream.generate(() -> network.join(network.bootstrap()).contact().id())
                .limit(count)
                .toList();
    }

    private static boolean isAnyListed(App app, List<RouterId> relays) {
        return ((HostedDestination) app.destination())
                .relaySample().candidates().stream()
                        .anyMatch(relay -> relays.contains(relay.contact().id()));
    }
}
