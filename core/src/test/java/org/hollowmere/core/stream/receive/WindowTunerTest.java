package org.hollowmere.core.stream.receive;

import static org.assertj.core.api.Assertions.assertThat;

import org.hollowmere.core.stream.memory.Loans;
import org.junit.jupiter.api.Test;

class WindowTunerTest {
    private final WindowTuner tuner = new WindowTuner();

    /** With a loan, more messages would wait for it than it reads before their deadlines. */
    @Test
    void aSlowReaderOfLongMessagesIsOfferedNothing() {
        for (long now = 0; now < 100_000; now += 8_000) {
            tuner.onRead(1 << 20, now);
            assertThat(tuner.offer(Loans.MOST_BYTES, now)).isZero();
        }
    }

    @Test
    void aFastOneIsOfferedWhatIsFreeUntilItStops() {
        for (long now = 0; now < 1_000; now += 100) tuner.onRead(1 << 20, now);

        assertThat(tuner.offer(Loans.MOST_BYTES, 1_000)).isEqualTo(12);
        assertThat(tuner.offer(3 * Loans.UNIT, 1_000)).isEqualTo(2);
        assertThat(tuner.offer(Loans.MOST_BYTES, 8_000)).isZero();
    }
}
