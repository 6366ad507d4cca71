package org.hollowmere.core.tunnel.cell;

import static org.assertj.core.api.Assertions.assertThat;

import org.hollowmere.core.link.Link.Priority;
import org.hollowmere.core.time.Timers;
import org.junit.jupiter.api.Test;

class CellPriorityTest {
    private final Timers timers = new Timers(0);
    private boolean shedding;
    private final CellPriority priorities = CellPriority.relayed(timers, RateClass.CHAT, () -> shedding);

    @Test
    void aSparseTunnelGoesFirstAndABackloggedOneOnlyAtItsReservedRate() {
        assertThat(promptOf(100, 3)).isEqualTo(100);
        assertThat(promptOf(100, 4)).isBetween(4, 6);
    }

    @Test
    void aRelayThatShedsLoadKeepsOnlyItsPromises() {
        shedding = true;
        assertThat(promptOf(100, 0)).isBetween(4, 6);
    }

    @Test
    void aFewShortCellsPassTheLongOnesOfTheirTunnel() {
        promptOf(40, 50);

        assertThat(promptOf(100, 50, true))
                .as("the reserved rate, and one for eight long ones")
                .isBetween(9, 11);
    }

    @Test
    void butNoneWhereAllAreShort() {
        assertThat(promptOf(100, 50, true)).isBetween(4, 6);
    }

    private int promptOf(int cells, int waiting) {
        return promptOf(cells, waiting, false);
    }

    /** Ten cells a second. */
    private int promptOf(int cells, int waiting, boolean areShort) {
        int prompt = 0;
        for (int i = 0; i < cells; i++) {
            timers.advance(timers.now() + 100);
            if (priorities.next(waiting, areShort) == Priority.EXPEDITED) prompt++;
        }
        return prompt;
    }
}
