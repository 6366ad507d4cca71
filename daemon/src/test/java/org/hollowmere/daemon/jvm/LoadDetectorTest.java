package org.hollowmere.daemon.jvm;

import static org.assertj.core.api.Assertions.assertThat;

import org.hollowmere.daemon.bytes.TestReactor;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class LoadDetectorTest {
    @AutoClose
    private final TestReactor reactor = new TestReactor();

    private long cpuMillis;
    private int reports;

    @Test
    void aFullCoreIsReportedOnceWithinSecondsHoweverLongItWasQuiet() {
        startAfter(700);
        use(1, 3_600);
        use(100, 4);
        assertThat(reports).isOne();

        use(100, 60);
        assertThat(reports).isOne();
    }

    @Test
    void halfACoreAndShortBurstsAreNoLoad() {
        startAfter(700);
        use(50, 600);
        for (int minute = 0; minute < 10; minute++) {
            use(100, 2);
            use(1, 58);
        }
        assertThat(reports).isZero();
    }

    @Test
    void norIsTheLongStartOfASlowMachine() {
        startAfter(7_000);
        use(200, 8);
        use(5, 600);
        assertThat(reports).isZero();
    }

    private void startAfter(long usedMillis) {
        cpuMillis = usedMillis;
        LoadDetector.start(reactor, () -> cpuMillis, () -> reports++);
    }

    private void use(int percentOfACore, int seconds) {
        for (int tenth = 0; tenth < 10 * seconds; tenth++) {
            cpuMillis += percentOfACore;
            reactor.runFor(100);
        }
    }
}
