package org.hollowmere.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.hollowmere.lab.scenario.Plan;
import org.hollowmere.lab.scenario.Scenario;
import org.hollowmere.lab.scenario.Scenarios;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class HostingRangesTest {
    private final Explorer explorer = new Explorer(true);

    /** Seeds 2, 17 and 1133 leave a single tunnel with no route, and in 21 one range hosts most addresses. */
    @ParameterizedTest
    @ValueSource(longs = {2, 17, 1133, 21, 31})
    void everyMessageArrivesWhereRelaysHaveRoomForOneTunnelEachWay(long seed) throws Exception {
        assertThat(problems(RandomRanges.draw(seed))).isEmpty();
    }

    /** With no fault, spares fill the relays at home while the network forms, before most addresses make their first call. */
    @Test
    void spareTunnelsGiveWayToPoolsThatHaveNone(@TempDir Path out) throws Exception {
        Scenario scenario = RandomRanges.draw(2031);
        JsonNode report = SimulationTest.run(new Plan(scenario), RandomScenario.settings(scenario, true, false), out);

        assertThat(report.at("/messages/confirmed").asLong()).isPositive();
        assertThat(report.at("/messages/failed").asLong()).isZero();
    }

    /** In 2005 a guard that had been dropped still carried tunnels. In 2000 a former holder was given records only later. */
    @ParameterizedTest
    @ValueSource(longs = {2000, 2005})
    void noFloodfillHoldsABackupBesideItsRoutersRecord(long seed) throws Exception {
        assertThat(problems(RandomRanges.draw(seed))).noneMatch(it -> it.startsWith("linkage"));
    }

    /** The relays span four subnets, and one of the two that are no far ends has a single relay. */
    @Test
    void noRelayAtHomeHasToBeOnEveryPath() throws Exception {
        Scenario scenario = Scenarios.read("one-hosting-range", "routers=60", "floodfill_share=0.25", "seed=2");

        assertThat(problems(scenario)).isEmpty();
    }

    @Test
    void theSearchDrawsCalmRangesAndBothKindsOfOutage() {
        assertThat(LongStream.range(0, 30)
                        .mapToObj(seed -> RandomRanges.draw(seed).json()))
                .anyMatch(json -> json.contains("partition"))
                .anyMatch(json -> json.contains("kill"))
                .anyMatch(json -> !json.contains("line:range"));
    }

    private List<String> problems(Scenario scenario) throws Exception {
        return OpenBugs.otherThanThese(explorer.run(scenario).problems());
    }
}
