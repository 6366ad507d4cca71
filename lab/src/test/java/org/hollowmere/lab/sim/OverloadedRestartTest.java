package org.hollowmere.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import org.hollowmere.lab.scenario.Scenarios;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

@Tag("slow")
class OverloadedRestartTest {
    /** Each warm-up is another draw. Most miss, so that no change to the router hides the bug by chance. */
    @Test
    @ExpectedToFail("K1, A7: lookups and first messages wait behind data at overloaded relays")
    void aRestartAmongOverloadedRelaysTakesUnder45Seconds() throws Exception {
        for (int warmup = 50; warmup <= 58; warmup++) {
            Explorer.Result result = new Explorer(true).run(Scenarios.read("open/7001679", "warmup_s=" + warmup));
            assertThat(result.restarts()).noneMatch(RestartTiming.Timed::isMiss);
        }
    }
}
