package org.hollowmere.newsroom.source;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class CallWaitTest {
    private static final Duration MINUTE = Duration.ofMinutes(1);

    private long nanos;
    private final CallWait wait = new CallWait(new RandomDelay(MINUTE, MINUTE), () -> nanos);

    @Test
    void itRunsDownWhileTheProgramRuns() {
        for (int second = 1; second <= 70; second++) {
            nanos += Duration.ofSeconds(1).toNanos();
            assertThat(wait.left()).hasSeconds(Math.max(0, 60 - second));
        }
    }

    @Test
    void aTabThatWasStoppedDoesNotCallTheMomentItIsBack() {
        nanos += Duration.ofMinutes(5).toNanos();

        assertThat(wait.left()).isEqualTo(MINUTE);
    }
}
