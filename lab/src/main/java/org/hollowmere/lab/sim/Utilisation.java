package org.hollowmere.lab.sim;

import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.hollowmere.lab.scenario.PlannedRouter;

/**
 * How full each kind of router's thread and uplink are. An average over all routers hides the one that limits a network.
 */
final class Utilisation {
    /** A machine's totals since the run began. The bytes include those that its uplink had no room for. */
    record Used(PlannedRouter router, boolean up, double threadMillis, long sentBytes) {}

    private final Map<Integer, Used> before = new HashMap<>();

    /** Shares from 0 to 1 since the last call, named as in {@code thread.most.floodfill}. */
    Map<String, Double> take(Iterable<Used> machines, long elapsedMillis) {
        var threads = new HashMap<String, DoubleSummaryStatistics>();
        var uplinks = new HashMap<String, DoubleSummaryStatistics>();
        for (Used now : machines) {
            Used then = before.put(now.router.index(), now);
            if (then == null || !then.up || !now.up) continue;
            double thread = (now.threadMillis - then.threadMillis) / elapsedMillis;
            double kbit = 8.0 * (now.sentBytes - then.sentBytes) / elapsedMillis;
            add(threads, now.router, thread);
            add(uplinks, now.router, kbit / now.router.line().upKbit());
        }
        var figures = new TreeMap<String, Double>();
        Map.of("thread", threads, "uplink", uplinks)
                .forEach((part, kinds) -> kinds.forEach((kind, shares) -> {
                    figures.put(part + ".mean." + kind, rounded(shares.getAverage()));
                    figures.put(part + ".most." + kind, rounded(shares.getMax()));
                }));
        return figures;
    }

    private static void add(Map<String, DoubleSummaryStatistics> kinds, PlannedRouter router, double share) {
        kinds.computeIfAbsent(kindOf(router), _ -> new DoubleSummaryStatistics())
                .accept(share);
    }

    private static String kindOf(PlannedRouter router) {
        if (router.hot()) return "hot";
        return router.floodfill() ? "floodfill" : router.line().name();
    }

    private static double rounded(double share) {
        return Math.round(1e4 * share) / 1e4;
    }
}
