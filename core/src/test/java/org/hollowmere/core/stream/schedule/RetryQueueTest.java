package org.hollowmere.core.stream.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import org.hollowmere.core.time.Timers;
import org.junit.jupiter.api.Test;

class RetryQueueTest {
    private final Timers timers = new Timers(0);
    private final RetryQueue budget = new RetryQueue(timers);

    @Test
    void retriesAreAShareOfSuccesses() {
        int retries = 0;
        for (int i = 0; i < 1_000; i++) {
            budget.onAnswered();
            while (budget.take()) retries++;
        }
        assertThat(retries).isBetween(200, 220);
    }

    @Test
    void hedgingStopsFirstAndAQuietDestinationRecoversWithTime() {
        budget.spend(11);
        assertThat(budget.isHalfSpent()).isTrue();
        assertThat(budget.take()).isTrue();
        timers.advance(15_000);
        assertThat(budget.isHalfSpent()).isFalse();
    }
}
