package org.hollowmere.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LagMeterTest {
    private final LagMeter meter = new LagMeter(0);

    @Test
    void itTellsHowMuchOfEachPeriodWasSpentInTurns() {
        var busy = new LagMeter(0);
        busy.onTurnEnded(300);
        busy.onTurnEnded(600);
        assertThat(busy.busyPercent(1_000)).isEqualTo(90);

        busy.take(1_000);
        busy.onTurnEnded(100);
        assertThat(busy.busyPercent(2_000)).isEqualTo(10);
    }

    @Test
    void onePauseIsNotACpuShortage() {
        for (long now = 0; now < 800; now += 10) {
            assertThat(meter.sample(now, now)).isFalse();
        }
        assertThat(meter.sample(800, 1000)).isTrue();

        assertThat(meter.take(1000)).isLessThan(5);
    }

    @Test
    void aSocketThatIsNeverEmptyIsLagEvenWhileTimersAreOnTime() {
        for (long now = 0; now <= 1000; now++) {
            meter.onPacketsLeft();
            meter.sample(now + 50, now);
        }
        assertThat(meter.take(1000)).isEqualTo(500);

        for (long now = 1001; now <= 2000; now++) meter.sample(now, now);
        assertThat(meter.take(2000)).isZero();
    }
}
