package org.hollowmere.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import org.hollowmere.lab.scenario.Scenarios;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

@Tag("slow")
class OverloadedRestartTest {
    /**
     * Each warm-up is another draw. About one in four misses, so it takes this many to keep a change to the router from
     * hiding the bug by chance. The first miss ends the test.
     */
    @Test
    @ExpectedToFail("K1: among overloaded relays, leases can change faster than a sender can find and use them")
    void aRestartAmongOverloadedRelaysTakesUnder45Seconds() throws Exception {
        for (int warmup = 50; warmup < 110; warmup++) {
            Explorer.Result result = new Explorer(true).run(Scenarios.read("open/7001679", "warmup_s=" + warmup));
            assertThat(result.restarts()).noneMatch(RestartTiming.Timed::isMiss);
        }
    }
}
