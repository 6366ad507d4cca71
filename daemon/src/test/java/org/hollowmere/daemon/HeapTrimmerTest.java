package org.hollowmere.daemon;

import static org.assertj.core.api.Assertions.assertThat;

import org.hollowmere.daemon.bytes.TestReactor;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HeapTrimmerTest {
    private static final long MB = 1 << 20;

    @AutoClose
    private final TestReactor reactor = new TestReactor();

    private long live = 20 * MB;
    private long garbage;
    private int collections;

    HeapTrimmerTest() {
        new HeapTrimmer(reactor, () -> live + garbage, () -> false, this::collect).start();
    }

    /** At 100 MB a second, a look once a second would happen to come in time. */
    @ParameterizedTest
    @ValueSource(ints = {8, 10})
    void aBurstOfGarbageDoesNotFillTheHeap(int megabytesPerStep) {
        for (int step = 0; step < 200; step++) {
            garbage += megabytesPerStep * MB;
            reactor.runFor(100);
            assertThat(live + garbage).isLessThan(HeapTrimmer.USUAL_HEAP_BYTES + 30 * MB);
        }
    }

    @Test
    void aHeapThatIsLargeAndInUseIsNotCollectedAgainAndAgain() {
        live = 350 * MB;
        reactor.runFor(1_000_000);
        assertThat(collections).isEqualTo(1);
    }

    @Test
    void aRouterThatBecomesBusyIsCollectedOnceSoThatItsYoungGenerationGrows() {
        live = 45 * MB;
        reactor.runFor(60_000);

        assertThat(collections).isEqualTo(1);
    }

    private void collect() {
        garbage = 0;
        collections++;
    }
}
