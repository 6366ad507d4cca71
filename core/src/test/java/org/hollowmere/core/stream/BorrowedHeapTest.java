package org.hollowmere.core.stream;

import static org.assertj.core.api.Assertions.assertThat;

import org.hollowmere.core.env.MemoryPlan;
import org.hollowmere.core.router.RouterConfig;
import org.hollowmere.core.stream.memory.Place;
import org.hollowmere.core.stream.memory.StreamPartitions;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** On a small machine, streams borrow the heap that nothing else uses. */
@Tag("slow")
class BorrowedHeapTest {
    private static final MemoryPlan ONE_GIGABYTE = new MemoryPlan(720 << 20, false);

    private final FakeNetwork world = new FakeNetwork(1);

    @Test
    void aMachineOfOneGigabyteHasAHundredThousandPlacesThatAreOpenToAll() throws Refused {
        var router = new StreamPartitions(world.clock, ONE_GIGABYTE, RouterConfig.SHARED_MEMORY);

        router.onSpareHeap(ONE_GIGABYTE.mostLiveBytes());

        assertThat(router.forPublished(0).open.groupLimit() / Place.ORDINARY_WEIGHT * 7 / 8)
                .isBetween(100_000L, 120_000L);
    }

    @Test
    void aRouterThatKeepsItsAddressesApartLendsNothing() throws Refused {
        var router = new StreamPartitions(world.clock, ONE_GIGABYTE, RouterConfig.DEFAULT_MAX_ADDRESSES);
        var part = router.forPublished(0).open;

        router.onSpareHeap(ONE_GIGABYTE.mostLiveBytes());

        assertThat(part.loan()).isZero();
        assertThat(router.forUnpublished().open.loan()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void onlyWhatIsBorrowedAndWantedIsGivenBack(int popular) throws Refused {
        var router = new StreamPartitions(world.clock, new MemoryPlan(449 << 20, false), RouterConfig.SHARED_MEMORY);
        FakeDestination quiet = world.add(router.forPublished(0));
        var pool = quiet.memory.open;
        long planned = Math.min(popular * pool.groupLimit(), pool.capacity());
        new SlowSender(world, quiet).open();
        router.onSpareHeap(300 << 20);
        for (int address = 0; address < popular; address++) {
            var crowd = new SlowSender(world, world.neighbourOf(quiet));
            for (int i = 0; i < 15_000 / popular; i++, world.run(1)) crowd.open();
        }
        long held = pool.held();

        router.onSpareHeap(0);
        assertThat(pool.size()).isEqualTo(15_001);
        router.onSpareHeap(-2 << 20);
        assertThat(held - pool.held()).isBetween(1_900_000L, 3_000_000L);
        router.onSpareHeap(-300 << 20);
        assertThat(pool.held()).isBetween(planned / 100 * 98, planned + Place.ORDINARY_WEIGHT);
        assertThat(quiet.streams().count()).isOne();
    }
}
