package org.hollowmere.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Seeds with which the fault search once broke a promise. */
class ExplorerTest {
    @ParameterizedTest(name = "seed {0}: {1}")
    @CsvSource(delimiter = '|', textBlock = """
            75  | a guard was sent a lease, since it had a new identity at its old address
            144 | the same
            387 | the same
            """)
    void aMendedBugStaysMended(long seed, String bug) throws Exception {
        assertThat(new Explorer(true).problems(seed)).as(bug).isEmpty();
    }
}
