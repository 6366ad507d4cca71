package org.hollowmere.core.stream;

import static org.assertj.core.api.Assertions.assertThat;

import org.hollowmere.core.env.MemoryPlan;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A stranger opens streams to an address until it asks for proof of work, and compares the counts. */
@Tag("slow")
class SharedMemoryTest {
    private final FakeNetwork world = new FakeNetwork(1);
    private final FakeDestination known;

    SharedMemoryTest() {
        world.plan = new MemoryPlan(64 << 20, false);
        known = world.destination();
    }

    @Test
    void fillingOneDestinationShowsNothingAtAnotherOfItsRouter() {
        FakeDestination inUse = world.neighbourOf(known);
        for (int i = 0; i < 20; i++) new SlowSender(world, inUse).open();
        fill(known);

        assertThat(streamsUntilCrowded(world.neighbourOf(known))).isEqualTo(streamsUntilCrowded(world.destination()));
    }

    @Test
    @ExpectedToFail("The memory of a router does not hold a full share for each of its destinations.")
    void norDoesFillingTwo() {
        fill(known);
        fill(world.neighbourOf(known));

        assertThat(streamsUntilCrowded(world.neighbourOf(known))).isEqualTo(streamsUntilCrowded(world.destination()));
    }

    private void fill(FakeDestination victim) {
        streamsUntilCrowded(victim);
        var stranger = new SlowSender(world, victim);
        for (int i = 0; i < 50; i++, world.run(25)) stranger.open();
    }

    private int streamsUntilCrowded(FakeDestination victim) {
        var stranger = new SlowSender(world, victim);
        int opened = 0;
        for (; victim.leaseSet(0).preKey().effort() == 0; opened++) stranger.open();
        return opened;
    }
}
