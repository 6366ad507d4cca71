package org.hollowmere.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Seeds with which the fault search once broke a promise. Any change to the router can move a seed off its bug. */
class ExplorerTest {
    @ParameterizedTest(name = "seed {0}: {1}")
    @CsvSource(delimiter = '|', textBlock = """
            144 | a guard was sent a lease, since it had a new identity at its old address
            """)
    void aMendedBugStaysMended(long seed, String bug) throws Exception {
        assertThat(new Explorer(true).problems(seed)).as(bug).isEmpty();
    }
}
