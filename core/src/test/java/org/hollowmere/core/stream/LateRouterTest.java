package org.hollowmere.core.stream;

import static org.assertj.core.api.Assertions.assertThat;

import org.hollowmere.core.time.LastingLag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LateRouterTest {
    @ParameterizedTest
    @CsvSource({"150, 1000, 52000", "450, 1000, 43000", "450, 40500, 43000", "60000, 1000, 35000"})
    void itGivesUpSoonerEvenWhatItAcceptedBeforeItWasLate(long lagMillis, long lateAfter, long failsAfter) {
        var world = new FakeNetwork(1);
        FakeDestination alice = world.destination();
        FakeDestination bob = world.destination();
        bob.ackMillis = -1;
        Stream stream = alice.app().connect(bob.address);
        alice.app().send(stream, 100);
        world.run(lateAfter);
        alice.lagMillis = lagMillis;

        world.run(failsAfter - lateAfter - 100);
        assertThat(alice.app().closedFor(stream)).isNull();
        world.run(200);
        assertThat(alice.app().closedFor(stream)).isEqualTo(Reason.TIMEOUT);
    }

    @Test
    void onePauseIsNoLastingLagAndOneThatLastedIsForgotten() {
        var lag = new LastingLag();
        lag.onReport(30_000, 0);
        assertThat(lag.millis()).isZero();
        lag.onReport(3_000, 3_000);
        assertThat(lag.millis()).isEqualTo(3_000);
        for (long now = 4_000; now < 25_000; now += 1_000) lag.onReport(0, now);
        assertThat(lag.millis()).isZero();
    }
}
