package org.hollowmere.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.hollowmere.core.router.Router;
import org.hollowmere.lab.scenario.BadScenario;
import org.hollowmere.lab.scenario.Plan;
import org.hollowmere.lab.scenario.Scenarios;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class SlowThreadTest {
    @TempDir
    Path out;

    @Test
    void workTakesLongerWhileTheEventLasts() throws Exception {
        Plan plan = plan("{\"at_s\": 10, \"kind\": \"slow\", \"share\": 1, \"for_s\": 10, \"factor\": 5}");

        Simulation.run(plan, Settings.of(1, true), out, "", new LoadLog(plan, out));

        List<Double> busy = new ArrayList<>();
        for (String line : Files.readAllLines(out.resolve("load.jsonl"))) {
            JsonNode load = new ObjectMapper().readTree(line);
            busy.add(load.path("thread.mean.home-nat").asDouble());
        }
        assertThat(busy.get(4)).as("%s", busy).isGreaterThan(2.5 * Math.max(busy.get(2), busy.get(6)));
    }

    /** Packets that need no turn of their own are heard at the time of their arrival, which in a backlog is long past. */
    @Test
    void aRouterWhoseSocketIsBehindKeepsTheTime() throws Exception {
        Plan plan = plan("{\"at_s\": 5, \"kind\": \"slow\", \"share\": 0.1, \"for_s\": 20, \"packet_us\": 20000}");
        var lostAt = new ArrayList<Long>();

        Simulation.run(plan, Settings.of(1, true), out, "", (simulation, now) -> {
            for (Router router : simulation.routers(false)) {
                if (now >= plan.trafficStart() && !router.clock().isSynchronised()) lostAt.add(now);
            }
        });

        assertThat(lostAt).isEmpty();
    }

    @Test
    void itIsRefusedWhereComputingTakesNoTime() {
        assertThatThrownBy(() -> Scenarios.read(
                        "chaos", "events=[{\"at_s\": 1, \"kind\": \"slow\", \"share\": 1, \"for_s\": 1}]"))
                .isInstanceOf(BadScenario.class)
                .hasMessageContaining("real lines");
    }

    private static Plan plan(String event) throws BadScenario {
        return Scenarios.plan(
                "everyday",
                "routers=20",
                "floodfill_share=0.2",
                "warmup_s=20",
                "duration_s=30",
                "churn_per_hour=0",
                "network.routers_per_core=1",
                "events=[" + event + "]");
    }
}
