package org.hollowmere.daemon.jvm;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.hollowmere.core.link.CoreUse;
import org.junit.jupiter.api.Test;

class LoadDetectorTest {
    private final LoadDetector load = new LoadDetector();

    @Test
    void aFullThreadIsBusyInItsSecondSecond() {
        assertThat(reportsIn(1, 100, 0)).isZero();
        assertThat(reportsIn(1, 100, 0)).isOne();
    }

    @Test
    void aThirdOfACoreNeverIs() {
        assertThat(reportsIn(3_600, 33, 0)).isZero();
    }

    @Test
    void norIsAThreadThatMostlyWaitsForACore() {
        assertThat(reportsIn(3_600, 100, 300)).isZero();
    }

    @Test
    void norOneThatIsPausedNowAndThen() {
        for (int pause = 0; pause < 100; pause++)
            assertThat(reportsIn(1, 3_000, 0) + reportsIn(5, 2, 0)).isZero();
    }

    @Test
    void theBusierRouterAsksMoreOften() {
        assertThat(reportsIn(60, 70, 0)).isGreaterThan(3 * reportsIn(60, 40, 0));
    }

    private long reportsIn(int seconds, long busyPercent, long waitPercent) {
        return IntStream.range(0, seconds)
                .filter(_ -> load.isBusyAfter(new CoreUse(waitPercent, 0, busyPercent)))
                .count();
    }
}
