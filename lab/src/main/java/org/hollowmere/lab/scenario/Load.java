package org.hollowmere.lab.scenario;

import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.hollowmere.lab.scenario.Conversation.Kind;
import org.hollowmere.lab.scenario.Scenario.Surge;
import org.hollowmere.lab.scenario.Scenario.Traffic;
import org.jspecify.annotations.Nullable;

/**
 * The scenario's conversations. One Poisson process with uniformly chosen senders is the same thing as an independent
 * one at each sender, so each router's share can be made alone.
 */
final class Load {
    private final Scenario scenario;
    private final Traffic traffic;
    private final SeededRandom seededRandom;
    private final int routerCount;
    private final Presence presence;
    private final Popularity popularity;

    /** The times at which the rate changes, from the start of the traffic to its end. */
    private final long[] corners;
    /** At each of those times, the expected number of conversations begun so far by a destination that is always up. */
    private final double[] expected;

    Load(Scenario scenario, List<PlannedRouter> routers, List<Fault> faults, Presence presence, Popularity popularity) {
        this.scenario = scenario;
        this.traffic = scenario.traffic();
        this.seededRandom = new SeededRandom(scenario.seed());
        this.routerCount = routers.size();
        this.presence = presence;
        this.popularity = popularity;
        Map<Long, Double> changes = changesInDestinationsUp(scenario, routers, faults);
        this.corners = changes.keySet().stream().mapToLong(Long::longValue).toArray();
        this.expected = new double[corners.length];
        double perMilli = scenario.routers()
                * traffic.messagesPerRouterMinute()
                / 60_000
                / traffic.messagesPerConversation()
                * (1 + traffic.deadShare());
        double up = 0;
        for (int i = 1; i < corners.length; i++) {
            up += changes.getOrDefault(corners[i - 1], 0.0);
            double rate = perMilli / Math.max(1, up);
            for (Surge surge : scenario.surges()) {
                if (surge.covers(corners[i - 1] - scenario.warmupMillis())) rate *= surge.factor();
            }
            expected[i] = expected[i - 1] + rate * (corners[i] - corners[i - 1]);
        }
    }

    private static Map<Long, Double> changesInDestinationsUp(
            Scenario scenario, List<PlannedRouter> routers, List<Fault> faults) {
        long start = scenario.warmupMillis();
        long end = start + scenario.durationMillis();
        Map<Long, Double> changes = new TreeMap<>();
        changes.put(start, 0.0);
        changes.put(end, 0.0);
        for (Surge surge : scenario.surges()) {
            changes.put(Math.min(end, start + surge.at()), 0.0);
            changes.put(Math.min(end, start + surge.at() + surge.lasts()), 0.0);
        }
        for (Fault fault : faults) {
            double change =
                    Presence.step(fault.change()) * routers.get(fault.router()).sends();
            changes.merge(Math.clamp(fault.at(), start, end), change, Double::sum);
        }
        return changes;
    }

    Iterator<Conversation> conversationsFrom(PlannedRouter sender) {
        record Arrival(long number, double progress) {}
        var random = seededRandom.stream("arrivals", sender.index());
        return Stream.iterate(
                        new Arrival(0, SeededRandom.exponential(random) / sender.sends()),
                        arrival -> arrival.progress() < expected[expected.length - 1],
                        last -> new Arrival(
                                last.number() + 1, last.progress() + SeededRandom.exponential(random) / sender.sends()))
                .map(arrival ->
                        begin(sender, arrival.number() * routerCount + sender.index(), timeOf(arrival.progress())))
                .filter(Objects::nonNull)
                .iterator();
    }

    private long timeOf(double progress) {
        int found = Arrays.binarySearch(expected, progress);
        if (found >= 0) return corners[found];
        int after = -found - 1;
        double part = (progress - expected[after - 1]) / (expected[after] - expected[after - 1]);
        return corners[after - 1] + (long) (part * (corners[after] - corners[after - 1]));
    }

    private @Nullable Conversation begin(PlannedRouter sender, long id, long at) {
        if (!presence.isUp(sender.index(), at)) return null;
        var random = seededRandom.stream("conversation", id);
        int from = sender.firstDestination() + random.nextInt(sender.destinations());
        if (random.nextDouble(1 + traffic.deadShare()) >= 1) {
            return new Conversation(
                    id, Kind.DEAD, from, Conversation.NOBODY, new long[] {at}, new int[] {traffic.drawSize(random)});
        }
        int to = popularity.draw(sender.index(), at, hotShare(at), random);
        if (to == Conversation.NOBODY) return null;
        long[] times = times(at, random);
        int[] sizes = new int[times.length];
        for (int i = 0; i < sizes.length; i++) sizes[i] = traffic.drawSize(random);
        return new Conversation(id, Kind.MEASURED, from, to, times, sizes);
    }

    private double hotShare(long at) {
        double share = traffic.hotShare();
        for (Surge surge : scenario.surges()) {
            if (surge.covers(at - scenario.warmupMillis())) {
                share = surge.hotShare().orElse(share);
            }
        }
        return share;
    }

    private long[] times(long first, RandomGenerator random) {
        LongStream.Builder times = LongStream.builder().add(first);
        double at = (double) first;
        while (random.nextDouble() * traffic.messagesPerConversation() >= 1) {
            at += traffic.gapMillis() * SeededRandom.exponential(random);
            if (at >= corners[corners.length - 1]) break;
            times.add((long) at);
        }
        return times.build().toArray();
    }
}
