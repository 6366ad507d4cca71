package org.hollowmere.node.bridge;

import static org.assertj.core.api.Assertions.assertThat;

import org.hollowmere.core.time.Timers;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A sender that always has more, on a line with a fixed rate and a buffer without end. */
class SendWindowTest {
    private static final int RECORD = 1_250;

    private final Timers timers = new Timers(0);
    private final SendWindow window = new SendWindow(timers);
    private int inFlight;
    private double lineFreeAt;

    @ParameterizedTest
    @CsvSource({"500, 80", "1000, 80", "20000, 20", "20000, 80", "5000, 600"})
    void itFillsTheLineAndKeepsTheQueueShort(int kbit, int roundTripMillis) {
        for (; timers.now() < 20_000; timers.advance(timers.now() + 1), timers.run()) {
            while (inFlight < window.bytes()) send(kbit, roundTripMillis);
        }

        assertThat(window.kbit()).isBetween(kbit * 9 / 10, kbit * 12 / 10);
        assertThat(lineFreeAt - timers.now()).isBetween(20.0, Math.max(200.0, roundTripMillis));
    }

    private void send(int kbit, int roundTripMillis) {
        long sentAt = timers.now();
        window.onSending(inFlight, RECORD);
        inFlight += RECORD;
        lineFreeAt = Math.max(lineFreeAt, (double) sentAt) + 8.0 * RECORD / kbit;
        timers.after((long) lineFreeAt + roundTripMillis - sentAt, () -> {
            inFlight -= RECORD;
            window.onAcked(RECORD, timers.now() - sentAt, inFlight);
        });
    }
}
