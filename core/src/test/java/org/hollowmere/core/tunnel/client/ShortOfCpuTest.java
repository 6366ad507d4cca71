package org.hollowmere.core.tunnel.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.netdb.record.FloodfillPolicy;
import org.hollowmere.core.router.App;
import org.hollowmere.core.router.LateTurns;
import org.hollowmere.core.router.Machine;
import org.hollowmere.core.router.VirtualNetwork;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A router that is short of CPU spends it on the builds that make its destinations reachable. */
@Tag("slow")
class ShortOfCpuTest {
    private static final int DESTINATIONS = 8;

    private final VirtualNetwork network = new VirtualNetwork(4, 20);
    private final Machine home = network.relays.getFirst();

    @Test
    void tunnelsThatOnlySeemSlowAreReplacedOneASecond() {
        List<App> apps = open();
        network.run(10_000);
        starve(List.of(home), 2);
        int before = builds(apps);

        for (App app : apps) {
            for (Tunnel tunnel : app.tunnels().inbound()) ((TunnelPool) app.tunnels()).replaceNow((OwnedTunnel) tunnel);
        }
        starve(List.of(home), 5);
        assertThat(builds(apps) - before).isBetween(3, 6);

        starve(List.of(home), 30);
        assertThat(apps).flatMap(app -> app.tunnels().inbound()).noneMatch(Tunnel::isImpaired);
    }

    /** Each direction makes two tries after each pause of 3 s, and not six. */
    @Test
    void refusalsAddNoParallelTries() {
        List<Machine> all = everyone();
        starve(all, 2);
        App app = home.open(Seed.generate(network.random));
        starve(all, 10);
        int before = app.paths.size();

        starve(all, 15);

        assertThat(app.paths.size() - before).isBetween(8, 28);
    }

    @Test
    void destinationsBecomeReadyAndStaySoWhileTheirTunnelsExpire() {
        starve(List.of(home), 2);
        List<App> apps = open();
        starve(List.of(home), 5);

        for (int second = 0; second < 620; second++) {
            assertThat(apps).allMatch(app -> app.destination().isReady());
            starve(List.of(home), 1);
        }
    }

    /** The lag of a cold start is over when it is over, and a small network may have no other relay for a role. */
    @Test
    void aRelayThatCarriesNothingAcceptsTunnelsAsSoonAsItsLagHasGone() {
        List<Machine> all = everyone();
        starve(all, 5);
        all.forEach(machine -> machine.router().reportLag(100));
        all.forEach(machine -> machine.router().reportLag(100));

        App app = home.open(Seed.generate(network.random));
        network.run(3_000);

        assertThat(app.destination().isReady()).isTrue();
    }

    @Test
    void theOneTryASecondGoesToTunnelsThatAreUsed() {
        starve(List.of(home), 2);
        List<App> apps = open();

        starve(List.of(home), 2 * DESTINATIONS + 10);

        assertThat(apps).allMatch(app -> app.tunnels().inbound().size() == 2);
        assertThat(apps).allMatch(app -> app.callingTunnels().inbound().isEmpty());
    }

    /** A modem may hold only 100 ms. */
    @Test
    void aBurstIsNoLongerThanTurnsAreLate() {
        int kbit = 1_000;
        var narrow = new VirtualNetwork(4, 20, kbit, FloodfillPolicy.NEVER);
        Machine slow = narrow.relays.getFirst();
        LateTurns.impose(narrow, slow, () -> 50);
        slow.host();
        narrow.settle(slow.endpoint, slow);
        narrow.run(1_000);
        List<VirtualNetwork.Packet> packets = narrow.capture();

        for (int i = 0; i < 48; i++) slow.open(Seed.generate(narrow.random));
        narrow.run(5);

        int bytes = packets.stream()
                .filter(packet -> packet.from().equals(slow.endpoint))
                .mapToInt(packet -> packet.bytes().length)
                .sum();
        assertThat(bytes * 8 / kbit).isBetween(70, 130);
    }

    private List<Machine> everyone() {
        return Stream.concat(network.floodfills.stream(), network.relays.stream())
                .toList();
    }

    private List<App> open() {
        return Stream.generate(() -> home.open(Seed.generate(network.random)))
                .limit(DESTINATIONS)
                .toList();
    }

    private void starve(List<Machine> machines, int seconds) {
        for (int second = 0; second < seconds; second++) {
            machines.forEach(machine -> machine.router().reportLag(1_000));
            network.run(1_000);
        }
    }

    private static int builds(List<App> apps) {
        return apps.stream().mapToInt(app -> app.paths.size()).sum();
    }
}
