package org.hollowmere.core.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import org.hollowmere.core.env.MemoryPlan;
import org.hollowmere.core.garlic.GarlicSession;
import org.hollowmere.core.stream.DeliveryLedger.Letter;
import org.hollowmere.core.stream.memory.StreamMemory;
import org.hollowmere.core.stream.memory.StreamPartitions;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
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
    void norDoesFillingTwoAddresses() throws Refused {
        var router = new StreamPartitions(world.clock, MemoryPlan.BASE, 3);
        var another = new StreamPartitions(world.clock, MemoryPlan.BASE, 3);
        fill(world.add(router.forPublished(0)));
        fill(world.add(router.forPublished(1)));

        assertThat(streamsUntilCrowded(world.add(router.forPublished(2))))
                .isEqualTo(streamsUntilCrowded(world.add(another.forPublished(0))));
    }

    @Test
    void anAddressHasAsManyStreamsInItsPartAsInTheCommonPool() throws Refused {
        StreamMemory part = new StreamPartitions(world.clock, MemoryPlan.BASE, 3).forPublished(0);

        assertThat(part.open.groupLimit())
                .isGreaterThanOrEqualTo(new StreamMemory(world.clock, MemoryPlan.BASE).open.groupLimit());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 4, 99})
    void thePartsFitInWhatThePlanLeavesThem(int declared) {
        assertPartsFit(MemoryPlan.BASE, declared, 4);
        assertPartsFit(MemoryPlan.SHIPPED, declared, 53);
    }

    private void assertPartsFit(MemoryPlan plan, int declared, int most) {
        var router = new StreamPartitions(world.clock, plan, declared);
        long total = size(router.forUnpublished());
        int open = 0;
        try {
            for (; ; open++) total += size(router.forPublished(open)) + StreamPartitions.WINDOW_BYTES;
        } catch (Refused _) {
            assertThat(open).isEqualTo(Math.min(declared, most));
        }
        assertThat(total)
                .isLessThanOrEqualTo(size(new StreamMemory(world.clock, plan))
                        + plan.bytes(MemoryPlan.Use.TUNNELS)
                        + plan.bytes(MemoryPlan.Use.RECORDS));
    }

    @Test
    @ExpectedToFail("The memory of a router does not hold a full share for each of its unpublished destinations.")
    void norDoesFillingTwoThatAreUnpublished() {
        fill(known);
        fill(world.neighbourOf(known));

        assertThat(streamsUntilCrowded(world.neighbourOf(known))).isEqualTo(streamsUntilCrowded(world.destination()));
    }

    @Test
    void aFloodAtThreeAddressesOfOnePoolEndsNoConversationWithoutNotice() {
        FakeDestination alice = world.destination();
        Stream conversation = alice.app().connect(known.address);
        alice.app().send(conversation, 100);
        world.run(5_000);
        for (FakeDestination victim : List.of(known, world.neighbourOf(known), world.neighbourOf(known))) {
            while (victim.leaseSet(0).preKey().effort() == 0) new SlowSender(world, victim).open();
        }
        world.run(2_000);

        assertThat(alice.app().closedFor(conversation)).isNull();
    }

    @Test
    void norDoesOneAtFiveKeepCallersFromAQuietAddressOrEndItsStreams() {
        FakeDestination alice = world.destination();
        Stream conversation = alice.app().connect(known.address);
        alice.app().send(conversation, 100);
        world.run(700_000);
        var flooded = new ArrayList<FakeDestination>();
        while (flooded.size() < 5) {
            FakeDestination victim = world.neighbourOf(known);
            flooded.add(victim);
            for (int i = 0; i < 1_000; i++) new SlowSender(world, victim).open();
        }

        var firstMessages = new ArrayList<Letter>();
        for (int tick = 0; tick < 600; tick++, world.run(100)) {
            for (FakeDestination victim : flooded) new SlowSender(world, victim).open();
            if (tick % 50 != 0) continue;
            FakeDestination source = world.destination();
            firstMessages.add(source.app().send(source.app().connect(known.address), 100));
        }
        world.run(10_000);

        assertThat(firstMessages).allMatch(letter -> letter.delivered);
        assertThat(alice.app().closedFor(conversation)).isNull();
    }

    @Test
    void norDoesOneThatFillsThePoolByGrowing() {
        var flood = new LinkedHashMap<GarlicSession, SlowSender>();
        for (int address = 0; address < 3; address++) {
            FakeDestination victim = world.neighbourOf(known);
            while (victim.leaseSet(0).preKey().effort() == 0) {
                var name = new SlowSender(world, victim);
                flood.put(name.open(), name);
            }
        }
        var pool = known.memory.open;
        for (int route = 0; route < 3; route++)
            flood.forEach((session, name) -> {
                if (pool.held() < pool.capacity() / 128 * 127) name.askAtNewLease(session);
                world.run(1);
            });
        assertThat(pool.held()).isGreaterThan(pool.capacity() / 64 * 63);

        new SlowSender(world, known).open();

        assertThat(known.streams().count()).isOne();
    }

    private static long size(StreamMemory memory) {
        return memory.open.capacity()
                + memory.lingering.capacity()
                + memory.sending.capacity()
                + memory.receiving.capacity()
                + memory.handshakes.capacity();
    }

    private void fill(FakeDestination victim) {
        streamsUntilCrowded(victim);
        for (int i = 0; i < 50; i++, world.run(25)) new SlowSender(world, victim).open();
    }

    private int streamsUntilCrowded(FakeDestination victim) {
        int opened = 0;
        for (; victim.leaseSet(0).preKey().effort() == 0; opened++) new SlowSender(world, victim).open();
        return opened;
    }
}
