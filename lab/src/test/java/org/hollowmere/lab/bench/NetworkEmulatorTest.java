package org.hollowmere.lab.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.hollowmere.core.router.RouterConfig;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.lab.line.Shaper;
import org.hollowmere.lab.scenario.BadScenario;
import org.hollowmere.lab.scenario.Change;
import org.hollowmere.lab.scenario.Fault;
import org.hollowmere.lab.scenario.Line;
import org.hollowmere.lab.scenario.Plan;
import org.hollowmere.lab.scenario.PlannedRouter;
import org.hollowmere.lab.scenario.Scenario;
import org.hollowmere.lab.scenario.Scenarios;
import org.hollowmere.lab.scenario.SeededRandom;
import org.hollowmere.testing.Seeds;
import org.hollowmere.text.Problem;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two hosts in one region, 50 ms apart: even routers are on the first, and odd ones on the second. */
class NetworkEmulatorTest {
    /** Neither a floodfill nor a hot host, which are on the first line. */
    private static final int HOME = 9;

    @Test
    void leavesDelayBetweenHostsToANetworkThatHasItsOwn(@TempDir Path data) throws Exception {
        NetworkEmulator emulator = emulatorOf(0, weather(data, false));

        assertThat(emulator.send(0, 1, 100)).isZero();
        assertThat(emulator.send(10, 2, 100)).isEqualTo(50);
    }

    @Test
    void queuesForAFifthOfASecondAndThenDrops(@TempDir Path data) throws Exception {
        NetworkConditions conditions = weather(data, true);
        conditions.apply(new Fault(0, 0, 0, new Change.Degrade(OptionalDouble.empty(), 7, OptionalInt.of(80))));
        NetworkEmulator emulator = emulatorOf(0, conditions);

        assertThat(IntStream.range(0, 3).mapToLong(_ -> emulator.send(0, 1, 972)))
                .containsExactly(157L, 257L, NetworkEmulator.LOST);
    }

    @Test
    void aOneWayPartitionStillHearsTheRest(@TempDir Path data) throws Exception {
        NetworkConditions conditions = weather(data, true);
        for (int router : List.of(0, 1)) conditions.apply(new Fault(0, router, 0, new Change.Cut(true)));
        conditions.apply(new Fault(0, 3, 1, new Change.Cut(false)));

        assertThat(emulatorOf(0, conditions).send(0, 1, 100)).isEqualTo(50);
        assertThat(emulatorOf(0, conditions).send(0, 2, 100)).isEqualTo(NetworkEmulator.LOST);
        assertThat(emulatorOf(2, conditions).send(0, 0, 100)).isEqualTo(50);
        assertThat(emulatorOf(2, conditions).send(0, 3, 100)).isEqualTo(NetworkEmulator.LOST);
        conditions.apply(new Fault(0, 3, 1, new Change.Heal()));
        assertThat(emulatorOf(2, conditions).send(0, 3, 100)).isEqualTo(50);
    }

    @Test
    void aLineDelaysCapsAndLimitsBothWays(@TempDir Path data) throws Exception {
        var emulator = emulatorOf(0, weather(data, true, "down_kbit=800", "buffer_ms=25", "delay_ms=7", "mtu=1000"));

        assertThat(emulator.send(0, 1, 972)).isEqualTo(57);
        assertThat(emulator.send(0, 1, 973)).isEqualTo(NetworkEmulator.LOST);
        assertThat(IntStream.range(0, 3).mapToLong(_ -> emulator.receive(0, 972)))
                .containsExactly(17L, 27L, NetworkEmulator.LOST);
    }

    @Test
    void aLineJittersLosesAndStallsAsInTheSimulator(@TempDir Path data) throws Exception {
        String[] keys = {"jitter_ms=30", "loss=0.1", "loss_burst=3", "stall_ms=200", "stall_every_s=2"};
        var emulator = emulatorOf(0, weather(data, true, keys));
        Scenario scenario = plan(keys).scenario();
        var shaper = new Shaper(
                scenario.network().lines().getFirst().quality(),
                new SeededRandom(scenario.seed()),
                0,
                Shaper.Direction.DOWN);

        for (long now = 0; now < 20_000; now += 20) {
            double leavesAt = shaper.pass((double) now, 100, Line.UNCAPPED);
            assertThat(emulator.receive(now, 100))
                    .isEqualTo(leavesAt < 0 ? NetworkEmulator.LOST : Math.round(leavesAt) - now);
        }
    }

    @Test
    void aRouterKnowsItsUplinkOnlyIfItIsTold(@TempDir Path data) throws Exception {
        assertThat(RouterProcess.settings(weather(data, true).sharedState(), 0, data)
                        .upKbit())
                .isEqualTo(100_000);
        assertThat(RouterProcess.settings(weather(data, true, "told=false").sharedState(), 0, data)
                        .upKbit())
                .isEqualTo(RouterConfig.NO_LIMIT);
    }

    @Test
    void aNatLetsInOnlyThoseItSentToLately(@TempDir Path data) throws Exception {
        var sockets = new Sockets(data, "'nat': true");
        Endpoint home = sockets.sharedState.endpoint(HOME);

        assertThat(sockets.send(0, HOME, sockets.sharedState.endpoint(1))).hasValue(home);
        assertThat(sockets.send(0, 2, home)).isEmpty();
        assertThat(sockets.send(30_000, 1, home)).isPresent();
        assertThat(sockets.send(30_001, 1, home)).isEmpty();
    }

