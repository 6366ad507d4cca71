package org.hollowmere.core.tunnel.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.hollowmere.core.time.Timers;
import org.junit.jupiter.api.Test;

class CongestionStateTest {
    private final Timers timers = new Timers(0);
    private final CongestionState load = new CongestionState(timers);

    @Test
    void twoTunnelsThatReportQueuesCannotThrottleADestination() {
        for (int second = 0; second < 60; second++) {
            timers.advance(1_000L * second);
            load.setQueueDelays(60_000, 60_000, 0, 0);
            load.onCongestion();
        }
        assertThat(load.isCongested()).isFalse();
        assertThat(load.wasCongested()).isFalse();
    }

    @Test
    void twoReportsCountWhenNoAnswerComesAtAll() {
        load.onFailure();
        load.setQueueDelays(5_000, 5_000, 0, 0);
        assertThat(load.queueDelayMillis()).isEqualTo(5_000);
    }
}
