package org.hollowmere.core.tunnel.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.hollowmere.core.time.Timers;
import org.hollowmere.core.tunnel.client.BuildBudget.Need;
import org.junit.jupiter.api.Test;

class BuildBudgetTest {
    private long lateness;
    private long underWay = 3;
    private final Timers timers = new Timers(0);
    private final BuildBudget budget = new BuildBudget(timers, () -> lateness > 0, () -> underWay);

    @Test
    void whileLinksAreLateBuildsWaitForEachOtherAndRepairsGoFirst() {
        assertThat(budget.admits(Need.REPAIR)).isTrue();
        lateness = 500;
        assertThat(budget.admits(Need.REPAIR)).isFalse();

        underWay = 1;
        assertThat(budget.admits(Need.REPAIR)).isTrue();
        assertThat(budget.admits(Need.UPKEEP)).isFalse();

        underWay = 0;
        assertThat(budget.admits(Need.UPKEEP)).isTrue();
    }

    @Test
    void soDoTheyForAWhileWhenMostAreRefusedForWantOfCpu() {
        for (int i = 0; i < 4; i++) budget.onRefusedForCpu();
        assertThat(budget.admits(Need.REPAIR)).isFalse();

        timers.advance(10_000);
        assertThat(budget.admits(Need.REPAIR)).isTrue();
    }

    @Test
    void aFewSlowRelaysHoldNothingBack() {
        for (int i = 0; i < 100; i++) {
            budget.onRefusedForCpu();
            budget.onBuilt();
        }

        assertThat(budget.isShortOfCpu()).isFalse();
    }
}
