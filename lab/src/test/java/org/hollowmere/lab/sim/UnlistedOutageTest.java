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
class UnlistedOutageTest {
    @Test
    void anAddressThatIsOnlineIsNeverCalledOffline(@TempDir Path out) throws Exception {
        Plan plan = Scenarios.plan("outage", "routers=40", "seed=9103", "network.lines.2.role=unlisted");

        JsonNode report = SimulationTest.run(plan, Settings.of(1, true), out);

        assertThat(report.at("/messages/failed_by_reason/not_found").asLong()).isZero();
        assertThat(report.at("/violations/absence").asLong()).isZero();
        assertThat(report.at("/messages/excused").asLong())
                .as("messages that met a dead router")
                .isPositive();
    }
}
