package org.hollowmere.lab.sim;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.IntIntHashMap;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Internet;
import org.hollowmere.lab.history.HistoryWriter;
import org.hollowmere.lab.scenario.Line;
import org.hollowmere.lab.scenario.Plan;
import org.hollowmere.lab.scenario.PlannedRouter;
import org.hollowmere.lab.scenario.SeededRandom;

/**
 * Every public IPv4 address that a router will ever have. A router has a /16 of its own, until those run out, unless
 * its line shares them. No address is used twice.
 */
final class Addresses {
    static final int PORT = 7117;

    private static final Endpoint ANY_ADDRESS = Endpoint.ipv4(0, PORT);
    private static final int[] SUBNETS = IntStream.range(0, 1 << 16)
            .filter(prefix -> Internet.PUBLIC.mayDial(Endpoint.ipv4(prefix << 16 | 1, PORT)))
            .toArray();
    /** In each /24, the hosts below this are for routers that have the /16 to themselves. */
    private static final int FIRST_SHARED_HOST = 32;

    /** From {@code at} on, a router's public address is that of {@code endpoint}. */
    record Move(long at, Endpoint endpoint) {}

    private final Endpoint[] first;
    private final List<List<Move>> moves = new ArrayList<>();
    private final IntIntHashMap owners = new IntIntHashMap();
    private final IntIntHashMap occupants = new IntIntHashMap();

    Addresses(Plan plan) {
        this.first = new Endpoint[plan.routers().size()];
        Map<Line, IntArrayList> pools = pools(plan);
        var seededRandom = new SeededRandom(plan.scenario().seed());
        for (PlannedRouter router : plan.routers()) {
            int index = router.index();
            IntArrayList pool = pools.getOrDefault(router.line(), IntArrayList.from(ownSubnet(index)));
            var random = seededRandom.stream("addresses", index);
            first[index] = router.line().perSubnet() > 1
                    ? assignFrom(pool, index, random)
                    : assign(ownSubnet(index) << 16 | 1 + index / SUBNETS.length, index);
            moves.add(router.line().roams() ? roam(router, plan.end(), pool, random) : List.of());
        }
    }

    /** Each line's subnets: as many as give the wanted mean, taken from the first routers on it unless it names them. */
    private static Map<Line, IntArrayList> pools(Plan plan) {
        Map<Line, IntArrayList> pools = new LinkedHashMap<>();
        for (PlannedRouter router : plan.routers().subList(0, plan.scenario().routers())) {
            IntArrayList pool = pools.computeIfAbsent(router.line(), _ -> new IntArrayList());
            OptionalInt first = router.line().firstSubnet();
            pool.add(ownSubnet(first.isPresent() ? first.getAsInt() + pool.size() : router.index()));
        }
        pools.forEach((line, pool) -> pool.resize((int) Math.max(1, Math.round(pool.size() / line.perSubnet()))));
        return pools;
    }

    private static int ownSubnet(int router) {
        return SUBNETS[router % SUBNETS.length];
    }

    private List<Move> roam(PlannedRouter router, long end, IntArrayList pool, RandomGenerator random) {
        List<Move> itsMoves = new ArrayList<>();
        double at = (double) router.startsAt();
        while ((at += router.line().roamEveryMillis() * SeededRandom.exponential(random)) < (double) end) {
            itsMoves.add(new Move((long) at, assignFrom(pool, router.index(), random)));
        }
        return List.copyOf(itsMoves);
    }

    /** Each newcomer to a /16 gets the next /24, until all have one. */
    private Endpoint assignFrom(IntArrayList pool, int router, RandomGenerator random) {
        int subnet = pool.get(random.nextInt(pool.size()));
        int address;
        do {
            int place = occupants.addTo(subnet, 1);
            address = subnet << 16 | place % 256 << 8 | FIRST_SHARED_HOST + place / 256;
        } while (!Internet.PUBLIC.mayDial(Endpoint.ipv4(address, PORT)));
        return assign(address, router);
    }

    private Endpoint assign(int address, int router) {
        if (!owners.putIfAbsent(address, router)) throw new IllegalStateException("a subnet has run out of addresses");
        return Endpoint.ipv4(address, PORT);
    }

    /** Where the router is found until it first roams. */
    Endpoint first(int router) {
        return first[router];
    }

    List<Move> moves(int router) {
        return moves.get(router);
    }

    /** What the operator configures. Where the public endpoint is not fixed, they cannot know it. */
    Endpoint listensOn(PlannedRouter router) {
        return router.line().roams() || router.line().nat() == Line.Nat.SYMMETRIC ? ANY_ADDRESS : first(router.index());
    }

    /** Whoever has, had or will have this address, or {@link HistoryWriter#NOBODY}. */
    int owner(Endpoint endpoint) {
        return endpoint.isIpv4()
                ? owners.getOrDefault((int) endpoint.low(), HistoryWriter.NOBODY)
                : HistoryWriter.NOBODY;
    }
}
