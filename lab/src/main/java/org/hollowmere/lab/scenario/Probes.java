package org.hollowmere.lab.scenario;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The probes that time a restart. Each restarted destination has one prober, so that stopping needs no coordination.
 * The prober is on a router without faults, so that only the restart is timed.
 */
final class Probes {
    private static final long GAP_MILLIS = 2_000;
    private static final long PROMISED_MILLIS = 45_000;

    /** The search may start a restart's 45 s late, so probes go on for twice as long. */
    private static final long TRY_FOR_MILLIS = 2 * PROMISED_MILLIS;

    private static final long UNTROUBLED_FOR_MILLIS = 60_000;
    private static final long SETTLED_MILLIS = 45_000;
    private static final int SIZE = 64;
    private static final int DRAWS = 200;

    /** In a larger network a router is hardly ever stranded, and {@link Connectivity} would take too long. */
    private static final int MAX_ROUTERS_TO_GROUP = 100;

    private static final long FIRST_OUTAGE_ID = Conversation.FIRST_PROBE_ID / 2 * 3;

    private final SeededRandom seededRandom;
    private final List<PlannedRouter> routers;
    private final int[] hosts;
    private final Presence presence;
    private final @Nullable Connectivity connectivity;
    private final long end;
    private final boolean floodfillsAtRisk;
    private final Map<Integer, List<Conversation>> byProber = new HashMap<>();

    /**
     * @param floodfillsAtRisk whether a late event may hit a floodfill that {@code faults} spare
     */
    Probes(
            Scenario scenario,
            List<PlannedRouter> routers,
            int[] hosts,
            Presence presence,
            List<Fault> faults,
            long end,
            boolean floodfillsAtRisk) {
        this.floodfillsAtRisk = floodfillsAtRisk;
        this.seededRandom = new SeededRandom(scenario.seed());
        this.connectivity =
                routers.size() <= MAX_ROUTERS_TO_GROUP ? Connectivity.withNatTimeouts(scenario, routers, faults) : null;
        this.routers = routers;
        this.hosts = hosts;
        this.presence = presence;
        this.end = end;
        for (Fault fault : faults) {
            for (Conversation probe : after(fault)) {
                byProber.computeIfAbsent(hosts[probe.from()], _ -> new ArrayList<>())
                        .add(probe);
            }
        }
    }

    List<Conversation> from(int router) {
        return byProber.getOrDefault(router, List.of());
    }

    List<Conversation> after(Fault fault) {
        if (!(fault.change() instanceof Change.Restart) || fault.at() >= end) return List.of();
        PlannedRouter restarted = routers.get(fault.router());
        if (!restarted.line().published()) return List.of();
        List<Conversation> probes = new ArrayList<>();
        for (int i = 0; i < restarted.destinations(); i++) {
            int target = restarted.firstDestination() + i;
            long id = Conversation.FIRST_PROBE_ID + (long) fault.event() * hosts.length + target;
            int prober = prober(id, fault);
            if (prober == Conversation.NOBODY) continue;
            probes.add(series(id, prober, target, fault.at()));
        }
        return probes;
    }

    /** No other machine knows of it, so they come from one of its own routers: an early one, that no fault will stop. */
    List<Conversation> afterOutage(List<PlannedRouter> returning, int place, long at) {
        PlannedRouter restarted = returning.get(place);
        if (at >= end || !restarted.line().published()) return List.of();
        Optional<PlannedRouter> prober = IntStream.range(0, returning.size())
                .mapToObj(i -> returning.get((place / 2 + i) % returning.size()))
                .filter(it -> !it.equals(restarted) && it.destinations() > 0)
                .filter(it -> presence.isUntroubled(it.index(), at, at + TRY_FOR_MILLIS))
                .findFirst();
        if (prober.isEmpty()) return List.of();
        int from = prober.get().firstDestination();
        return IntStream.range(restarted.firstDestination(), restarted.firstDestination() + restarted.destinations())
                .mapToObj(target -> series(FIRST_OUTAGE_ID + at * hosts.length + target, from, target, at))
                .toList();
    }

    private Conversation series(long id, int prober, int target, long from) {
        long until = Math.min(end, from + TRY_FOR_MILLIS);
        long[] times = LongStream.iterate(from, at -> at < until, at -> at + GAP_MILLIS)
                .toArray();
        int[] sizes = new int[times.length];
        Arrays.fill(sizes, SIZE);
        return new Conversation(id, Conversation.Kind.PROBE, prober, target, times, sizes);
    }

    /** If no router is free of faults, picks the one that can reach the target soonest, or else any that is up. */
    private int prober(long id, Fault restart) {
        var random = seededRandom.stream("prober", id);
        int fallback = Conversation.NOBODY;
        long fallbackFrom = Connectivity.NEVER;
        for (int draws = 0; draws < DRAWS; draws++) {
            int destination = random.nextInt(hosts.length);
            int host = hosts[destination];
            if (host == restart.router() || routers.get(host).line().sleeps() || !presence.isUp(host, restart.at()))
                continue;
            long from = connectivity == null
                    ? restart.at()
                    : connectivity.connectedFor(PROMISED_MILLIS, host, restart.router(), restart.at());
            if (from == restart.at() && isLeftInPeace(host, from)) return destination;
            if (from > fallbackFrom) continue;
            fallback = destination;
            fallbackFrom = from;
        }
        return fallback;
    }

    private boolean isLeftInPeace(int router, long at) {
        return !(floodfillsAtRisk && routers.get(router).floodfill())
                && presence.isUntroubled(router, at - SETTLED_MILLIS, at + UNTROUBLED_FOR_MILLIS);
    }
}
