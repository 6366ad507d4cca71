package org.hollowmere.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import org.hollowmere.lab.scenario.Plan;
import org.hollowmere.lab.scenario.Scenarios;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class OutageShortOfCpuTest {
    /** Young processes that share a few cores. Most relays are servers. */
    private static final String NETWORK = """
            network={"regions": [{"name": "europe", "share": 1}], "rtt_ms": [[80]], "jitter_ms": 5, "loss": 0.005, "lines": [
                {"name": "server", "share": 0.4, "up_kbit": 100000, "nat": false, "cpu": 0.15, "packet_us": 100},
                {"name": "home-open", "share": 0.25, "up_kbit": 8000, "nat": false, "cpu": 0.15, "packet_us": 100},
                {"name": "home-nat", "share": 0.35, "up_kbit": 4000, "nat": true, "cpu": 0.15, "packet_us": 100}]}""";

    private static final String TRAFFIC = """
            traffic={"messages_per_router_minute": 300, "messages_per_conversation": 10, "gap_s": 1, "zipf": 0.8,
                "sizes": [{"share": 0.8, "min": 64, "max": 900}, {"share": 0.2, "min": 900, "max": 8192}],
                "hot_destinations": 0, "hot_share": 0}""";

    /** Starting together filled their cores, and the probes and builds for relays that only seemed dead kept them full. */
    @Test
    void routersThatHaveFilledTheirCoresRecover(@TempDir Path out) throws Exception {
        Plan plan = Scenarios.plan(
                "everyday",
                "routers=48",
                "network.routers_per_core=36",
                "network.lines.0.packet_us=100",
                "network.lines.1.packet_us=100",
                "network.lines.2.packet_us=100",
                "churn_per_hour=0",
                "warmup_s=150",
                "duration_s=20");

        JsonNode messages = SimulationTest.run(plan, Settings.of(1, true), out).at("/messages");

        assertThat(messages.at("/confirmed").asLong()).isGreaterThan(100);
        assertThat(messages.at("/failed").asLong()).isZero();
    }

    /**
     * The repairs made every router late. Home relays took that for a full line, and sent all their tunnels away. Those
     * filled the servers, and two builds in five were refused.
     */
    @Test
    void repairsThatMakeRelaysLateSetOffNoSecondWave(@TempDir Path out) throws Exception {
        Plan plan = Scenarios.plan(
                "outage",
                NETWORK,
                TRAFFIC,
                "seed=1",
                "routers=40",
                "floodfill_share=0.15",
                "warmup_s=30",
                "duration_s=25",
                "churn_per_hour=0",
                "events=[{\"at_s\": 10, \"kind\": \"kill\", \"share\": 0.2, \"over_s\": 2}]");

        JsonNode tunnels = SimulationTest.run(plan, Settings.of(1, true), out).at("/tunnels");

        assertThat(tunnels.at("/lost").asLong()).isPositive();
        assertThat(tunnels.at("/refused").asLong())
                .isLessThan(tunnels.at("/attempts").asLong() / 5);
    }
}
