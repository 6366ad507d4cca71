package org.hollowmere.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.hollowmere.lab.scenario.Plan;
import org.hollowmere.lab.scenario.Scenarios;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class RebuildStormTest {
    private static final int FAULT_ENDS_S = 80;

    /** Their own answers to slowness kept the cores full for good, and most later messages failed. */
    @Test
    void routersOnHalfFullCoresAreCalmAMinuteAfterTheyWereStarved(@TempDir Path out) throws Exception {
        JsonNode report = SimulationTest.run(Scenarios.plan("starved/busy-cores"), Settings.of(1, true), out);
        JsonNode calm =
                SimulationTest.run(Scenarios.plan("starved/busy-cores", "events=[]"), Settings.of(1, true), out);

        assertThat(afterwards(report, "failed_per_s")).isZero();
        assertThat(afterwards(report, "packets_per_s"))
                .isPositive()
                .isLessThan(1.25 * afterwards(calm, "packets_per_s"));
    }

    @Test
    void withAThirdOfTheCpuThatTheyNeedTheyRefuseMoreThanTheyLetTimeOut(@TempDir Path out) throws Exception {
        Plan plan = Scenarios.plan(
                "starved/busy-cores",
                "routers=30",
                "duration_s=130",
                "events=[{\"at_s\": 10, \"kind\": \"starve\", \"for_s\": 180, \"cores_left\": 0.14}]");

        JsonNode messages = SimulationTest.run(plan, Settings.of(1, true), out).at("/messages");

        assertThat(messages.at("/failed_by_reason/timeout").asLong())
                .isLessThanOrEqualTo(messages.at("/failed").asLong() / 2);
    }

    private static double afterwards(JsonNode report, String name) {
        JsonNode series = report.at("/series/" + name);
        return IntStream.range(
                        (FAULT_ENDS_S + 60) / report.at("/series/interval_s").asInt(), series.size())
                .mapToDouble(i -> series.get(i).asDouble())
                .average()
                .orElseThrow();
    }
}
