package org.hollowmere.core.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NeighbourClockTest {
    /** Near the point where 16 bits wrap. */
    private static final int LEAD = 32_500;

    private final NeighbourClock clock = new NeighbourClock();

    @Test
    void probesOfSecondsThatAreReadInOneMomentShowAPause() {
        clock.hasGained(LEAD, 0);
        assertThat(IntStream.range(0, 8).filter(probe -> clock.hasGained(LEAD + 160 * probe, 5_000)))
                .containsExactly(7);
    }

    @Test
    void aLongQueueThatDrainsDoesNot() {
        clock.hasGained(LEAD, 0);
        for (int second = 1; second < 600; second++) {
            assertThat(clock.hasGained(LEAD - 5_000, second * 1_000L)).isFalse();
        }
        assertThat(clock.hasGained(LEAD, 600_000)).isFalse();
    }
}
