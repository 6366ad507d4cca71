package org.hollowmere.core.netdb.membership;

import static org.assertj.core.api.Assertions.assertThat;

import org.hollowmere.core.netdb.record.Replication;
import org.hollowmere.core.time.Timers;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CensusTest {
    private static final long ROUND_MILLIS = 4_000;

    private final Timers timers = new Timers(0);
    private final Census census = new Census(timers);

    @ParameterizedTest
    @CsvSource({"6, 1", "12, 2", "96, 2", "2400, 72"})
    void aSmallChangeIsToleratedAndALargerLossForTenMinutesIsNot(int subnets, int tolerated) {
        count(subnets, 60_000);
        assertThat(census.isSteady(subnets - tolerated)).isTrue();
        int fewer = subnets - tolerated - 1;
        assertThat(census.isSteady(fewer)).isFalse();

        count(fewer, 600_000);
        assertThat(census.isSteady(fewer)).isFalse();
        count(fewer, Replication.SETTLING_MILLIS + 2 * ROUND_MILLIS);
        assertThat(census.isSteady(fewer)).isTrue();
    }

    @Test
    void aTableIsSteadyOnceOwnersKnowThatTheLostAreBack() {
        count(2_400, 60_000);
        count(2_000, 100_000);
        count(2_380, Replication.SETTLING_MILLIS - 2 * ROUND_MILLIS);
        assertThat(census.isSteady(2_380)).isFalse();
        count(2_380, 3 * ROUND_MILLIS);
        assertThat(census.isSteady(2_380)).isTrue();
    }

    @Test
    void aTableThatHasGrownIsCompleteAtOnceAndOneThatHasShrunkIsNot() {
        count(4, 20_000);
        count(9, ROUND_MILLIS);
        assertThat(census.isSteady(9)).isFalse();
        assertThat(census.isComplete(9)).isTrue();
        assertThat(census.isComplete(6)).isFalse();
    }

    @Test
    void aMinorityIsNotCompleteAsSoonAsItRejoins() {
        count(20, 60_000);
        count(8, 60_000);
        count(20, ROUND_MILLIS);
        assertThat(census.isComplete(20)).isFalse();
        count(20, Replication.SETTLING_MILLIS + ROUND_MILLIS);
        assertThat(census.isComplete(20)).isTrue();
    }

    @Test
    void halfOfATableIsNotSteadyForADay() {
        count(20, 60_000);
        count(10, 86_000_000);
        assertThat(census.isSteady(10)).isFalse();
        count(10, 500_000);
        assertThat(census.isSteady(10)).isTrue();
    }

    @Test
    void aTableThatShrinksSlowlyStaysSteady() {
        for (int subnets = 40; subnets > 8; subnets--) {
            count(subnets, 120_000);
            assertThat(census.isSteady(subnets)).isTrue();
        }
    }

    private void count(int subnets, long millis) {
        for (long end = timers.now() + millis; timers.now() < end; timers.advance(timers.now() + ROUND_MILLIS))
            census.count(subnets);
    }
}
