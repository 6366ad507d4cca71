package org.hollowmere.core.flow;

import static org.assertj.core.api.Assertions.assertThat;

import org.hollowmere.core.time.Timers;
import org.junit.jupiter.api.Test;

class FairPoolTest {
    private static final long NOW = 100_000;

    private final FairPool<String> pool = new FairPool<>(new Timers(NOW), 1_000);
    private final FairPool<String>.Group site = pool.group();
    private final FairPool<String>.Group mailbox = pool.group();

    @Test
    void takesNothingFromAHolderThatMakesProgress() {
        hold(site, "busy", 900, 0).earn(1, 8_000);
        hold(site, "stalled", 1, 0);

        assertThat(site.overdue()).containsExactly("stalled");
    }

    @Test
    void takesFromAnOwnerWithMuchBeforeOneThatIsSomewhatIdler() {
        hold(site, "modest", 1, 60_000);
        hold(site, "greedy", 500, 1_000);

        assertThat(site.overdue()).containsExactly("greedy", "modest");
    }

    @Test
    void takesFromManyIdleNamesBeforeABusyOwnerWithSomewhatMore() {
        hold(site, "busy", 6, 1_000);
        hold(site, "newer name", 1, 50_000);
        hold(site, "older name", 1, 60_000);

        assertThat(site.overdue()).containsExactly("older name", "newer name", "busy");
    }

    @Test
    void aGroupNeverLosesToALargerOne() {
        hold(site, "visitor", 100, 0);
        hold(mailbox, "writer", 99, 60_000);

        assertThat(site.overdueInPool()).containsExactly("visitor");
        assertThat(mailbox.overdueInPool()).containsExactly("visitor", "writer");
        assertThat(pool.groupsBy(FairPool.Group::held)).containsExactly(site, mailbox);
    }

    @Test
    void forgetsWhatIsReleased() {
        hold(site, "gone", 100, 0).set(0);

        assertThat(pool.held()).isZero();
        assertThat(site.heldBy("gone")).isZero();
        assertThat(mailbox.overdueInPool()).isEmpty();
    }

    private static FairPool<String>.Holding hold(FairPool<String>.Group group, String name, long amount, long overdue) {
        FairPool<String>.Holding holding = group.holding(name, name);
        holding.set(amount);
        holding.keepUntil(NOW - overdue);
        return holding;
    }
}
