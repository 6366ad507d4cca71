package org.hollowmere.lab.scenario;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;

/** Draws the targets of conversations. A destination keeps its Zipf rank throughout, and is skipped while down. */
final class Popularity {
    private static final int DRAWS_BEFORE_SCANNING = 100;

    private final int[] hosts;
    private final Presence presence;
    private final int[] hot;
    private final int[] ranked;
    private final double[] cumulativeWeight;

    Popularity(Scenario scenario, List<PlannedRouter> routers, int[] hosts, Presence presence) {
        this.hosts = hosts;
        this.presence = presence;
        this.hot = routers.stream()
                .filter(PlannedRouter::hot)
                .mapToInt(PlannedRouter::firstDestination)
                .toArray();
        this.ranked = rank(scenario, routers, hosts);
        this.cumulativeWeight = new double[ranked.length];
        double sum = 0;
        for (int rank = 0; rank < ranked.length; rank++) {
            sum += StrictMath.pow(rank + 1.0, -scenario.traffic().zipf());
            cumulativeWeight[rank] = sum;
        }
    }

    private static int[] rank(Scenario scenario, List<PlannedRouter> routers, int[] hosts) {
        List<Integer> shuffled = new ArrayList<>();
        for (int destination = 0; destination < hosts.length; destination++) {
            PlannedRouter host = routers.get(hosts[destination]);
            if (!host.line().published()) continue;
            if (!host.hot() || destination != host.firstDestination()) shuffled.add(destination);
        }
        Collections.shuffle(shuffled, new SeededRandom(scenario.seed()).stream("ranks"));
        List<Integer> top = new ArrayList<>();
        List<Integer> rest = new ArrayList<>();
        for (int destination : shuffled) {
            PlannedRouter host = routers.get(hosts[destination]);
            boolean fit = host.index() < scenario.routers()
                    && host.line().equals(scenario.network().lines().getFirst());
            (fit && top.size() < shuffled.size() / 1000 ? top : rest).add(destination);
        }
        top.addAll(rest);
        return top.stream().mapToInt(Integer::intValue).toArray();
    }

    /** A destination on another router than {@code sender}, or {@link Conversation#NOBODY} if none is up. */
    int draw(int sender, long at, double hotShare, RandomGenerator random) {
        if (random.nextDouble() < hotShare) {
            int[] others =
                    Arrays.stream(hot).filter(each -> hosts[each] != sender).toArray();
            if (others.length > 0) return others[random.nextInt(others.length)];
        }
        for (int draws = 0; draws < DRAWS_BEFORE_SCANNING && ranked.length > 0; draws++) {
            int found = Arrays.binarySearch(cumulativeWeight, random.nextDouble(cumulativeWeight[ranked.length - 1]));
            int destination = ranked[found < 0 ? -found - 1 : found];
            if (isEligible(destination, sender, at)) return destination;
        }
        return Arrays.stream(ranked)
                .filter(destination -> isEligible(destination, sender, at))
                .findFirst()
                .orElse(Conversation.NOBODY);
    }

    private boolean isEligible(int destination, int sender, long at) {
        return hosts[destination] != sender && presence.isUp(hosts[destination], at);
    }
}
