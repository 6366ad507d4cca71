package org.hollowmere.lab.report;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Arrays;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.hollowmere.lab.check.Checker;
import org.hollowmere.lab.check.Timeline;
import org.hollowmere.lab.history.Kind;
import org.hollowmere.lab.history.Table;
import org.jspecify.annotations.Nullable;

/** The report's {@code cost}, over the traffic, and for a benchmark how well its driver kept up. */
final class CostFigures {
    private static final int IP_AND_UDP_HEADERS = 28;

    private final Checker checker;
    private final Timeline timeline;
    private final long duration;

    CostFigures(Checker checker, long duration) {
        this.checker = checker;
        this.timeline = checker.timeline();
        this.duration = duration;
    }

    void write(ObjectNode report, long confirmedBytes, Map<String, Number> notes) {
        Table work = checker.network().of(Kind.WORK);
        Series packets = Series.summing(work, duration, "packets");
        long wireBytes = Series.summing(work, duration, "bytes").total() + IP_AND_UDP_HEADERS * packets.total();
        var routerSeconds = new Series(duration);
        for (long t = 0; routerSeconds.covers(t); t += 1000) routerSeconds.add(t, timeline.upAt(t));
        ObjectNode cost = report.putObject("cost")
                .put("wire_bytes_per_confirmed_byte", Ratio.of(wireBytes, confirmedBytes))
                .put("packets_per_router_s", Ratio.of(packets.total(), routerSeconds.total()))
                .put("wire_bytes_per_router_s", Ratio.of(wireBytes, routerSeconds.total()))
                .put("cells_dropped_over_reservation", work.sum("dropped_over_reservation"));
        writeFloodfills(cost, work);
        new UseFigures(checker.network().of(Kind.TRAFFIC), notes, wireBytes, packets.total())
                .write(cost.putObject("by_purpose"), routerSeconds.total());
        packets.writePerSecond(report, "packets_per_s");
        routerSeconds.writePerSecond(report, "routers_up");
        if (checker.network().of(Kind.USAGE).size() > 0) writeUsage(report, cost);
        if (checker.network().of(Kind.LATENESS).size() > 0) writeLateness(report.putObject("driver"));
    }

    private void writeFloodfills(ObjectNode cost, Table work) {
        Table routers = checker.network().of(Kind.ROUTER);
        long intervals = 0;
        long packets = 0;
        long bytes = 0;
        for (int row = 0; row < routers.size(); row++) {
            if (!routers.is(row, Kind.ROUTER.column("floodfill"))) continue;
            int floodfill = routers.who(row);
            for (int i = work.seek(floodfill, 0), last = work.seek(floodfill, duration); i < last; i++) {
                intervals++;
                packets += work.get(i, Kind.WORK.column("packets"));
                bytes += work.get(i, Kind.WORK.column("bytes"));
            }
        }
        long seconds = intervals * Series.INTERVAL_MS / 1000;
        cost.put("packets_per_floodfill_s", Ratio.of(packets, seconds))
                .put("wire_bytes_per_floodfill_s", Ratio.of(bytes + IP_AND_UDP_HEADERS * packets, seconds));
    }

    private void writeUsage(ObjectNode report, ObjectNode cost) {
        Table usage = checker.network().of(Kind.USAGE);
        int over = Kind.USAGE.column("over_ms");
        IntPredicate measured = row -> usage.time(row) > 0 && usage.time(row) - usage.get(row, over) / 2 < duration;
        cost.put("cpu_ms_per_router_s", cpu(usage, measured))
                .put("pss_mb_median", pss(usage, measured, 0.5))
                .put("pss_mb_max", pss(usage, measured, 1));
        ArrayNode cpu = report.withObject("/series").putArray("cpu_ms_per_router_s_by_minute");
        ArrayNode pss = report.withObject("/series").putArray("pss_mb_median_by_minute");
        for (long from = 0; from < duration; from += 60_000) {
            long minute = from / 60_000;
            IntPredicate within = row -> Math.floorDiv(usage.time(row) - usage.get(row, over) / 2, 60_000) == minute;
            cpu.add(cpu(usage, within));
            pss.add(pss(usage, within, 0.5));
        }
    }

    private static @Nullable Double cpu(Table usage, IntPredicate which) {
        long cpu = Arrays.stream(values(usage, "cpu_ms", which)).sum();
        return Ratio.of(
                1000 * cpu, Arrays.stream(values(usage, "over_ms", which)).sum());
    }

    private static @Nullable Double pss(Table usage, IntPredicate which, double share) {
        long[] sorted = Arrays.stream(values(usage, "pss_kb", which)).sorted().toArray();
        return sorted.length == 0 ? null : Ratio.of(sorted[(int) Math.ceil(share * sorted.length) - 1], 1024);
    }

    private void writeLateness(ObjectNode out) {
        Table late = checker.network().of(Kind.LATENESS);
        IntPredicate measured = row -> late.time(row) > 0 && late.time(row) <= duration + Series.INTERVAL_MS;
        long total = Arrays.stream(values(late, "total_ms", measured)).sum();
        long sends = Arrays.stream(values(late, "sends", measured)).sum();
        var busy = Arrays.stream(values(late, "busy_percent", measured)).summaryStatistics();
        out.put("late_ms_mean", Ratio.of(total, sends))
                .put(
                        "late_ms_max",
                        Arrays.stream(values(late, "worst_ms", measured)).max().orElse(0))
                .put("machine_busy_percent_mean", Ratio.of(busy.getSum(), busy.getCount()))
                .put("machine_busy_percent_max", Math.max(0, busy.getMax()));
    }

    private static long[] values(Table table, String field, IntPredicate which) {
        int column = table.kind().column(field);
        return IntStream.range(0, table.size())
                .filter(which)
                .mapToLong(row -> table.get(row, column))
                .toArray();
    }
}
