package org.hollowmere.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import org.hollowmere.lab.scenario.Scenarios;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class LastingOverloadTest {
    /** Each warm-up is another draw, so that no change to the router hides the bug by chance. */
    @Test
    void aNetworkThatHasLostItsServersRefusesWhatItCannotCarry() throws Exception {
        for (int warmup = 50; warmup <= 53; warmup++) {
            Explorer.Result result =
                    new Explorer(true).run(Scenarios.read("regressions/93201064", "warmup_s=" + warmup));
            assertThat(result.otherProblems()).noneMatch(problem -> problem.startsWith("admission"));
        }
    }
}
