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

    /** A quarter of the scenario's crowd, at a thread that is slower to match. For 20 s it is offered over twice what it can take. */
    @Test
    void aCrowdThatOutgrowsTheThreadIsRefusedAndTheAddressIsSoonCalmAgain(@TempDir Path out) throws Exception {
        Plan plan = Scenarios.plan(
                "starved/hot-squeeze",
                "routers=60",
                "duration_s=80",
                "network.lines.1.destinations=30",
                "traffic.messages_per_router_minute=500",
                "events.0.packet_us=250",
                "events.1.at_s=25",
                "events.1.for_s=20");

        JsonNode report = SimulationTest.run(plan, Settings.of(1, true), out);

        assertThat(timeouts(report)).isLessThan(report.at("/messages/sent").asLong() / 2_000);
        assertThat(report.at("/tunnels/lost").asLong(-1)).isZero();
        assertThat(report.at("/series/wait_p50_ms/7").asLong(Long.MAX_VALUE)).isLessThan(2_000);
    }

    /** What its streams accept before they can hear of it is more than 45 s of the thread's work. */
    @Test
    @ExpectedToFail(value = "journal/bugs/hot-addresses-fall-behind.md", withExceptions = AssertionError.class)
    void nothingTimesOutThoughTheThreadBecomesTwentyTimesSlowerAtOnce(@TempDir Path out) throws Exception {
        Plan plan = Scenarios.plan(
                "starved/hot-overload",
                "routers=60",
                "duration_s=30",
                "network.lines.1.destinations=30",
                "traffic.messages_per_router_minute=500",
                "events.0.packet_us=250",
                "events.1.factor=20");

        JsonNode report = SimulationTest.run(plan, Settings.of(1, true), out);

        assertThat(timeouts(report)).isZero();
    }

    private static long timeouts(JsonNode report) {
        return report.at("/messages/failed_by_reason/timeout").asLong()
                + report.at("/messages/excused_failed_by_reason/timeout").asLong();
    }
}
