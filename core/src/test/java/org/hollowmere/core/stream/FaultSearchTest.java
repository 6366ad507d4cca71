package org.hollowmere.core.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.hollowmere.core.env.MemoryPlan;
import org.hollowmere.core.stream.memory.StreamMemory;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random traffic under random faults. {@code -Dhollowmere.seeds=N} searches further. */
@Tag("slow")
class FaultSearchTest {
    private static final long TRAFFIC_MILLIS = 700_000;

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("hollowmere.seeds", 25));
    }

    static LongStream fewerSeeds() {
        return seeds().filter(seed -> seed % 5 == 0);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void thePromiseHoldsWhateverHappensToTheEnds(long seed) {
        FakeNetwork world = hostile(seed, 0.3);
        List<FakeDestination> sites = populate(world);
        while (world.now() < TRAFFIC_MILLIS) {
            act(world, sites, true);
            if (world.chance(0.04)) strike(world, pick(world, sites));
        }
        world.run(200_000);
        world.ledger.assertAllSettled();
        assertThat(world.ledger.delivered()).isPositive();
        sites.forEach(destination -> destination
                .app()
                .openStreams()
                .forEach(stream -> destination.app().call(stream::close)));
        world.run(70_000);
        assertThat(sites).allMatch(destination -> destination.streams().count() == 0);
    }

    /** One router with room for a few dozen streams and a few long messages, so that every kind of eviction happens. */
    @ParameterizedTest
    @MethodSource("fewerSeeds")
    void thePromiseHoldsWhileMemoryIsTakenBack(long seed) {
        FakeNetwork world = hostile(seed, 0.2);
        world.plan = new MemoryPlan(2 << 20, false);
        var sites = new ArrayList<>(populate(world));
        FakeDestination first = sites.getFirst();
        for (int i = 0; i < 3; i++) sites.add(world.neighbourOf(first));
        while (world.now() < TRAFFIC_MILLIS / 7) {
            world.run(world.random.nextInt(300));
            FakeDestination sender = pick(world, sites);
            List<Stream> open = sender.app().openStreams();
            Stream stream = open.isEmpty() || world.chance(0.5)
                    ? sender.app().tryConnect(pick(world, sites).address)
                    : pick(world, open);
            int size = world.random.nextInt(4, world.chance(0.15) ? Message.MAX_DATA : 900);
            if (stream != null) sender.turn(() -> sender.app().trySend(stream, size));
            if (stream != null && world.chance(0.2)) sender.app().call(stream::close);
            if (world.chance(0.02)) killTunnel(world, sender);
            if (world.chance(0.05)) sender.ackMillis = world.chance(0.3) ? -1 : world.random.nextInt(5_000);
        }
        world.run(200_000);
        world.ledger.assertAllSettled();
        assertThat(world.ledger.letters)
                .anyMatch(letter -> letter.delivered)
                .anyMatch(letter -> letter.reason == Reason.PEER_FULL);
        sites.forEach(destination -> destination.turn(destination.streams()::close));
        StreamMemory memory = first.memory;
        assertThat(List.of(memory.open, memory.lingering, memory.sending, memory.receiving))
                .allMatch(pool -> pool.held() == 0);
    }

    /** More senders than one destination has places, memory or gateways for, so that they pay, overflow and are held back. */
    @ParameterizedTest
    @MethodSource("fewerSeeds")
    void thePromiseHoldsForACrowdOnSlowLines(long seed) {
        FakeNetwork world = hostile(seed, 0.1);
        world.plan = new MemoryPlan(16 << 20, false);
        FakeDestination bob = world.destination();
        bob.gatewayDatagrams = world.random.nextInt(150, 1_000);
        world.plan = MemoryPlan.BASE;
        var senders = new ArrayList<FakeDestination>();
        while (world.now() < TRAFFIC_MILLIS / 10) {
            world.run(world.random.nextInt(200));
            world.wire.clear();
            if (senders.isEmpty() || world.chance(0.3)) senders.add(world.destinationPayingAtMost(12));
            FakeDestination sender = pick(world, senders);
            if (sender.isFrozen()) continue;
            sender.uplinkDatagrams = world.random.nextInt(30, 200);
            List<Stream> open = sender.app().openStreams();
            Stream stream = open.isEmpty() ? sender.app().tryConnect(bob.address) : pick(world, open);
            int size = world.random.nextInt(4, world.chance(0.1) ? Message.MAX_DATA : 900);
            if (stream != null) sender.turn(() -> sender.app().trySend(stream, size));
            if (world.chance(0.05)) strike(world, sender);
            if (world.chance(0.005)) killTunnel(world, bob);
            if (world.chance(0.02)) bob.ackMillis = world.random.nextInt(5_000);
        }
        world.run(200_000);
        world.ledger.assertAllSettled();
        assertThat(world.ledger.delivered()).isPositive();
        bob.turn(bob.streams()::close);
        assertThat(List.of(bob.memory.open, bob.memory.receiving, bob.memory.overflow))
                .allMatch(pool -> pool.held() == 0);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void whileBothEndsAreWellNoMessageFails(long seed) {
        FakeNetwork world = hostile(seed, 0.05);
        List<FakeDestination> sites = populate(world);
        while (world.now() < TRAFFIC_MILLIS) {
            act(world, sites, false);
            if (world.chance(0.02)) killTunnel(world, pick(world, sites));
        }
        world.run(60_000);
        assertThat(world.ledger.letters).allMatch(letter -> letter.delivered);
    }

    /** Most messages, replies among them, are answered at once by an application that awaits no receipts. */
    @ParameterizedTest
    @MethodSource("seeds")
    void thePromiseHoldsForRepliesThatAwaitNoReceipt(long seed) {
        boolean endsAreWell = seed % 3 != 0;
        FakeNetwork world = hostile(seed, endsAreWell ? 0.05 : 0.3);
        List<FakeDestination> sites = populate(world);
        while (world.now() < TRAFFIC_MILLIS / 2) {
            sites.forEach(destination -> destination.app().replyShare = 0.7);
            act(world, sites, !endsAreWell);
            if (world.chance(0.02)) killTunnel(world, pick(world, sites));
            if (!endsAreWell && world.chance(0.03)) strike(world, pick(world, sites));
        }
        sites.forEach(destination -> destination.app().replyShare = 0);
        world.run(200_000);

        world.ledger.assertAllSettled();
        if (endsAreWell) assertThat(world.ledger.letters).allMatch(letter -> letter.delivered);
    }

    private static FakeNetwork hostile(long seed, double worstLoss) {
        var world = new FakeNetwork(seed, seed % 2 == 0 ? 20 : 500);
        world.loss = world.random.nextDouble(worstLoss);
        world.replay = world.random.nextDouble(0.5);
        world.corruption = 0.01;
        world.falseNack = 0.01;
        world.lookupTimeout = 0.1;
        world.staleLookup = 0.3;
        world.jitterMillis = world.random.nextInt(600);
        return world;
    }

    private static List<FakeDestination> populate(FakeNetwork world) {
        List<FakeDestination> sites =
                IntStream.range(0, 4).mapToObj(_ -> world.destination()).toList();
        for (FakeDestination destination : sites) destination.clockError = 3_000L * world.random.nextInt(-1, 2);
        return sites;
    }

    private static void act(FakeNetwork world, List<FakeDestination> sites, boolean mayEnd) {
        world.run(world.random.nextInt(1_000));
        FakeDestination destination = pick(world, sites);
        StreamApp app = destination.app();
        if (destination.isFrozen()) return;
        List<Stream> open = app.openStreams();
        Stream stream =
                open.isEmpty() || world.chance(0.05) ? app.connect(pick(world, sites).address) : pick(world, open);
        int size = world.random.nextInt(4, world.chance(0.01) ? 200_000 : world.chance(0.2) ? 5_000 : 900);
        destination.turn(() -> app.trySend(stream, size));
        if (mayEnd && world.chance(0.04)) app.call(stream::close);
        if (mayEnd && world.chance(0.01)) app.call(() -> stream.abort(Reason.PEER_FULL));
    }

    private static void strike(FakeNetwork world, FakeDestination destination) {
        long millis = world.random.nextInt(world.chance(0.3) ? 90_000 : 10_000);
        switch (world.random.nextInt(7)) {
            case 0 -> restart(destination);
            case 1 -> destination.freeze(millis);
            case 2 -> destination.unsynchroniseClock(millis);
            case 3 -> {
                destination.mute = true;
                world.after(millis, () -> destination.mute = false);
            }
            case 4 -> {
                destination.ackMillis = world.chance(0.3) ? -1 : millis;
                world.after(30_000, () -> destination.ackMillis = 1);
            }
            case 5 -> destination.clockError = world.random.nextInt(-3_000, 3_001);
            default -> killTunnel(world, destination);
        }
    }

    private static void restart(FakeDestination destination) {
        destination.restart();
        destination.synchronised = true;
    }

    private static void killTunnel(FakeNetwork world, FakeDestination destination) {
        FakeTunnels tunnels = destination.tunnels();
        FakeTunnels.Path path = world.random.nextBoolean() ? pick(world, tunnels.ins) : pick(world, tunnels.outs);
        path.dead = true;
        world.after(world.random.nextInt(1_000, 10_000), () -> tunnels.replace(path));
    }

    private static <T> T pick(FakeNetwork world, List<T> among) {
        return among.get(world.random.nextInt(among.size()));
    }
}
