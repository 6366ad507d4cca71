package org.hollowmere.core.flow;

import static org.assertj.core.api.Assertions.assertThat;

import org.hollowmere.core.time.Timers;
import org.junit.jupiter.api.Test;

class RetryBudgetTest {
    private final Timers timers = new Timers(0);
    private final RetryBudget budget = new RetryBudget(timers);

    @Test
    void retriesAreAShareOfSuccesses() {
        int retries = 0;
        for (int i = 0; i < 1_000; i++) {
            budget.onSuccess();
            while (budget.takeRetry()) retries++;
        }
        assertThat(retries).isBetween(200, 220);
    }

    @Test
    void hedgingStopsFirstAndAQuietDestinationRecoversWithTime() {
        budget.spend(11);
        assertThat(budget.isHalfSpent()).isTrue();
        assertThat(budget.takeRetry()).isTrue();
        timers.advance(15_000);
        assertThat(budget.isHalfSpent()).isFalse();
    }
}
