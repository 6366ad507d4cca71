package org.hollowmere.daemon;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.hollowmere.daemon.bytes.TestReactor;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The heap has reached its largest size, so its growth no longer calls for collections. */
class HeapGaugeTest {
    private static final long MB = 1 << 20;
    private static final long MAX = 768 * MB;

    @AutoClose
    private final TestReactor reactor = new TestReactor();

    private final List<Long> reports = new ArrayList<>();
    private long live = 500 * MB;

    HeapGaugeTest() {
        var gauge = new HeapGauge(MAX, () -> live, () -> {}, reports::add);
        new HeapTrimmer(reactor, () -> MAX, gauge::isNearlyFull, gauge::collect).start();
    }

    @Test
    void theRouterHearsOfAFloodBeforeTheHeapIsFull() {
        for (; reports.size() == 1 && live < MAX; reactor.runFor(100)) live += 10 * MB;

        assertThat(reports.getLast()).isBetween(MAX / 5 * 4, MAX - 40 * MB);
    }

    @Test
    void aHeapThatStaysFullIsNotCollectedAgainAndAgain() {
        live = 720 * MB;
        reactor.runFor(60_000);

        assertThat(reports).containsExactly(500 * MB, live);
    }
}
