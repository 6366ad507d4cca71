package org.hollowmere.lab.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hollowmere.lab.scenario.Connectivity.NEVER;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Eight reachable routers, of which the first four are floodfills, and everybody's bootstrap list. */
class ConnectivityTest {
    private static final long SPAN = 45_000;

    private final List<Fault> faults = new ArrayList<>();
    private List<PlannedRouter> routers = List.of();

    @BeforeEach
    void plan() throws BadScenario {
        routers = new Plan(Scenarios.read("small", "churn_per_hour=0", "events=[]"))
                .routers()
                .subList(0, 8);
        assertThat(routers).noneMatch(router -> router.line().hasNat());
        at(0, new Change.Join(), 0, 1, 2, 3, 4, 5, 6);
    }

    @Test
    void aWipedRouterKeepsTheKeysThatItHadLearned() {
        at(1, new Change.Join(), 7);
        at(10, new Change.Kill(Change.Disk.EMPTY), 0, 1, 2, 3, 7);
        at(20, new Change.Restart(Change.Disk.EMPTY), 7);

        assertThat(connectedFrom(7, 6, 20)).isEqualTo(20);
    }

    @ParameterizedTest
    @CsvSource({
        "false, EMPTY, 30000, 40000",
        "true,  KEPT,  30000, 40000",
        "true,  OLD,   30000, 40000",
        "true,  EMPTY, 29999, 39999",
        "true,  EMPTY, 30000, 50000"
    })
    void onlyAWipedRouterThatItsNatHasForgottenWaitsForSomethingToRunAtABootstrapAddress(
            boolean behindNat, Change.Disk disk, long downMillis, long connectedAt) throws BadScenario {
        Scenario scenario = Scenarios.read("small", "churn_per_hour=0", "events=[]", """
                network.lines=[{"name": "server", "share": 0, "up_kbit": 8000, "nat": false},
                               {"name": "home", "share": 1, "up_kbit": 8000, "nat": %s}]""".formatted(behindNat));
        routers = new ArrayList<>(routers);
        routers.set(7, new Plan(scenario).routers().get(7));
        at(1, new Change.Join(), 7);
        at(10_000, new Change.Kill(disk), 0, 1, 2, 3, 7);
        at(10_000 + downMillis, new Change.Restart(disk), 7);
        at(50_000, new Change.Restart(Change.Disk.EMPTY), 0);
        var connectivity = Connectivity.withNatTimeouts(scenario, routers, faults);

        assertThat(connectivity.connectedFor(SPAN, 7, 7, 10_000 + downMillis)).isEqualTo(connectedAt);
    }

    @Test
    void aNewcomerWhoseBootstrapListIsDeadWaitsUntilOneOfItReturnsWithItsKey() {
        at(10, new Change.Kill(Change.Disk.KEPT), 0, 1, 2, 3);
        at(20, new Change.Join(), 7);
        at(30, new Change.Restart(Change.Disk.EMPTY), 0);
        assertThat(connectedFrom(7, 6, 20)).isEqualTo(NEVER);

        at(40, new Change.Restart(Change.Disk.KEPT), 1);
        assertThat(connectedFrom(7, 6, 20)).isEqualTo(40);
    }

    @Test
    void aCutOrAPauseWithinTheSpanStartsItAgain() {
        at(1_000, new Change.Cut(true), 6);
        at(2_000, new Change.Heal(), 6);
        at(3_000, new Change.Pause(), 5);
        at(4_000, new Change.Wake(), 5);
        at(4_001 + SPAN, new Change.Cut(false), 5);

        assertThat(connectedFrom(4, 6, 0)).isEqualTo(2_000);
        assertThat(connectedFrom(5, 6, 0)).isEqualTo(4_000);
    }

    @Test
    void eachEndNeedsThreeOtherRelaysThatForwardCells() {
        at(10, new Change.Betray(Change.Betrayal.DROP), 0, 1, 2);
        assertThat(connectedFrom(5, 6, 0)).isZero();

        at(20, new Change.Betray(Change.Betrayal.DROP), 3);
        assertThat(connectedFrom(5, 6, 0)).isEqualTo(NEVER);
    }

    private void at(long time, Change change, int... victims) {
        IntStream.of(victims).forEach(router -> faults.add(new Fault(time, router, 0, change)));
    }

    private long connectedFrom(int one, int other, long from) {
        return new Connectivity(1, routers, faults).connectedFor(SPAN, one, other, from);
    }
}
