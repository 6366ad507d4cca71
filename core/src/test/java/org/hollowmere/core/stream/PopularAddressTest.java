package org.hollowmere.core.stream;

import static org.assertj.core.api.Assertions.assertThat;

import org.hollowmere.core.env.MemoryPlan;
import org.hollowmere.core.router.RouterConfig;
import org.hollowmere.core.stream.memory.Place;
import org.hollowmere.core.stream.memory.StreamMemory;
import org.hollowmere.core.stream.memory.StreamPartitions;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** With the shipped options an address once held 4,000 streams, and a quarter of a crowd's messages failed. */
@Tag("slow")
class PopularAddressTest {
    private final FakeNetwork world = new FakeNetwork(1);

    @ParameterizedTest
    @ValueSource(ints = {RouterConfig.SHARED_MEMORY, RouterConfig.DEFAULT_MAX_ADDRESSES})
    void holdsTheStreamsOfACrowdWithoutAskingForWork(int addresses) throws Refused {
        FakeDestination bob =
                world.add(new StreamPartitions(world.clock, MemoryPlan.SHIPPED, addresses).forPublished(0));
        var stranger = new SlowSender(world, bob);

        for (int i = 0; i < 25_000; i++, world.run(1)) stranger.open();

        assertThat(bob.streams().count()).isEqualTo(25_000);
        assertThat(bob.leaseSet(0).preKey().effort()).isZero();
    }

    /** By arithmetic, since so many key agreements would take a minute. */
    @ParameterizedTest
    @ValueSource(ints = {RouterConfig.SHARED_MEMORY, RouterConfig.DEFAULT_MAX_ADDRESSES})
    void hasAHundredThousandPlacesThatAreOpenToAll(int addresses) throws Refused {
        StreamMemory memory = new StreamPartitions(world.clock, MemoryPlan.SHIPPED, addresses).forPublished(0);

        assertThat(memory.open.groupLimit() / Place.ORDINARY_WEIGHT * 7 / 8).isGreaterThan(100_000);
    }

    @Test
    void andAnUnpublishedDestinationCanOpenThousands() {
        var router = new StreamPartitions(world.clock, MemoryPlan.SHIPPED, RouterConfig.DEFAULT_MAX_ADDRESSES);
        FakeDestination alice = world.add(router.forUnpublished());
        FakeDestination bob = world.destination();

        for (int i = 0; i < 30_000; i++)
            assertThat(alice.app().tryConnect(bob.address)).isNotNull();
    }
}
