package org.hollowmere.core.tunnel;

import static org.assertj.core.api.Assertions.assertThat;

import org.hollowmere.core.time.Timers;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ThriftTest {
    private final Timers timers = new Timers(0);
    private final Thrift thrift = new Thrift(timers);

    @Test
    void twoCrowdedTunnelsCannotThrottleADestination() {
        for (int notice = 0; notice < 10; notice++) thrift.onCrowded(notice % 2, true, 1);
        assertThat(thrift.isOn()).isFalse();
        assertThat(allows(true)).isTrue();
    }

    @Test
    void aBurstHalvesTransfersAndRefusesNothing() {
        for (int millis = 1; millis <= 10_000; millis++) {
            timers.advance(millis);
            thrift.onCellSent();
        }
        for (int tunnel = 0; tunnel < 4; tunnel++) thrift.onCrowded(tunnel, tunnel == 0, 1);
        assertThat(thrift.transferRate()).isBetween(450.0, 550.0);
        send(500, 5);
        assertThat(thrift.isOn()).isTrue();
        assertThat(allows(true)).isTrue();
    }

    @Test
    void refusesNewStreamsBeforeItHoldsUpMessages() {
        crowd();
        assertThat(allows(true)).isFalse();
        assertThat(allows(false)).isTrue();
        for (int cell = 0; cell < 60; cell++) thrift.onCellSent();
        assertThat(allows(false)).as("a minute in debt").isTrue();
        thrift.onCellSent();
        assertThat(allows(false)).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"1, 6, 6", "2, 6, 6", "3, 21, 600"})
    void refusalsProlongARationOnlyOnceRelaysHaveComplainedThreeTimes(int complaints, int least, int most) {
        crowd();
        for (int made = 1; made < complaints; made++) {
            send(50, 4);
            crowd();
        }
        assertThat(secondsUntilGreedIsAllowed()).isBetween(least, most);
    }

    @Test
    void letsGoWhenTheNoticesStop() {
        crowd();
        timers.advance(21_000);
        assertThat(thrift.isOn()).isFalse();
    }

    @Test
    void whatWasUsualMayGoOnButNotWhatHasJustBegun() {
        send(10, 40);
        send(500, 5);
        crowd();
        assertThat(allows(true)).isTrue();
        assertThat(cellsUntilRefused()).as("a ration of 10 to 15 a second").isBetween(213, 343);
    }

    @Test
    void aHabitFadesInANetworkThatStaysCrowded() {
        send(10, 40);
        for (int round = 0; round < 400; round++) {
            crowd();
            send(10, 4);
        }
        crowd();
        assertThat(thrift.transferRate()).isLessThan(4);
        assertThat(allows(false)).isFalse();
    }

    @Test
    void itFadesToTheReservationAndNoFurther() {
        var ration = new Ration(timers, 10, 1);
        timers.advance(1_600_000);
        ration.tighten(1, true);
        assertThat(ration.least()).isEqualTo(1);
    }

    private void send(int cellsPerSecond, int seconds) {
        for (int second = 0; second < seconds; second++) {
            for (int cell = 0; cell < cellsPerSecond; cell++) thrift.onCellSent();
            timers.advance(timers.now() + 1_000);
        }
    }

    private int secondsUntilGreedIsAllowed() {
        int seconds = 0;
        for (; !allows(true); seconds++) send(50, 1);
        return seconds;
    }

    private int cellsUntilRefused() {
        int cells = 0;
        for (; allows(true); cells++) thrift.onCellSent();
        return cells;
    }

    private boolean allows(boolean newStream) {
        return thrift.means(newStream) == Tunnels.Means.ENOUGH;
    }

    private void crowd() {
        for (int tunnel = 0; tunnel < 3; tunnel++) thrift.onCrowded(tunnel, true, 1);
    }
}
