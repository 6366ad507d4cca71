package org.hollowmere.node.bridge;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.hollowmere.core.time.Timers;
import org.hollowmere.testing.Seeds;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A sender that always has more, on a line with a fixed rate and a buffer without end. */
class SendWindowTest {
    private static final int RECORD = 1_250;

    private final Timers timers = new Timers(0);
    private final SendWindow window = new SendWindow(timers);
    private int inFlight;
    private double lineFreeAt;
    private long stalledUntil;

    @ParameterizedTest
    @CsvSource({"500, 80", "1000, 80", "20000, 20", "20000, 80", "5000, 600"})
    void itFillsTheLineAndKeepsTheQueueShort(int kbit, int roundTripMillis) {
        for (; timers.now() < 20_000; timers.advance(timers.now() + 1), timers.run()) {
            while (inFlight < window.bytes()) send(kbit, roundTripMillis);
        }

        assertThat(window.kbit()).isBetween(kbit * 9 / 10, kbit * 12 / 10);
        assertThat(lineFreeAt - timers.now()).isBetween(20.0, Math.max(200.0, roundTripMillis));
    }

    /** The delays of a busy machine once brought the rate down to 240 kbit/s, and messages timed out. */
    @Test
    void delaysThatAreNoQueueDoNotLowerTheRate() {
        send(100_000, 20);
        for (int i = 0; i < 20; i++) {
            runFor(500, () -> {});
            send(100_000, 300);
        }
        var random = new SplittableRandom(Seeds.of(1));
        runFor(20_000, () -> {
            while (inFlight < window.bytes()) send(100_000, random.nextInt(200, 400));
        });

        assertThat(window.kbit()).isGreaterThan(10_000);
    }

    @Test
    void theBurstAfterAStallDoesNotRaiseIt() {
        for (int i = 0; i < 10; i++) {
            stalledUntil = timers.now() + 400;
            runFor(2_000, () -> {
                while (inFlight < window.bytes()) send(1_000, 80);
                if (timers.now() > 10_000) assertThat(window.kbit()).isBetween(900, 1_700);
            });
        }
    }

    private void runFor(long millis, Runnable eachMillisecond) {
        for (long end = timers.now() + millis; timers.now() < end; timers.advance(timers.now() + 1), timers.run())
            eachMillisecond.run();
    }

    private void send(int kbit, int roundTripMillis) {
        long sentAt = timers.now();
        window.onSending(inFlight, RECORD);
        inFlight += RECORD;
        lineFreeAt = Math.max(lineFreeAt, (double) sentAt) + 8.0 * RECORD / kbit;
        timers.after(Math.max((long) lineFreeAt + roundTripMillis, stalledUntil) - sentAt, () -> {
            inFlight -= RECORD;
            window.onAcked(RECORD, timers.now() - sentAt, inFlight);
        });
    }
}
