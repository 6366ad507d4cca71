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

    /**
     * With a 160th of a core the miss is so wide that no chance can pass it. With an 80th the CPU is still the limit. Each
     * warm-up is another draw with a 25th, where the lines are.
     */
    @Test
    @ExpectedToFail("A7: with so little of a core, the cold start leaves too little of the 45 s")
    void aRouterThatIsStarvedOfCpuIsReachedWithin45Seconds() throws Exception {
        assertReachedInTime("network.lines.0.cpu=0.00625");
        assertReachedInTime("network.lines.0.cpu=0.0125");
        for (int warmup = 50; warmup < 80; warmup++) assertReachedInTime("warmup_s=" + warmup);
    }

    private static void assertReachedInTime(String setting) throws Exception {
        Explorer.Result result = new Explorer(true).run(Scenarios.read("open/starved", setting));
        // One that was never reached took Long.MAX_VALUE, so nothing may be added to that.
        assertThat(result.restarts())
                .isNotEmpty()
                .allMatch(restart -> restart.tookMillis() <= 45_000 - COLD_START_MILLIS);
    }
}
