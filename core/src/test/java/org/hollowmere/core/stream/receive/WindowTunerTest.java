package org.hollowmere.core.stream.receive;

import static org.assertj.core.api.Assertions.assertThat;

import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.env.MemoryPlan;
import org.hollowmere.core.stream.memory.Loans;
import org.hollowmere.core.stream.memory.ReceiveBudget;
import org.hollowmere.core.stream.memory.StreamMemory;
import org.hollowmere.core.stream.wire.Fragment;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.wire.Malformed;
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
    void anOfferDoesNotShowWhatOtherStreamsHaveOnLoan() throws Malformed {
        var budget = new ReceiveBudget(new StreamMemory(new Timers(0), MemoryPlan.SHIPPED));
        var buffer = new ReceiveBuffer(budget, new Address(new byte[32]), () -> {});
        int size = 1000 * Fragment.MAX_BYTES;
        for (int seq = 0; seq < 10; seq++) {
            for (int index = 0; index < 1000; index++)
                buffer.add(new Fragment(seq, size, index, new byte[Fragment.length(size, index)]), 0);
            buffer.onHandedOver(0);
            buffer.acknowledge(seq, 0);
        }
        int alone = buffer.offerLoan(0);

        budget.loans().add(9 * Loans.UNIT);

        assertThat(buffer.offerLoan(0)).isPositive().isEqualTo(alone);
    }

    @Test
    void aFastOneIsOfferedWhatIsFreeUntilItStops() {
        for (long now = 0; now < 1_000; now += 100) tuner.onRead(1 << 20, now);

        assertThat(tuner.offer(Loans.MOST_BYTES, 1_000)).isEqualTo(12);
        assertThat(tuner.offer(3 * Loans.UNIT, 1_000)).isEqualTo(2);
        assertThat(tuner.offer(Loans.MOST_BYTES, 8_000)).isZero();
    }
}
