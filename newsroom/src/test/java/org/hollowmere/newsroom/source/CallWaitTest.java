package org.hollowmere.newsroom.source;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class CallWaitTest {
    private static final Duration MINUTE = Duration.ofMinutes(1);

    private long nanos;
    private long sleptMillis;
    private final CallWait wait =
            new CallWait(new RandomDelay(MINUTE, MINUTE), () -> nanos, () -> nanos / 1_000_000 + sleptMillis);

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

    @Test
    void norDoesAPhoneWhoseSteadyClockStoodStillWhileItSlept() {
        nanos += Duration.ofSeconds(5).toNanos();
        sleptMillis = Duration.ofMinutes(5).toMillis();

        assertThat(wait.left()).isEqualTo(MINUTE);
    }
}
