package org.hollowmere.core.tunnel.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.hollowmere.core.time.Timers;
import org.junit.jupiter.api.Test;

class OverloadDetectorTest {
    private final Timers timers = new Timers(0);
    private final CongestionState load = new CongestionState(timers);

    @Test
    void longQueuesBothWaysAndFailingRequestsAreAnOverloadForHalfAMinute() {
        load.onRequestsFailed();
        reportBothWays(2_000, 2_000, 2_000, 2_000);

        timers.advance(29_000);
        assertThat(load.isOverloaded()).isTrue();
        timers.advance(30_000);
        assertThat(load.isOverloaded()).isFalse();
    }

    @Test
    void aSurgeThatRequestsStillPassIsNone() {
        reportBothWays(2_000, 2_000, 2_000, 2_000);

        assertThat(load.isOverloaded()).isFalse();
    }

    @Test
    void norIsATransferInOneDirection() {
        load.onRequestsFailed();
        load.onOverdue();
        load.setQueueDelays(2_000, 2_000, 0, 0);
        load.onQueueOfOthers(true, 2_000);

        assertThat(load.isOverloaded()).isFalse();
    }

    @Test
    void norIsWhatOneTunnelClaims() {
        load.onRequestsFailed();
        reportBothWays(2_000, 100, 100, 100);

        assertThat(load.isOverloaded()).isFalse();
    }

    private void reportBothWays(long... delays) {
        load.setQueueDelays(delays);
        load.onQueueOfOthers(true, 2_000);
        load.onQueueOfOthers(false, 2_000);
    }
}
