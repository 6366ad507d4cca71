package org.hollowmere.core.stream.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import org.hollowmere.core.time.Timers;
import org.junit.jupiter.api.Test;

class OverloadBreakerTest {
    private final Timers timers = new Timers(0);
    private final OverloadBreaker breaker = new OverloadBreaker(timers, () -> true);

    @Test
    void inALastingOverloadOneMessageAMinuteGoesAsATrial() {
        var acceptedAt = new ArrayList<Long>();
        for (long now = 0; now < 150_000; timers.advance(now += 100)) {
            if (!breaker.admits(0)) continue;
            breaker.onAccepted();
            acceptedAt.add(now);
        }
        assertThat(acceptedAt).containsExactly(25_000L, 85_000L, 145_000L);
    }

    @Test
    void allGoWhileItsOwnArrivePromptly() {
        breaker.onArrived(1_000);
        assertThat(breaker.admits(0)).isTrue();
        assertThat(breaker.admits(10_000)).isFalse();

        breaker.onArrived(10_000);
        assertThat(breaker.admits(0)).isFalse();
    }
}
