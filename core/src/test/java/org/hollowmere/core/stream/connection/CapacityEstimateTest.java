package org.hollowmere.core.stream.connection;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A thread that has served 2,000 datagrams a second, of 200 new streams, and has then stalled. */
class CapacityEstimateTest {
    private static final int OPENED = 200;

    private final CapacityEstimate capacity = new CapacityEstimate();
    private long now;

    @BeforeEach
    void stall() {
        for (int second = 0; second < 20; second++) serve(2_000);
        capacity.onShortage(OPENED, now);
        work(10, 20, 1, OPENED);
    }

    @Test
    void theShortageHasPassedOnceItIsAsFastAsBefore() {
        assertThat(capacity.coversFormerLoad(now)).isFalse();

        work(2, 1_000, 0.4, OPENED);

        assertThat(capacity.coversFormerLoad(now)).isTrue();
    }

    @Test
    void notIfItIsIdleAndStillSlow() {
        work(10, 100, 0.2, OPENED);

        assertThat(capacity.coversFormerLoad(now)).isFalse();
        assertThat(capacity.perSecond(now)).isEqualTo(500);
    }

    @Test
    void norForABurstThatItsUseDoesNotShowYet() {
        work(3, 20, 0.1, OPENED);
        work(1, 400, 0.1, OPENED);

        assertThat(capacity.coversFormerLoad(now)).isFalse();
    }

    @Test
    void norIfTheCrowdHasGrown() {
        work(1, 1_000, 1, 3 * OPENED);
        work(5, 1_000, 0.4, OPENED);

        assertThat(capacity.coversFormerLoad(now)).isFalse();
    }

    @Test
    void anEstimateThatHasFailedIsNotTriedAgain() {
        work(2, 1_000, 0.4, OPENED);
        serve(2_000);

        capacity.onShortage(OPENED, now);
        work(5, 1_000, 0.4, OPENED);

        assertThat(capacity.coversFormerLoad(now)).isFalse();
    }

    @Test
    void oneThatHasHeldServesForTheNextStallToo() {
        work(2, 1_000, 0.4, OPENED);
        for (int second = 0; second < 5; second++) serve(2_000);

        capacity.onShortage(OPENED, now);
        work(2, 1_000, 0.4, OPENED);

        assertThat(capacity.coversFormerLoad(now)).isTrue();
    }

    private void work(int seconds, int perSecond, double use, int opened) {
        for (int second = 0; second < seconds; second++) {
            serve(perSecond);
            capacity.sample(use, opened, now);
        }
    }

    private void serve(int datagrams) {
        for (int i = 0; i < datagrams; i++) capacity.onServed(now + 1_000L * i / datagrams);
        now += 1_000;
    }
}
