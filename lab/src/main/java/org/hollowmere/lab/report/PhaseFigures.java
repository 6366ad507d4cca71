package org.hollowmere.lab.report;

import static org.hollowmere.lab.check.Timeline.NEVER;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.hollowmere.lab.check.Checker;
import org.hollowmere.lab.check.Timeline;
import org.hollowmere.lab.history.Kind;
import org.hollowmere.lab.history.Table;
import org.hollowmere.lab.scenario.Floor;
import org.hollowmere.lab.scenario.Scenario;
import org.jspecify.annotations.Nullable;

/** For each phase of a benchmark: when its machines finished it, what they did meanwhile, and what the last ones had. */
final class PhaseFigures {
    private static final int LAST_MACHINES = 5;

    /** A machine's waits are calm again once no more than this share are as slow as the calm period's slowest 1%... */
    private static final double CALM_SLOW_SHARE = 0.05;

    /** ...in so many intervals in a row, or in all that are left. */
    private static final int CALM_INTERVALS = 3;

    private final Checker checker;
    private final Timeline timeline;
    private final Machines machines;
    private final ArrayNode out;

    PhaseFigures(Checker checker, Machines machines, ArrayNode out) {
        this.checker = checker;
        this.timeline = checker.timeline();
        this.machines = machines;
        this.out = out;
    }

    /** The first period is the calm one. */
    void write(Scenario scenario, List<PeriodFigures> periods) {
        writeForming(scenario.routers());
        PeriodFigures calm = periods.getFirst();
        if (!calm.offers().isEmpty()) writeCalm(calm);
        long slowFrom = calm.slowFrom() == NEVER ? 2 * Floor.of(scenario).all().p99() : calm.slowFrom();
        for (PeriodFigures figures : periods.subList(1, periods.size())) {
            writeRecovery(figures, slowFrom);
            writeReturn(figures.period());
        }
    }

    private void writeForming(int routers) {
        Table starts = checker.network().of(Kind.STARTED);
        long origin =
                IntStream.range(0, starts.size()).mapToLong(starts::time).min().orElse(0);
        var started = new TreeMap<Integer, Long>();
        for (int router = 0; router < routers; router++) {
            started.merge(machines.hostOf(router), since(origin, starts.next(router, origin)), Math::max);
        }
        writeFinishes("routers started", "the first start", origin, started);
        var ready = new TreeMap<Integer, Long>();
        var slowest = new TreeMap<Integer, Long>();
        long lastReady = origin;
        for (int destination = 0; destination < timeline.destinations(); destination++) {
            int router = timeline.hostOf(destination);
            long at = checker.network().of(Kind.READY).next(destination, origin);
            if (router >= routers || timeline.nextDeath(router, origin) < Math.min(at, 0)) continue;
            // One that was killed before it was ever ready did not finish, whatever it did after its restart.
            if (at > timeline.nextDeath(router, origin)) at = NEVER;
            ready.merge(machines.hostOf(router), since(origin, at), Math::max);
            slowest.merge(machines.hostOf(router), since(starts.next(router, origin), at), Math::max);
            lastReady = Math.max(lastReady, Math.min(at, timeline.end()));
        }
        writeFinishes("addresses ready", "the first start", origin, ready);
        write("the slowest join", "the router's start", slowest, origin, lastReady, lastReady);
    }

    /** The traffic's pace is given, so machines are ranked by how slow their messages were. */
    private void writeCalm(PeriodFigures calm) {
        var p99 = new TreeMap<Integer, Long>();
        bySendingMachine(calm).forEach((host, offers) -> {
            long[] sorted = offers.stream().mapToLong(Offer::took).sorted().toArray();
            p99.put(host, sorted[Math.ceilDiv(99 * sorted.length, 100) - 1]);
        });
        long until = calm.period().until();
        write("calm traffic: a machine's p99", "each message's send", p99, 0, until, until);
    }

    private void writeRecovery(PeriodFigures figures, long slowFrom) {
        Period period = figures.period();
        var calmAgain = new TreeMap<Integer, Long>();
        bySendingMachine(figures).forEach((host, offers) -> {
            boolean struck =
                    machines.faults().stream().anyMatch(fault -> fault.host() == host && period.covers(fault.at()));
            if (!struck) calmAgain.put(host, timeToCalm(period, offers, slowFrom));
        });
        writeFinishes("other machines' waits calm again", origin(period), period.from(), calmAgain);
    }

