package org.hollowmere.core.flow;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.hollowmere.core.flow.FairQueue.Flow;
import org.hollowmere.core.time.Timers;
import org.junit.jupiter.api.Test;

/** Each flow's owner is the size of its packets. */
class FairQueueTest {
    private final Timers timers = new Timers(0);
    private final List<Integer> removed = new ArrayList<>();
    private final FairQueue<Integer> queue = new FairQueue<>(timers, 1_000, removed::add);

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

    @Test
    void flowsGetEqualBytesWhenTheirPacketsDoNotDivideTheQuantum() {
        queue.setActive(new Flow<>(900), true);
        queue.setActive(new Flow<>(100), true);
        int surplus = 0;
        for (int turn = 0; turn < 1_000; turn++) surplus += serve() == 900 ? 900 : -100;
        assertThat(surplus).isBetween(-2_000, 2_000);
    }

    @Test
    void aNewFlowPassesThoseWithABacklog() {
        for (int i = 0; i < 10; i++) queue.setActive(new Flow<>(1_000), true);
        for (int turn = 0; turn < 15; turn++) serve();
        timers.advance(300);
        var chat = new Flow<>(50);
        queue.setActive(chat, true);
        assertThat(queue.next()).isSameAs(chat);
        assertThat(queue.roundMillis()).isEqualTo(300);
    }

    @Test
    void aFlowThatNeverUsesItsQuantumIsNotAlwaysNew() {
        var flood = new Flow<>(500);
        var returning = new Flow<>(500);
        queue.setActive(flood, true);
        queue.onSent(flood, 1_000);
        int turnsOfTheFlood = 0;
        for (int turn = 0; turn < 100; turn++) {
            queue.setActive(returning, true);
            if (queue.next() == flood) turnsOfTheFlood++;
            boolean wasItsTurn = queue.next() == returning;
            serve();
            if (wasItsTurn) queue.setActive(returning, false);
            assertThat(queue.next()).isNotNull();
        }
        assertThat(turnsOfTheFlood).isGreaterThan(45);
    }

    @Test
    void withAgingEverNewFlowsCannotStarveAnOldOne() {
        FairQueue<Integer> aging = FairQueue.withAging(timers, 1_000, 2_000);
        var old = new Flow<>(1_000);
        aging.setActive(old, true);
        aging.onSent(old, 1_000);
        var servedAt = new ArrayList<Long>();
        for (long now = 0; now < 10_000; timers.advance(now += 500)) {
            aging.setActive(new Flow<>(500), true);
            Flow<Integer> next = requireNonNull(aging.next());
            aging.onSent(next, next.owner());
            if (next == old) servedAt.add(now);
            else aging.setActive(next, false);
        }
        assertThat(servedAt).hasSizeGreaterThan(1).startsWith(2_500L);
    }

    @Test
    void onlyAnIdleFlowIsRemoved() {
        var idle = new Flow<>(100);
        queue.setActive(idle, true);
        queue.setActive(new Flow<>(1_000), true);
        queue.setActive(idle, false);
        for (int turn = 0; turn < 3; turn++) serve();
        assertThat(removed).containsExactly(100);
    }

    private int serve() {
        Flow<Integer> flow = requireNonNull(queue.next());
        queue.onSent(flow, flow.owner());
        return flow.owner();
    }
}
