package org.hollowmere.core.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random traffic under random faults. {@code -Dhollowmere.seeds=N} searches further. */
class FaultSearchTest {
    private static final long TRAFFIC_MILLIS = 700_000;

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("hollowmere.seeds", 25));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void thePromiseHoldsWhateverHappensToTheEnds(long seed) {
        World world = hostile(seed, 0.3);
        List<Site> sites = populate(world);
        while (world.now() < TRAFFIC_MILLIS) {
            act(world, sites, true);
            if (world.chance(0.04)) strike(world, pick(world, sites));
        }
        world.run(200_000);
        world.ledger.assertAllSettled();
        assertThat(world.ledger.delivered()).isPositive();
        sites.forEach(
                site -> site.app().openStreams().forEach(stream -> site.app().call(stream::close)));
        world.run(70_000);
        assertThat(sites).allMatch(site -> site.streams().count() == 0);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void whileBothEndsAreWellNoMessageFails(long seed) {
        World world = hostile(seed, 0.05);
        List<Site> sites = populate(world);
        while (world.now() < TRAFFIC_MILLIS) {
            act(world, sites, false);
            if (world.chance(0.02)) killTunnel(world, pick(world, sites));
        }
        world.run(60_000);
        assertThat(world.ledger.letters).allMatch(letter -> letter.delivered);
    }

    private static World hostile(long seed, double worstLoss) {
        var world = new World(seed, seed % 2 == 0 ? 20 : 500);
        world.loss = world.random.nextDouble(worstLoss);
        world.replay = world.random.nextDouble(0.5);
        world.corruption = 0.01;
        world.falseBounce = 0.01;
        world.lookupTimeout = 0.1;
        world.staleLookup = 0.3;
        world.jitterMillis = world.random.nextInt(600);
        return world;
    }

    private static List<Site> populate(World world) {
        List<Site> sites = IntStream.range(0, 4).mapToObj(_ -> world.site()).toList();
        for (Site site : sites) site.clockError = 3_000L * world.random.nextInt(-1, 2);
        return sites;
    }

    private static void act(World world, List<Site> sites, boolean mayEnd) {
        world.run(world.random.nextInt(1_000));
        Site site = pick(world, sites);
        App app = site.app();
        if (site.isFrozen()) return;
        List<Stream> open = app.openStreams();
        Stream stream =
                open.isEmpty() || world.chance(0.05) ? app.connect(pick(world, sites).address) : pick(world, open);
        int size = world.random.nextInt(4, world.chance(0.01) ? 200_000 : world.chance(0.2) ? 5_000 : 900);
        site.turn(() -> app.trySend(stream, size));
        if (mayEnd && world.chance(0.04)) app.call(stream::close);
        if (mayEnd && world.chance(0.01)) app.call(() -> stream.abort(Reason.PEER_FULL));
    }

    private static void strike(World world, Site site) {
        long millis = world.random.nextInt(world.chance(0.3) ? 90_000 : 10_000);
        switch (world.random.nextInt(7)) {
            case 0 -> restart(site);
            case 1 -> site.freeze(millis);
            case 2 -> site.doubtTheTime(millis);
            case 3 -> {
                site.mute = true;
                world.after(millis, () -> site.mute = false);
            }
            case 4 -> {
                site.ackMillis = world.chance(0.3) ? -1 : millis;
                world.after(30_000, () -> site.ackMillis = 1);
            }
            case 5 -> site.clockError = world.random.nextInt(-3_000, 3_001);
            default -> killTunnel(world, site);
        }
    }

    private static void restart(Site site) {
        site.restart();
        site.sure = true;
    }

    private static void killTunnel(World world, Site site) {
        FakeTunnels tunnels = site.tunnels();
        FakeTunnels.Path path = world.random.nextBoolean() ? pick(world, tunnels.ins) : pick(world, tunnels.outs);
        path.dead = true;
        world.after(world.random.nextInt(1_000, 10_000), () -> tunnels.replace(path));
    }

    private static <T> T pick(World world, List<T> among) {
        return among.get(world.random.nextInt(among.size()));
    }
}
