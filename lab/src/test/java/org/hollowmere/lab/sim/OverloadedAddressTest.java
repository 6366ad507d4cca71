package org.hollowmere.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import org.hollowmere.lab.scenario.Plan;
import org.hollowmere.lab.scenario.Scenarios;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

@Tag("slow")
class OverloadedAddressTest {
    /** Its router's thread can take about 425 first contacts a second, and is offered 500. */
    @Test
    @ExpectedToFail(value = "journal/bugs/hot-addresses-fall-behind.md", withExceptions = AssertionError.class)
    void strangersWhoAreAcceptedDoNotWaitBehindTheExcess(@TempDir Path out) throws Exception {
        Plan plan = Scenarios.plan(
                "strangers",
                "routers=150",
                "seed=7441",
                "duration_s=30",
                "churn_per_hour=0",
                "network.lines.0.packet_us=300",
                "traffic.messages_per_router_minute=200",
                "traffic.messages_per_conversation=1",
                "traffic.hot_share=1");

        JsonNode report = SimulationTest.run(plan, Settings.of(1, true), out);

        assertThat(report.at("/series/accepted_wait_p90_ms")).hasSize(3).allMatch(millis -> millis.asLong() < 10_000);
    }
}
