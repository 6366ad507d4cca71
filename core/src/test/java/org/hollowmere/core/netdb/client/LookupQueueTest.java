package org.hollowmere.core.netdb.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.hollowmere.core.time.Timers;
import org.junit.jupiter.api.Test;

class LookupQueueTest {
    private final Timers timers = new Timers(0);
    private final LookupQueue queue = new LookupQueue(timers);

    @Test
    void aLookupThatAlwaysAsksLastGetsAsManyTurnsAsTheOthers() {
        var served = new ArrayList<String>();
        for (long now = 0; now < 40_000; now += 450) {
            timers.advance(now);
            for (String lookup : List.of("a", "b", "c", "d", "last")) if (queue.takeTurn(lookup, 1)) served.add(lookup);
        }

        assertThat(served).hasSize(42).filteredOn("last"::equals).hasSize(8);
    }

    @Test
    void headroomMultipliesTheRate() {
        for (int i = 0; i < 24; i++) assertThat(queue.takeTurn(i, 8)).isTrue();

        assertThat(queue.takeTurn("next", 8)).isFalse();
    }

    @Test
    void oneThatHasEndedHoldsUpNobody() {
        for (int i = 0; i < 4; i++) queue.takeTurn("ended", 1);
        queue.leave("ended");
        timers.advance(1_000);

        assertThat(queue.takeTurn("next", 1)).isTrue();
    }
}
