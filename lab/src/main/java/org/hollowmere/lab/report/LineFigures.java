package org.hollowmere.lab.report;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Arrays;
import java.util.List;
import org.hollowmere.lab.check.Checker;
import org.hollowmere.lab.check.Timeline;
import org.hollowmere.lab.history.Events;
import org.hollowmere.lab.history.Kind;
import org.hollowmere.lab.history.Table;
import org.hollowmere.lab.history.Use;
import org.hollowmere.lab.scenario.Line;
import org.hollowmere.lab.scenario.Scenario;

/** The report's {@code cost.by_line}: what a router on each line costs in a day, and what its start costs. */
final class LineFigures {
    private static final double MB_A_DAY_PER_BYTE_A_SECOND = 86_400 / 1e6;

    private static final class Totals {
        final long[] received = new long[Use.values().length];
        final Distribution startMillis = new Distribution();
        final Distribution startKb = new Distribution();
        long sent;
        long seconds;
        /** What is sent is counted in whole intervals, of which the last may outlast the traffic. */
        long secondsOfSending;
    }

    private final Events network;
    private final Timeline timeline;
    private final long duration;
    private final List<Line> lines;
    private final List<Totals> byLine;
    private final Totals[] byRouter;

    LineFigures(Checker checker, Scenario scenario) {
        network = checker.network();
        timeline = checker.timeline();
        duration = scenario.durationMillis();
        lines = scenario.network().lines();
        byLine = lines.stream().map(_ -> new Totals()).toList();
        byRouter = new Totals[timeline.routers()];
        addRouters();
        addBytes();
        addStarts();
    }

    void write(ObjectNode out) {
        for (int line = 0; line < lines.size(); line++) {
            if (byLine.get(line).seconds > 0)
                write(byLine.get(line), out.putObject(lines.get(line).name()));
        }
    }

    private static void write(Totals totals, ObjectNode out) {
        double sent = MB_A_DAY_PER_BYTE_A_SECOND * totals.sent * totals.seconds / totals.secondsOfSending;
        double received =
                MB_A_DAY_PER_BYTE_A_SECOND * Arrays.stream(totals.received).sum();
        out.put("mb_per_day", Ratio.of(sent + received, totals.seconds))
                .put("sent_mb_per_day", Ratio.of(sent, totals.seconds));
        ObjectNode byUse = out.putObject("received_mb_per_day");
        for (Use use : Use.values()) {
            long bytes = totals.received[use.ordinal()];
            if (bytes > 0) byUse.put(Kind.code(use), Ratio.of(MB_A_DAY_PER_BYTE_A_SECOND * bytes, totals.seconds));
        }
        if (totals.startMillis.count() > 0) totals.startMillis.writeSeconds(out.putObject("start_to_ready_s"));
        if (totals.startKb.count() > 0) {
            out.putObject("start_kb")
                    .put("count", totals.startKb.count())
                    .put("p50", totals.startKb.percentile(50))
                    .put("max", totals.startKb.percentile(100));
        }
    }

    private void addRouters() {
        Table routers = network.of(Kind.ROUTER);
        long intervalsEnd = Math.ceilDiv(duration, Series.INTERVAL_MS) * Series.INTERVAL_MS;
        for (int row = 0; row < routers.size(); row++) {
            Totals totals = byLine.get(routers.getInt(row, Kind.ROUTER.column("line")));
            byRouter[routers.who(row)] = totals;
            for (long t = 0; t < intervalsEnd; t += 1000) {
                if (!timeline.isUp(routers.who(row), t)) continue;
                totals.secondsOfSending++;
                if (t < duration) totals.seconds++;
            }
        }
    }

    private void addBytes() {
        Table work = network.of(Kind.WORK);
        int bytes = Kind.WORK.column("bytes");
        int packets = Kind.WORK.column("packets");
        for (int row = 0; row < work.size(); row++) {
            if (work.time(row) < 0 || work.time(row) >= duration) continue;
            byRouter[work.who(row)].sent += work.get(row, bytes) + Line.IP_AND_UDP_HEADERS * work.get(row, packets);
        }
        Table traffic = network.of(Kind.TRAFFIC);
        int use = Kind.TRAFFIC.column("use");
        int received = Kind.TRAFFIC.column("bytes");
        for (int row = 0; row < traffic.size(); row++)
            byRouter[traffic.who(row)].received[traffic.getInt(row, use)] += traffic.get(row, received);
    }

    /** Only of routers that join during the traffic. One that is killed before it is ready has no time. */
    private void addStarts() {
        Table costs = network.of(Kind.START_COST);
        for (int row = 0; row < costs.size(); row++) {
            if (costs.time(row) > 0)
                byRouter[costs.who(row)].startKb.add(costs.get(row, Kind.START_COST.column("bytes")) / 1000);
        }
        for (int destination = 0; destination < timeline.destinations(); destination++) {
            int router = timeline.hostOf(destination);
            long started = network.of(Kind.STARTED).next(router, Long.MIN_VALUE);
            if (started <= 0 || started == Timeline.NEVER) continue;
            long ready = network.of(Kind.READY).next(destination, started);
            if (ready <= timeline.nextDeath(router, started))
                byRouter[router].startMillis.add(Distribution.between(started, ready));
        }
    }
}