    private static long timeToCalm(Period period, List<Offer> offers, long slowFrom) {
        int intervals = Series.intervalsIn(period.until() - period.from());
        long[] all = new long[intervals];
        long[] slow = new long[intervals];
        for (Offer offer : offers) {
            int interval = (int) ((offer.at() - period.from()) / Series.INTERVAL_MS);
            all[interval]++;
            if (offer.took() > slowFrom) slow[interval]++;
        }
        long lastFault = (period.lastFault() - period.from()) / Series.INTERVAL_MS;
        int calmFrom = 0;
        for (int interval = 0; interval < intervals; interval++) {
            if ((double) slow[interval] > CALM_SLOW_SHARE * (double) all[interval]) calmFrom = interval + 1;
            else if (interval + 1 - Math.max(calmFrom, lastFault) >= CALM_INTERVALS) break;
        }
        return calmFrom == intervals ? NEVER : (long) calmFrom * Series.INTERVAL_MS;
    }

    /** Routers that the scenario kills meanwhile are left out. */
    private void writeReturn(Period period) {
        Table starts = checker.network().of(Kind.STARTED);
        var reachable = new TreeMap<Integer, Long>();
        var slowest = new TreeMap<Integer, Long>();
        long lastReturn = period.from();
        for (Machines.Fault fault : machines.faults()) {
            if (fault.kind() != Kind.HostFault.POWER_LOSS || !period.covers(fault.at())) continue;
            IntPredicate returns = router -> machines.hostOf(router) == fault.host()
                    && timeline.isUp(router, fault.at() - 1)
                    && timeline.nextDeath(router, fault.at() + 1) == NEVER;
            for (int destination = 0; destination < timeline.destinations(); destination++) {
                int router = timeline.hostOf(destination);
                if (!returns.test(router)) continue;
                long start = starts.next(router, fault.at());
                long probed = checker.network().of(Kind.PROBED).next(destination, start);
                reachable.merge(fault.host(), since(fault.at(), probed), Math::max);
                if (start != NEVER) slowest.merge(fault.host(), since(start, probed), Math::max);
                lastReturn = Math.max(lastReturn, Math.min(probed, timeline.end()));
            }
        }
        write(
                "returned machines: all addresses reachable",
                "its power loss",
                reachable,
                period.from(),
                lastReturn,
                lastReturn);
        write(
                "returned machines: the slowest restart",
                "the router's start",
                slowest,
                period.from(),
                lastReturn,
                lastReturn);
    }

    private void writeFinishes(String name, String origin, long from, Map<Integer, Long> took) {
        if (took.isEmpty()) return;
        List<Long> sorted = took.values().stream().sorted().toList();
        long rest = timeline.end() - from;
        write(
                name,
                origin,
                took,
                from,
                from + Math.min(rank(sorted, 90), rest),
                from + Math.min(sorted.getLast(), rest));
    }

    /** The machines' usage is given until {@code most} had finished, and that of the last ones until {@code all} had. */
    private void write(String name, String origin, Map<Integer, Long> took, long from, long most, long all) {
        if (took.isEmpty()) return;
        List<Integer> order =
                took.keySet().stream().sorted(Comparator.comparing(took::get)).toList();
        List<Long> sorted = took.values().stream().sorted().toList();
        var usage = new Usage();
        for (int host : order) usage.add(machines.usage(host, from, most));
        ObjectNode phase = out.addObject()
                .put("name", name)
                .put("counted_from", origin)
                .put("machines", order.size())
                .put("unfinished", sorted.stream().filter(each -> each == NEVER).count())
                .put("half_s", seconds(rank(sorted, 50)))
                .put("most_s", seconds(rank(sorted, 90)))
                .put("last_s", seconds(sorted.getLast()))
                .put("usage_from_s", seconds(from))
                .put("usage_until_s", seconds(most))
                .put("routers_cpu_s", Ratio.of(usage.ofRouters() * (double) (most - from), 1000));
        usage.write(phase.putObject("usage"));
        int median = rank(order, 50);
        machines.describe(median, from, all, phase.putObject("median").put("took_s", seconds(rank(sorted, 50))));
        ArrayNode last = phase.putArray("last");
        for (int i = order.size() - 1; i >= Math.max(0, order.size() - LAST_MACHINES); i--) {
            machines.describe(order.get(i), from, all, last.addObject().put("took_s", seconds(sorted.get(i))));
        }
        ObjectNode each = phase.putObject("took_s_by_host");
        took.forEach((host, millis) -> each.put(host.toString(), seconds(millis)));
    }

    private Map<Integer, List<Offer>> bySendingMachine(PeriodFigures figures) {
        return figures.offers().stream()
                .collect(Collectors.groupingBy(offer -> machines.hostOf(timeline.hostOf(offer.sender()))));
    }

    private static String origin(Period period) {
        return "the fault at " + period.from() / 1000 + " s";
    }

    private static long since(long from, long to) {
        return Distribution.between(from, to);
    }

    private static <T> T rank(List<T> sorted, int percent) {
        return sorted.get(Math.ceilDiv(percent * sorted.size(), 100) - 1);
    }

    private static @Nullable Double seconds(long millis) {
        return millis == NEVER ? null : millis / 1000.0;
    }
}
