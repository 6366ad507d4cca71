package org.hollowmere.core.tunnel.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.hollowmere.core.link.ThreadLag;
import org.hollowmere.core.time.Timers;
import org.junit.jupiter.api.Test;

class BuildBudgetTest {
    private long lateness;
    private long underWay = 3;
    private final Timers timers = new Timers(0);
    private final BuildBudget budget = new BuildBudget(timers, new ThreadLag(timers), () -> lateness, () -> underWay);

    @Test
    void whileLinksAreLateBuildsWaitForEachOtherAndRepairsGoFirst() {
        assertThat(budget.mayRepair()).isTrue();
        lateness = 500;
        assertThat(budget.mayRepair()).isFalse();

        underWay = 1;
        assertThat(budget.mayRepair()).isTrue();
        assertThat(budget.takeDeferrable()).isFalse();

        underWay = 0;
        assertThat(budget.takeDeferrable()).isTrue();
    }

    @Test
    void soDoTheyForAWhileWhenMostAreRefusedForWantOfCpu() {
        for (int i = 0; i < 4; i++) budget.onRefusedForCpu();
        assertThat(budget.mayRepair()).isFalse();

        timers.advance(10_000);
        assertThat(budget.mayRepair()).isTrue();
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
