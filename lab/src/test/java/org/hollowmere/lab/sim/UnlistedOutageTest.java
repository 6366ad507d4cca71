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
class UnlistedOutageTest {
    @Test
    @ExpectedToFail(value = "journal/bugs/unlisted-address-is-not-found.md", withExceptions = AssertionError.class)
    void anAddressThatIsOnlineIsNeverCalledOffline(@TempDir Path out) throws Exception {
        Plan plan = Scenarios.plan("outage", "routers=40", "seed=9103", "network.lines.2.role=unlisted");

        JsonNode messages = SimulationTest.run(plan, Settings.of(1, true), out).at("/messages");

        assertThat(messages.at("/failed_by_reason/not_found").asLong()).isZero();
    }
}
