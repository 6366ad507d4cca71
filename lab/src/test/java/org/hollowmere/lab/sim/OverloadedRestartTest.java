package org.hollowmere.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import org.hollowmere.lab.scenario.Scenarios;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junitpioneer.jupiter.params.IntRangeSource;

@Tag("slow")
class OverloadedRestartTest {
    /** Each warm-up is another draw. One in four used to miss, as leases changed faster than a sender could use them. */
    @ParameterizedTest
    @IntRangeSource(from = 50, to = 110)
    void aRestartAmongOverloadedRelaysTakesUnder45Seconds(int warmup) throws Exception {
        Explorer.Result result = new Explorer(true).run(Scenarios.read("open/7001679", "warmup_s=" + warmup));
        assertThat(result.restarts()).isNotEmpty().noneMatch(RestartTiming.Timed::isMiss);
    }
}
