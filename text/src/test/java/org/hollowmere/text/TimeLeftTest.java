package org.hollowmere.text;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class TimeLeftTest {
    private final TimeLeft timeLeft = new TimeLeft();

    @Test
    void whatAnEarlierVisitSentDoesNotCountTowardsTheRate() {
        assertThat(at(0, 5_000, 5_610)).isEqualTo("So far");
        assertThat(at(10, 5_010, 5_610)).isEqualTo("So far. About 10 minutes left.");
    }

    @Test
    void theNextFileHasAnEstimateOfItsOwn() {
        assertThat(at(0, 1, 100)).isEqualTo("So far");
        assertThat(at(3_600, 10, 200)).isEqualTo("So far");
        assertThat(at(3_610, 20, 200)).isEqualTo("So far. About 3 minutes left.");
    }

    private String at(long second, long bytes, long total) {
        return timeLeft.appendTo("So far", bytes, total, TimeUnit.SECONDS.toNanos(second));
    }
}
