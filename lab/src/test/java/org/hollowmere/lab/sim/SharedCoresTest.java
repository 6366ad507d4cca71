package org.hollowmere.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.hollowmere.lab.scenario.BadScenario;
import org.hollowmere.lab.scenario.Plan;
import org.hollowmere.lab.scenario.Scenarios;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class SharedCoresTest {
    @TempDir
    Path out;

    /** Routers were counted at whole milliseconds, which most turns do not span, so full cores slowed nobody. */
    @Test
    void shortTurnsThatFillTheCoresSlowEverybody() throws Exception {
        JsonNode spare = load("network.routers_per_core=1").get(2);
        double routersToFillACore = 1e6 / spare.get("us").asDouble();

        JsonNode full =
                load("network.routers_per_core=" + 1.5 * routersToFillACore).get(2);

        assertThat(spare.get("slowdown").asDouble()).isOne();
        assertThat(full.get("slowdown").asDouble()).isGreaterThan(1.3);
    }

    @Test
    void aStartIsChargedOnceAndOverSeveralSeconds() throws Exception {
        List<JsonNode> load = load(
                "network.routers_per_core=1",
                "network.start_cpu_s=2",
                "warmup_s=80",
                "duration_s=50",
                "events=[{\"at_s\": 1, \"kind\": \"kill\", \"share\": 0.1, \"back_after_s\": 1}]");

        List<Double> seconds = load.stream()
                .skip(1)
                .map(line -> line.get("us.start_second").asDouble() * 5 * 20 / 1e6)
                .toList();

        assertThat(seconds.stream().mapToDouble(each -> each).sum()).isCloseTo(2 * 2, within(0.1));
        assertThat(seconds.get(2)).isBetween(0.1, 1.0);
    }

    @Test
    void theBusiestThreadAndLineOfEachKindOfRouterAreLogged() throws Exception {
        JsonNode usual = load("network.routers_per_core=1").get(2);
        JsonNode slow = load("network.routers_per_core=1", "network.lines.2.cpu=0.25", "network.lines.2.up_kbit=1000")
                .get(2);

        for (String part : List.of("thread", "uplink")) {
            double mean = usual.get(part + ".mean.home-nat").asDouble();
            assertThat(mean).isPositive();
            assertThat(usual.get(part + ".most.home-nat").asDouble()).isStrictlyBetween(mean, 1.0);
            assertThat(slow.get(part + ".mean.home-nat").asDouble()).isBetween(2.5 * mean, 6 * mean);
        }
    }

    @Test
    void floodfillsComeBeforeRoutersThatAreNice() throws BadScenario {
        var cores = new SharedCores(Scenarios.read("starved/large-run", "routers=230"));

        cores.update(0, 1_000_000, () -> new SharedCores.Demand(230, 5e6, 20e6));

        assertThat(cores.slowdown(true)).isOne();
        assertThat(cores.slowdown(false)).isCloseTo(20.0 / (10 - 5), within(0.01));
    }

    private List<JsonNode> load(String... settings) throws Exception {
        Stream<String> small = Stream.of(
                "routers=20",
                "floodfill_share=0.2",
                "warmup_s=20",
                "duration_s=10",
                "churn_per_hour=0",
                "network.shared_in_warmup=false");
        Plan plan = Scenarios.plan(
                "everyday", Stream.concat(small, Stream.of(settings)).toArray(String[]::new));
        Path directory = Files.createTempDirectory(out, "run");
        Simulation.run(plan, Settings.of(1, true), directory, "", new LoadLog(plan, directory));
        var lines = new ArrayList<JsonNode>();
        for (String line : Files.readAllLines(directory.resolve("load.jsonl")))
            lines.add(new ObjectMapper().readTree(line));
        return lines;
    }
}
