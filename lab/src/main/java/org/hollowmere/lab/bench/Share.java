package org.hollowmere.lab.bench;

import java.nio.file.Path;
import java.util.List;
import org.hollowmere.lab.scenario.Plan;
import org.hollowmere.lab.scenario.PlannedRouter;
import org.hollowmere.lab.scenario.Scenario;

/**
 * One machine's part in a benchmark.
 *
 * @param startAt the Unix millisecond at which the first routers are launched
 * @param rampMillis the time over which they are; the plan's warm-up begins after it
 * @param delayBetweenHosts false if the network between the machines delays packets by itself; likewise for loss
 * @param data where the routers keep their disks
 * @param out where the history goes
 */
record Share(
        Plan plan,
        Hosts hosts,
        int host,
        long startAt,
        long rampMillis,
        boolean delayBetweenHosts,
        boolean lossBetweenHosts,
        Path data,
        Path out) {
    private static final int TRACED_MESSAGES = 200_000;

    boolean has(int router) {
        return hosts.hostOf(router) == host;
    }

    List<PlannedRouter> routers() {
        return plan.routers().stream().filter(router -> has(router.index())).toList();
    }

    /** The Unix millisecond at which the traffic starts. */
    long trafficAt() {
        return startAt + rampMillis + plan.trafficStart();
    }

    /** Everything under here is the benchmark's own, to be removed when it ends. */
    Path scratch() {
        return data.resolve("bench-host-" + host);
    }

    /** The machine's samples, for people. */
    Path samples() {
        return out.resolve("host-" + host + ".csv");
    }

    /** Enough messages are traced to tell where the time of the slowest 1% goes, and too few to swell the history. */
    int tracedPairIn() {
        Scenario scenario = plan.scenario();
        double messages = scenario.traffic().messagesPerRouterMinute()
                * scenario.routers()
                * (double) scenario.durationMillis()
                / 60_000;
        return (int) Math.max(1, Math.ceil(messages / TRACED_MESSAGES));
    }

    Path sharedState() {
        return scratch().resolve("board");
    }

    /** Beside {@link #sharedState}, where router processes look for it. */
    Path unlistedKeys() {
        return scratch().resolve(BenchHarness.UNLISTED_KEYS);
    }

    Path home(int router) {
        return scratch().resolve(String.valueOf(router));
    }
}
