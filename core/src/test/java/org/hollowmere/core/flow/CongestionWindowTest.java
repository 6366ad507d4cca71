package org.hollowmere.core.flow;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.hollowmere.core.time.Timers;
import org.junit.jupiter.api.Test;

/** Senders that always have data share one queue, which reports its delay as a relay does. */
class CongestionWindowTest {
    private static final int DATAGRAM = 1_000;
    private static final long IDLE_MILLIS = 400;
    private static final CongestionWindow.Terms TERMS =
            new CongestionWindow.Terms(128 * DATAGRAM, 700, 1_500, 100, 5_000);

    private final Timers timers = new Timers(0);
    private final List<CongestionWindow> windows = new ArrayList<>();
    private double lineFreeAt;
    private long inventedMillis;
    private long longestQueueMillis;

    @Test
    void oneSenderFillsALongWidePathAndKeepsItsQueueShort() {
        run(1, 2_000, 20_000);

        assertThat(run(1, 2_000, 20_000)).isGreaterThan(2_000 * 20 * 8 / 10);
        assertThat(longestQueueMillis).isLessThan(IDLE_MILLIS);
    }

    @Test
    void aCrowdSharesANarrowLineWithoutAQueueOfSeconds() {
        run(100, 100, 200_000);

        assertThat(run(100, 100, 60_000)).isGreaterThan(100 * 60 * 9 / 10);
        assertThat(longestQueueMillis).isLessThan(2_000);
    }

    @Test
    void aQueueThatRoundTripsDoNotShowCostsAConversationNothing() {
        inventedMillis = 5_000;
        run(1, 2_000, 20_000);

        assertThat(run(1, 2_000, 20_000)).isGreaterThan(10 * 20);
    }

    @Test
    void whatIsNeverAcknowledgedStopsCountingAndTheSenderIsTold() {
        var told = new ArrayList<Long>();
        var window = new CongestionWindow(timers, TERMS, () -> 2_000, () -> told.add(timers.now()));
        while (window.hasRoom()) window.onSent(DATAGRAM);

        while (timers.now() < 3_000) pass(1);

        assertThat(told).containsExactly(2_000L);
    }

    @Test
    void aTransferStartsWithTwiceTheWindowUnlessAQueueWasEverReported() {
        var fresh = new CongestionWindow(timers, TERMS, () -> 2_000, () -> {});
        var reported = new CongestionWindow(timers, TERMS, () -> 2_000, () -> {});
        double first = fresh.bytesPerSecond();
        reported.onDropped();
        pass(60_000);
        for (int datagram = 0; datagram < 3; datagram++)
            List.of(fresh, reported).forEach(CongestionWindow::startDoubled);
        assertThat(fresh.bytesPerSecond()).isEqualTo(2 * first);
        assertThat(reported.bytesPerSecond()).isEqualTo(first);
    }

    @Test
    void noReportsStopItAndItRecoversWhenTheyEnd() {
        var window = new CongestionWindow(timers, TERMS, () -> 60_000, () -> {});
        int sent = 0;
        for (; timers.now() < 60_000; pass(100)) {
            window.onQueue(60_000, IDLE_MILLIS);
            window.onDropped();
            for (; window.hasRoom(); sent++) window.onSent(DATAGRAM);
        }
        assertThat(sent).isBetween(12, 30);

        pass(30_000);
        assertThat(window.isReduced()).isFalse();
    }

    /** Returns how many datagrams the line was given. */
    private int run(int senders, int datagramsPerSecond, long millis) {
        while (windows.size() < senders) windows.add(new CongestionWindow(timers, TERMS, () -> 60_000, () -> {}));
        longestQueueMillis = 0;
        int sent = 0;
        for (long end = timers.now() + millis; timers.now() < end; pass(5)) {
            for (CongestionWindow window : windows) {
                for (; window.hasRoom(); sent++) send(window, datagramsPerSecond);
            }
        }
        return sent;
    }

    private void pass(long millis) {
        timers.advance(timers.now() + millis);
        timers.run();
    }

    private void send(CongestionWindow window, int datagramsPerSecond) {
        lineFreeAt = Math.max(lineFreeAt, (double) timers.now()) + 1000.0 / datagramsPerSecond;
        long queue = (long) lineFreeAt - timers.now();
        longestQueueMillis = Math.max(longestQueueMillis, queue);
        long reported = Math.max(queue, inventedMillis);
        if (reported >= CoDel.TARGET_MILLIS)
            timers.after(IDLE_MILLIS / 2, () -> window.onQueue(reported, IDLE_MILLIS / 2));
        timers.after(queue + IDLE_MILLIS, window.onSent(DATAGRAM)::onAcknowledged);
    }
}
