package org.hollowmere.daemon.jvm;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class LoadDetectorTest {
    private long cpuMillis;
    private int readings;
    private final LoadDetector load = new LoadDetector(() -> {
        readings++;
        return cpuMillis;
    });

    @Test
    void aFullThreadIsBusyInItsThirdSecond() {
        assertThat(reportsIn(2, 100, 100)).isZero();
        assertThat(reportsIn(1, 100, 100)).isOne();
    }

    @Test
    void aThirdOfACoreNeverIsAndReadsNoClock() {
        assertThat(reportsIn(3_600, 33, 33)).isZero();
        assertThat(readings).isZero();
    }

    @Test
    void norIsAThreadThatMostlyWaitsForACore() {
        assertThat(reportsIn(3_600, 100, 25)).isZero();
    }

    @Test
    void norOneThatHasShortBursts() {
        for (int burst = 0; burst < 100; burst++)
            assertThat(reportsIn(2, 100, 100) + reportsIn(5, 2, 2)).isZero();
    }

    @Test
    void theBusierRouterAsksMoreOften() {
        assertThat(reportsIn(60, 70, 70)).isGreaterThan(3 * reportsIn(60, 40, 40));
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void theClockCountsOnlyTheTimeThatItsThreadRuns() throws InterruptedException {
        long began = LoadDetector.threadCpuMillis();
        while (LoadDetector.threadCpuMillis() < began + 20) Thread.onSpinWait();
        long before = LoadDetector.threadCpuMillis();
        Thread.sleep(1_000);
        assertThat(LoadDetector.threadCpuMillis() - before).isLessThan(1_000);
    }

    private int reportsIn(int seconds, long busyPercent, long ranPercent) {
        int reports = 0;
        for (int second = 0; second < seconds; second++) {
            cpuMillis += 10 * ranPercent;
            if (load.isBusyAfter(busyPercent)) reports++;
        }
        return reports;
    }
}
