package org.hollowmere.core.link;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import org.hollowmere.core.link.FairQueue.Flow;
import org.junit.jupiter.api.Test;

/** Each flow's owner is the size of its packets. */
class FairQueueTest {
    private final FairQueue<Integer> queue = new FairQueue<>(1_000);

    @Test
    void flowsShareByBytesAndASparseOneGoesFirst() {
        queue.setActive(new Flow<>(1_000), true);
        queue.setActive(new Flow<>(100), true);
        int small = 0;
        for (int turn = 0; turn < 1_100; turn++) small += serve() == 100 ? 1 : 0;
        assertThat(small).isEqualTo(1_000);
        queue.setActive(new Flow<>(50), true);
        assertThat(serve()).isEqualTo(50);
    }

    @Test
    void aFlowThatKeepsComingBackAsNewCannotStarveTheOthers() {
        queue.setActive(new Flow<>(1_000), true);
        var cheat = new Flow<>(999);
        int honest = 0;
        for (int turn = 0; turn < 100; turn++) {
            queue.setActive(cheat, true);
            honest += serve() == 1_000 ? 1 : 0;
            queue.setActive(cheat, false);
            queue.next();
        }
        assertThat(honest).isGreaterThanOrEqualTo(45);
    }

    private int serve() {
        Flow<Integer> flow = requireNonNull(queue.next());
        queue.onSent(flow, flow.owner());
        return flow.owner();
    }
}
