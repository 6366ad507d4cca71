package org.hollowmere.core.time;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Turns that have time for only one ordinary action. */
class LateTurnTest {
    private final Timers timers = new Timers(0);
    private final List<String> done = new ArrayList<>();

    @Test
    void anOutcomePassesOlderWorkAndIsReportedInTheSameTurn() {
        for (int i = 0; i < 5; i++) timers.after(i, () -> done.add("repair"));
        timers.urgent().after(9, () -> timers.urgent().defer(() -> done.add("outcome")));
        timers.advance(10);

        assertThat(timers.run(() -> true)).isLessThanOrEqualTo(10);
        assertThat(done).containsExactly("outcome", "repair");
    }

    @Test
    void neitherTimersNorDeferredWorkStarveTheOther() {
        for (int turn = 0; turn < 100; turn++) {
            timers.after(0, () -> done.add("timer"));
            if (turn % 2 == 0) timers.defer(() -> done.add("flush"));
            timers.run(() -> true);
        }

        assertThat(done).filteredOn("flush"::equals).hasSize(50);
    }

    @Test
    void onePauseIsNoLastingLagAndOneThatLastedIsForgotten() {
        var lag = new LastingLag();
        lag.onReport(30_000, 0);
        assertThat(lag.millis()).isZero();
        lag.onReport(3_000, 3_000);
        assertThat(lag.millis()).isEqualTo(3_000);
        for (long now = 4_000; now < 125_000; now += 1_000) lag.onReport(0, now);
        assertThat(lag.millis()).isZero();
    }
}
