package org.hollowmere.lab.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.hollowmere.daemon.problem.Problem;
import org.hollowmere.lab.bench.Board.Column;
import org.hollowmere.lab.scenario.Change;
import org.hollowmere.lab.scenario.Fault;
import org.hollowmere.lab.scenario.Plan;
import org.hollowmere.lab.scenario.PlannedRouter;
import org.hollowmere.lab.scenario.Scenarios;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two hosts in one region, 50 ms apart: even routers are on the first, and odd ones on the second. */
class UplinkTest {
    @Test
    void leavesDelayBetweenHostsToANetworkThatHasItsOwn(@TempDir Path data) throws Exception {
        Uplink uplink = uplinkOf(0, weather(data, false));

        assertThat(uplink.send(0, 1, 100)).isZero();
        assertThat(uplink.send(10, 2, 100)).isEqualTo(50);
    }

    @Test
    void queuesForAFifthOfASecondAndThenDrops(@TempDir Path data) throws Exception {
        Weather weather = weather(data, true);
        weather.apply(new Fault(0, 0, 0, new Change.Degrade(OptionalDouble.empty(), 7, OptionalInt.of(80))));
        Uplink uplink = uplinkOf(0, weather);

        assertThat(IntStream.range(0, 3).mapToLong(_ -> uplink.send(0, 1, 972)))
                .containsExactly(157L, 257L, Uplink.LOST);
    }

    @Test
    void aOneWayPartitionStillHearsTheRest(@TempDir Path data) throws Exception {
        Weather weather = weather(data, true);
        for (int router : List.of(0, 1)) weather.apply(new Fault(0, router, 0, new Change.Cut(true)));
        weather.apply(new Fault(0, 3, 1, new Change.Cut(false)));

        assertThat(uplinkOf(0, weather).send(0, 1, 100)).isEqualTo(50);
        assertThat(uplinkOf(0, weather).send(0, 2, 100)).isEqualTo(Uplink.LOST);
        assertThat(uplinkOf(2, weather).send(0, 0, 100)).isEqualTo(50);
        assertThat(uplinkOf(2, weather).send(0, 3, 100)).isEqualTo(Uplink.LOST);
        weather.apply(new Fault(0, 3, 1, new Change.Heal()));
        assertThat(uplinkOf(2, weather).send(0, 3, 100)).isEqualTo(50);
    }

    @Test
    void aNatLetsInOnlyThoseItSentToLately(@TempDir Path data) throws Exception {
        Weather weather = weather(data, true);
        weather.board().set(0, Column.NAT, 1);
        Uplink uplink = uplinkOf(0, weather);
        uplink.send(0, 1, 100);

        assertThat(uplink.hears(30_000, 1)).isTrue();
        assertThat(uplink.hears(30_001, 1)).isFalse();
        assertThat(uplink.hears(0, 2)).isFalse();
    }

    @Test
    void aGuestIsAnsweredWithoutTheScenariosDelay(@TempDir Path data) throws Exception {
        assertThat(uplinkOf(0, weather(data, true)).send(0, -1, 100)).isZero();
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

    private static Uplink uplinkOf(int router, Weather weather) {
        return new Uplink(weather.board(), router, new SplittableRandom(1));
    }

    private static Weather weather(Path data, boolean delayBetweenHosts) throws Exception {
        Plan plan = Scenarios.plan(
                "everyday",
                "routers=10",
                "network.regions=[{\"name\": \"here\", \"share\": 1}]",
                "network.rtt_ms=[[100]]",
                "network.jitter_ms=0",
                "network.loss=0");
        var hosts = new Hosts(List.of("127.0.0.1", "127.0.0.2"), plan);
        var share = new Share(plan, hosts, 0, 0, 0, delayBetweenHosts, true, data, data);
        Files.createDirectories(share.scratch());
        return new Weather(share, List.of());
    }
}
