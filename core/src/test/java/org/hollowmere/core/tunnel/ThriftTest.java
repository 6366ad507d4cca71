package org.hollowmere.core.tunnel;

import static org.assertj.core.api.Assertions.assertThat;

import org.hollowmere.core.time.Timers;
import org.junit.jupiter.api.Test;

class ThriftTest {
    private final Timers timers = new Timers(0);
    private final Thrift thrift = new Thrift(timers);

    @Test
    void twoCrowdedTunnelsCannotThrottleADestination() {
        for (int notice = 0; notice < 10; notice++) thrift.onCrowded(notice % 2, 1);
        assertThat(thrift.isOn()).isFalse();
        assertThat(thrift.allows(true)).isTrue();
    }

    @Test
    void refusesNewStreamsBeforeItHoldsUpMessages() {
        crowd();
        assertThat(thrift.allows(true)).isFalse();
        assertThat(thrift.allows(false)).isTrue();
        for (int cell = 0; cell < 60; cell++) thrift.onCellSent();
        assertThat(thrift.allows(false)).as("a minute in debt").isTrue();
        thrift.onCellSent();
        assertThat(thrift.allows(false)).isFalse();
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
        assertThat(thrift.allows(true)).isTrue();
        assertThat(thrift.share()).isBetween(10.0, 15.0);
    }

    @Test
    void aHabitFadesInANetworkThatStaysCrowded() {
        send(10, 40);
        for (int round = 0; round < 400; round++) {
            crowd();
            send(10, 4);
        }
        crowd();
        assertThat(thrift.share()).isEqualTo(1);
    }

    private void send(int cellsPerSecond, int seconds) {
        for (int second = 0; second < seconds; second++) {
            for (int cell = 0; cell < cellsPerSecond; cell++) thrift.onCellSent();
            timers.advance(timers.now() + 1_000);
        }
    }

    private void crowd() {
        for (int tunnel = 0; tunnel < 3; tunnel++) thrift.onCrowded(tunnel, 1);
    }
}
