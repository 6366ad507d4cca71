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
            load.onCongestion(60_000);
        }
        assertThat(load.isCongested()).isFalse();
        assertThat(load.transfers().isLimiting()).isFalse();
        assertThat(admitted(10, 5, false)).isEqualTo(50);
    }

    @Test
    void twoReportsCountWhenNoAnswerComesAtAll() {
        load.onFailure();
        load.setQueueDelays(5_000, 5_000, 0, 0);
        assertThat(load.queueDelayMillis()).isEqualTo(5_000);
    }

    @Test
    void theTransfersOfACrowdCanAllFitOneNarrowLine() {
        for (int second = 0; second < 10; second++) {
            timers.advance(1_000L * second);
            load.setQueueDelays(800, 800, 800, 800);
            load.onCongestion(800);
        }
        assertThat(70 * load.bulk().bytesPerSecond()).isLessThan(400_000 / 8.0);
    }

    @Test
    void aSurgeIsHeldToATrickleAndLetGoWhenTheReportsStop() {
        admitted(5, 2, true);
        assertThat(admitted(60, 2, true)).isBetween(5, 20);
        admitted(20, 2, false);
        assertThat(admitted(10, 2, false)).isEqualTo(20);
    }

    @Test
    void whatTheNetworkCarriedBeforeMayGoOnButNoMore() {
        admitted(60, 1, false);
        assertThat(admitted(30, 10, true)).isBetween(24, 35);
    }

    @Test
    void aSteadyLoadIsNotHeldBack() {
        admitted(60, 1, false);
        assertThat(admitted(30, 1, true)).isGreaterThan(25);
        assertThat(admitted(30, 5, true)).as("but no more, beyond 10 s saved").isLessThan(41);
    }

    @Test
    void aDestinationThatIsNoPartOfASurgeIsNotRefused() {
        admitted(60, 2, false);
        assertThat(admitted(30, 3, true)).isGreaterThan(85);
    }

    @Test
    void notForEverSinceTheNetworkMayHaveShrunk() {
        admitted(60, 1, false);
        admitted(720, 1, true);
        assertThat(admitted(60, 1, true)).isLessThan(20);
    }

    @Test
    void aQueueThatDoesNoHarmHoldsNobodyBack() {
        for (int i = 0; i < 600; i++) {
            timers.advance(100L * i);
            load.setQueueDelays(200, 200, 0, 0);
            load.onCongestion(200);
            load.onRoundTrip(400);
            load.newStreams().onRequested(false);
            assertThat(load.newStreams().tryStart(false, false)).isTrue();
        }
    }

    @Test
    void norDoSlowAnswersWhereNoRelayHasAQueue() {
        load.onRoundTrip(10_000);
        assertThat(admitted(10, 5, false)).isEqualTo(50);
    }

    private int admitted(int seconds, int askedPerSecond, boolean congested) {
        int admitted = 0;
        long delay = congested ? 500 : 0;
        for (int i = 0; i < seconds * askedPerSecond; i++) {
            timers.advance(timers.now() + 1_000 / askedPerSecond);
            load.setQueueDelays(delay, delay, 0, 0);
            if (congested) load.onCongestion(delay);
            load.onRoundTrip(congested ? 3_000 : 0);
            load.newStreams().onRequested(false);
            if (load.newStreams().tryStart(false, false)) admitted++;
        }
        return admitted;
    }
}
