package org.hollowmere.lab.report;

import static org.hollowmere.lab.check.Timeline.NEVER;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.hollowmere.core.tunnel.client.TunnelObserver.BuildResult;
import org.hollowmere.core.tunnel.client.TunnelObserver.Ending;
import org.hollowmere.lab.check.Checker;
import org.hollowmere.lab.check.Timeline;
import org.hollowmere.lab.check.Tunnels.Lifecycle;
import org.hollowmere.lab.history.HistoryWriter;
import org.hollowmere.lab.history.Kind;
import org.hollowmere.lab.history.Table;
import org.hollowmere.lab.scenario.Scenario;
import org.jspecify.annotations.Nullable;

/** The report's {@code tunnels}. Counts cover the traffic, and not the warm-up. */
final class TunnelFigures {
    /** An owner that ran this long with no replacement is taken never to have got one. */
    private static final long REPAIR_TIMEOUT_MS = 60_000;

    private final Checker checker;
    private final Timeline timeline;
    private final Scenario scenario;

    TunnelFigures(Checker checker, Scenario scenario) {
        this.checker = checker;
        this.timeline = checker.timeline();
        this.scenario = scenario;
    }

    void write(ObjectNode report) {
        ObjectNode out = report.putObject("tunnels");
        long duration = scenario.durationMillis();
        Series attempts = Series.counting(checker.network().of(Kind.BUILD_STARTED), duration, _ -> true);
        out.put("attempts", attempts.total());
        attempts.writePerSecond(report, "build_attempts_per_s");
        for (BuildResult result : BuildResult.values()) {
            Series ended = counting(Kind.BUILD_ENDED, "result", result);
            out.put(Kind.code(result), ended.total());
            ended.writePerSecond(report, "builds_" + Kind.code(result) + "_per_s");
        }
        Series lost = counting(Kind.OUT_OF_SERVICE, "ending", Ending.LOST);
        Series retired = counting(Kind.OUT_OF_SERVICE, "ending", Ending.RETIRED);
        Series needed = Series.counting(checker.network().of(Kind.NEEDED), duration, _ -> true);
        lost.writePerSecond(report, "tunnels_lost_per_s");

        var repairs = new Distribution(1_200_000);
        long lostThoughSound = 0;
        for (int owner = 0; owner < timeline.destinations(); owner++) {
            addRepairs(owner, repairs);
            for (Lifecycle life : checker.tunnels().of(owner)) {
                boolean counted = life.ending() == Ending.LOST && lost.covers(life.outOfServiceAt());
                if (counted && life.brokenAt() > life.outOfServiceAt()) lostThoughSound++;
            }
        }
        out.put("per_router", perRouter(duration))
                .put("lost", lost.total())
                .put("lost_with_no_hop_killed", lostThoughSound)
                .put("retired", retired.total())
                .put("repair_s_p99", repairs.count() == 0 ? Double.valueOf(0) : repairs.seconds(99))
                .put("peak_attempts_over_need", peak(attempts, List.of(lost, retired, needed)))
                .put("delay_over_random", delayOverRandom())
                .put("largest_hop_share", largestHopShare());
        repairs.writeSeconds(out.putObject("repair_s"));
    }

    /** The mean number in service. */
    private @Nullable Double perRouter(long duration) {
        long tunnelMillis = 0;
        for (int owner = 0; owner < timeline.destinations(); owner++) {
            for (Lifecycle life : checker.tunnels().of(owner)) {
                long until = Math.min(duration, Math.min(life.outOfServiceAt(), life.orphanedAt()));
                if (life.inServiceAt() < until) tunnelMillis += Math.max(0, until - Math.max(0, life.inServiceAt()));
            }
        }
        long routerMillis = 0;
        for (long t = 0; t < duration; t += 1000) routerMillis += timeline.upAt(t) * Math.min(1000, duration - t);
        return Ratio.of(tunnelMillis, routerMillis);
    }

    private Series counting(Kind kind, String field, Enum<?> word) {
        Table events = checker.network().of(kind);
        int column = kind.column(field);
        return Series.counting(events, scenario.durationMillis(), row -> events.get(row, column) == word.ordinal());
    }

    private static @Nullable Double peak(Series attempts, List<Series> needs) {
        double peak = 0;
        for (int minute = 0; minute < attempts.minutes(); minute++) {
            long need = 0;
            for (Series each : needs) need += each.inMinute(minute);
            peak = Math.max(peak, (double) attempts.inMinute(minute) / Math.max(1, need));
        }
        return Ratio.of(peak, 1);
    }

