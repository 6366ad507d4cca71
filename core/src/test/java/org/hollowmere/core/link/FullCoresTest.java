package org.hollowmere.core.link;

import static org.assertj.core.api.Assertions.assertThat;

import org.hollowmere.core.time.Timers;
import org.junit.jupiter.api.Test;

class FullCoresTest {
    private final Timers timers = new Timers(0);
    private final FullCores cores = new FullCores(timers);

    @Test
    void busyCoresCauseNoRest() {
        report(60, 250, 100);
        assertThat(cores.restMillis()).isZero();
    }

    @Test
    void theRestFollowsTheWaitAndEndsAfterIt() {
        report(60, 350, 100);
        assertThat(cores.restMillis()).isBetween(25L, 30L);
        assertThat(cores.areOverfull()).isFalse();

        report(40, 0, 100);
        assertThat(cores.restMillis()).isZero();
    }

    @Test
    void whenALongRestIsNotEnoughTheRouterDoesLessAndRestsNoLonger() {
        report(60, 100_000, 100);
        assertThat(cores.restMillis()).isEqualTo(100);
        assertThat(cores.areOverfull()).isTrue();

        report(16, 0, 100);
        assertThat(cores.areOverfull()).isFalse();
    }

    @Test
    void itDoesLessOnlyAfterFiveBadSecondsOrALastingWaitOfOverFourTimes() {
        report(4, 800, 100);
        assertThat(cores.areOverfull()).isFalse();
        report(1, 800, 100);
        assertThat(cores.areOverfull()).isTrue();

        report(60, 440, 100);
        assertThat(cores.areOverfull()).isFalse();
        report(60, 460, 100);
        assertThat(cores.areOverfull()).isTrue();
    }

    @Test
    void longWaitsCauseNoRestWhileTheCoresHaveRoom() {
        report(60, new CoreUse(800, 30), 100);
        assertThat(cores.neededMillis()).isZero();
        assertThat(cores.areOverfull()).isFalse();
    }

    @Test
    void theRestFadesSlowlyOnBusyCoresAndQuicklyOnceTheyHaveRoom() {
        report(60, 800, 100);
        report(1, new CoreUse(100, 20), 100);
        assertThat(cores.restMillis()).isEqualTo(90);
        report(4, new CoreUse(100, 30), 100);
        assertThat(cores.restMillis()).isEqualTo(5);
    }

    @Test
    void aQuietRouterDoesNotRestButAllowsForThoseThatDo() {
        report(60, 800, 20);
        assertThat(cores.restMillis()).isZero();
        assertThat(cores.neededMillis()).isEqualTo(100);
    }

    @Test
    void aTransferIsHardlyHeldUp() {
        report(60, 800, 8_000);
        assertThat(cores.restMillis()).isEqualTo(4);
    }

    /** A rest is no sign of death, and probes would take back what it saves. */
    @Test
    void neighboursThatRestAsLongAreNotProbed() {
        var network = new Network();
        Node router = network.add();
        Node neighbour = network.add();
        Link link = router.connect(neighbour);
        for (int second = 0; second < 30; second++, network.run(1_000)) {
            router.links.reportCoreUse(new CoreUse(400, 0));
            link.send(new byte[10]);
        }
        long probes = router.counter("link_probes");

        neighbour.downlink.delayMillis = 120;
        link.send(new byte[10]);
        network.run(1_000);

        assertThat(router.counter("link_probes")).isEqualTo(probes);
    }

    private void report(int seconds, int waitPercent, int packets) {
        report(seconds, new CoreUse(waitPercent, 0), packets);
    }

    private void report(int seconds, CoreUse use, int packets) {
        for (int i = 0; i < seconds; i++) {
            timers.advance(timers.now() + 1_000);
            cores.onReport(use, packets);
        }
    }
}
