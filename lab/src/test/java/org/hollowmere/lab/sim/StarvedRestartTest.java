package org.hollowmere.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import org.hollowmere.lab.scenario.Scenarios;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

@Tag("slow")
class StarvedRestartTest {
    /** What ten JVMs that start on one busy core were measured to take, and the simulator does not model. */
    private static final long COLD_START_MILLIS = 20_000;

    /** Each warm-up is another draw. Only about one in five misses, so fewer would often hide the bug by chance. */
    @Test
    @ExpectedToFail("A7: with a 25th of a core, the cold start leaves too little of the 45 s")
    void aRouterWithA25thOfACoreIsReachedWithin45Seconds() throws Exception {
        for (int warmup = 50; warmup < 80; warmup++) {
            Explorer.Result result = new Explorer(true).run(Scenarios.read("open/starved", "warmup_s=" + warmup));
            assertThat(result.restarts()).allMatch(restart -> COLD_START_MILLIS + restart.tookMillis() <= 45_000);
        }
    }
}