    /** A broken tunnel is repaired once it is out of service and the next new one in its direction is in service. */
    private void addRepairs(int owner, Distribution repairs) {
        List<Lifecycle> lives = checker.tunnels().of(owner);
        List<Lifecycle> broken = lives.stream()
                .filter(life -> life.brokeInService() && life.brokenAt() >= 0 && life.ending() != Ending.CLOSED)
                .sorted(Comparator.comparingLong(Lifecycle::brokenAt))
                .toList();
        if (broken.isEmpty()) return;
        var unclaimed = new ArrayList<>(lives);
        unclaimed.sort(Comparator.comparingLong(Lifecycle::inServiceAt));
        for (Lifecycle life : broken) {
            long repairedAt = life.outOfServiceAt();
            if (life.ending() == Ending.LOST) repairedAt = Math.max(repairedAt, claimReplacement(life, unclaimed));
            long watchedUntil = Math.min(repairedAt, life.brokenAt() + REPAIR_TIMEOUT_MS);
            boolean hadItsChance = watchedUntil <= timeline.end()
                    && !timeline.isDisturbed(timeline.hostOf(owner), life.brokenAt(), watchedUntil);
            if (hadItsChance) repairs.add(Distribution.between(life.brokenAt(), repairedAt));
        }
    }

    private static long claimReplacement(Lifecycle broken, List<Lifecycle> unclaimed) {
        for (int i = 0; i < unclaimed.size(); i++) {
            Lifecycle candidate = unclaimed.get(i);
            if (candidate.inbound() != broken.inbound() || candidate.inServiceAt() <= broken.brokenAt()) continue;
            return candidate.inServiceAt() < broken.orphanedAt()
                    ? unclaimed.remove(i).inServiceAt()
                    : NEVER;
        }
        return NEVER;
    }

    /** Of all the tunnels that were built, warm-up included, for destinations that are not hot. */
    private @Nullable Double largestHopShare() {
        Table destinations = checker.network().of(Kind.DESTINATION);
        long[] hops = new long[timeline.routers()];
        for (int row = 0; row < destinations.size(); row++) {
            if (destinations.is(row, Kind.DESTINATION.column("hot"))) continue;
            for (Lifecycle life : checker.tunnels().of(destinations.who(row))) {
                if (life.result() != BuildResult.BUILT) continue;
                for (int hop : life.hops()) if (hop != HistoryWriter.NOBODY) hops[hop]++;
            }
        }
        var shares = Arrays.stream(hops).summaryStatistics();
        return Ratio.of(shares.getMax(), shares.getSum());
    }

    /** Against hops drawn uniformly from the routers that can relay, for the same owners. */
    private @Nullable Double delayOverRandom() {
        double[][] rtt = scenario.network().rttMillis();
        Table routers = checker.network().of(Kind.ROUTER);
        int[] regions = new int[timeline.routers()];
        int[] relays = new int[rtt.length];
        for (int row = 0; row < routers.size(); row++) {
            int region = routers.getInt(row, Kind.ROUTER.column("region"));
            regions[routers.who(row)] = region;
            int line = routers.getInt(row, Kind.ROUTER.column("line"));
            if (!scenario.network().lines().get(line).hasNat()) relays[region]++;
        }
        double[] toRandomRelay = new double[rtt.length];
        for (int region = 0; region < rtt.length; region++) toRandomRelay[region] = mean(rtt[region], relays);
        double betweenRandomRelays = mean(toRandomRelay, relays);

        double built = 0;
        double random = 0;
        for (int owner = 0; owner < timeline.destinations(); owner++) {
            int home = regions[timeline.hostOf(owner)];
            for (Lifecycle life : checker.tunnels().of(owner)) {
                if (life.result() != BuildResult.BUILT) continue;
                random += toRandomRelay[home] + 2 * betweenRandomRelays;
                int here = home;
                for (int hop : life.hops()) {
                    if (hop == HistoryWriter.NOBODY) continue;
                    built += rtt[here][regions[hop]];
                    here = regions[hop];
                }
            }
        }
        return Ratio.of(built, random);
    }

    private static double mean(double[] values, int[] weights) {
        double sum = 0;
        double weight = 0;
        for (int i = 0; i < values.length; i++) {
            sum += values[i] * weights[i];
            weight += weights[i];
        }
        return sum / Math.max(1, weight);
    }
}