    @Test
    void aSymmetricNatHasAPortForEachPeer(@TempDir Path data) throws Exception {
        var sockets = new Sockets(data, "'nat': 'symmetric'");
        Endpoint seenByFirst =
                sockets.send(0, HOME, sockets.sharedState.endpoint(1)).orElseThrow();
        Endpoint seenBySecond =
                sockets.send(0, HOME, sockets.sharedState.endpoint(2)).orElseThrow();

        assertThat(sockets.send(0, 1, seenByFirst)).hasValue(sockets.sharedState.endpoint(1));
        assertThat(sockets.send(0, 1, seenBySecond)).isEmpty();
        assertThat(sockets.send(0, 1, sockets.sharedState.endpoint(HOME))).isEmpty();
    }

    @Test
    void roamingChangesTheAddress(@TempDir Path data) throws Exception {
        var sockets = new Sockets(data, "'nat': true, 'roam_every_s': 1");
        Endpoint before = sockets.send(0, HOME, sockets.sharedState.endpoint(1)).orElseThrow();
        Endpoint after =
                sockets.send(20_000, HOME, sockets.sharedState.endpoint(1)).orElseThrow();

        assertThat(sockets.send(20_000, 1, before)).isEmpty();
        assertThat(sockets.send(20_000, 1, after)).isPresent();
    }

    @Test
    void aGuestIsAnsweredWithoutTheScenariosDelay(@TempDir Path data) throws Exception {
        assertThat(emulatorOf(0, weather(data, true)).send(0, -1, 100)).isZero();
    }

    @Test
    void routersGoToTheHostsOfTheirRegion() throws Exception {
        Plan plan = Scenarios.plan("everyday", "routers=100");
        var hosts = new Hosts(List.of("a  asia # east", "", "b"), plan);

        for (PlannedRouter router : plan.routers()) {
            assertThat(hosts.hostOf(router.index())).isEqualTo(router.region() == 2 ? 0 : 1);
        }
        assertThatThrownBy(() -> new Hosts(List.of("a asia"), plan)).isInstanceOf(Problem.class);
    }

    @Test
    void aSlowerHostGetsFewerRouters() throws Exception {
        Plan plan = plan();
        var hosts = new Hosts(List.of("a here", "b here 25"), plan);

        assertThat(plan.routers())
                .filteredOn(router -> hosts.hostOf(router.index()) == 1)
                .hasSize(2);
        assertThatThrownBy(() -> new Hosts(List.of("a here 0"), plan)).hasMessageContaining("speed");
    }

    private static NetworkEmulator emulatorOf(int router, NetworkConditions conditions) {
        return new NetworkEmulator(conditions.sharedState(), router, new SplittableRandom(Seeds.of(1)));
    }

    /** The keys are those of the first line. */
    private static NetworkConditions weather(Path data, boolean delayBetweenHosts, String... keys) throws Exception {
        return weather(data, delayBetweenHosts, plan(keys));
    }

    private static NetworkConditions weather(Path data, boolean delayBetweenHosts, Plan plan) throws Exception {
        var hosts = new Hosts(List.of("127.0.0.1", "127.0.0.2"), plan);
        var share = new Share(plan, hosts, 0, 0, 0, delayBetweenHosts, true, data, data);
        Files.createDirectories(share.scratch());
        return new NetworkConditions(share, List.of());
    }

    private static Plan plan(String... keys) throws BadScenario {
        var settings = new ArrayList<>(List.of(
                "routers=10",
                "network.regions=[{\"name\": \"here\", \"share\": 1}]",
                "network.rtt_ms=[[100]]",
                "network.jitter_ms=0",
                "network.loss=0"));
        for (String key : keys) settings.add("network.lines.0." + key);
        return Scenarios.plan("everyday", settings.toArray(String[]::new));
    }

    /** The NATs of all the routers, of which {@link #HOME} is on the line under test. */
    private static final class Sockets {
        final SharedScenarioState sharedState;
        private final List<NatEmulator> nats;

        Sockets(Path data, String keys) throws Exception {
            String lines = "[{'name': 'server', 'share': 0, 'up_kbit': 1, 'nat': false},"
                    + " {'name': 'home', 'share': 1, 'up_kbit': 1, " + keys + "}]";
            Plan plan = Scenarios.plan("everyday", "routers=10", "network.lines=" + lines.replace('\'', '"'));
            sharedState = weather(data, true, plan).sharedState();
            nats = IntStream.rangeClosed(0, HOME)
                    .mapToObj(router -> new NatEmulator(sharedState, router, new SplittableRandom(Seeds.of(1))))
                    .toList();
        }

        /** Where the receiving router sees the packet come from, if it gets it. */
        Optional<Endpoint> send(long now, int from, Endpoint to) {
            byte[] packet = nats.get(from).wrap(now, to, new byte[100], 100);
            var sources = new ArrayList<Endpoint>();
            nats.get(sharedState.router(to))
                    .unwrap(now, sharedState.endpoint(from), packet, packet.length, (source, _, length) -> {
                        assertThat(length).isEqualTo(100);
                        sources.add(source);
                    });
            return sources.stream().findFirst();
        }
    }
}
