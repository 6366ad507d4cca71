package org.hollowmere.lab.bench;

import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.router.RouterConfig;
import org.hollowmere.lab.bench.SharedScenarioState.Column;
import org.hollowmere.lab.bench.SharedScenarioState.Setting;
import org.hollowmere.lab.history.HistoryWriter;
import org.hollowmere.lab.scenario.Change;
import org.hollowmere.lab.scenario.Fault;
import org.hollowmere.lab.scenario.Line;
import org.hollowmere.lab.scenario.PlannedRouter;
import org.hollowmere.lab.scenario.Scenario;
import org.hollowmere.node.Deadline;
import org.hollowmere.text.Problem;

/**
 * Updates the {@link SharedScenarioState} as faults begin and end. It covers the routers of every machine, because a
 * link is affected by the faults at both of its ends.
 */
final class NetworkConditions {
    static final int MILLION = 1_000_000;
    private static final int TUNNELS_PER_DESTINATION = 8;

    private final SharedScenarioState sharedState;

    /** The active faults, by router and then by event, in the order in which they began. */
    private final Map<Integer, Map<Integer, Change>> inForce = new HashMap<>();

    NetworkConditions(Share share, List<Address> addresses) throws IOException, Problem {
        Scenario.Network network = share.plan().scenario().network();
        int regions = network.regions().size();
        sharedState = SharedScenarioState.create(
                share.sharedState(), regions, share.hosts().endpoints(), addresses);
        sharedState.set(Setting.SEED, share.plan().scenario().seed());
        sharedState.set(Setting.UNIX_ZERO, share.trafficAt());
        sharedState.set(
                Setting.MONOTONIC_ZERO, Deadline.monotonicClock() + share.trafficAt() - System.currentTimeMillis());
        sharedState.set(Setting.TRAFFIC_MILLIS, share.plan().scenario().durationMillis());
        sharedState.set(Setting.JITTER_MICROS, Math.round(1000 * network.jitterMillis()));
        sharedState.set(Setting.LOSS_PPM, Math.round(MILLION * network.loss()));
        sharedState.set(Setting.DELAY_BETWEEN_HOSTS, share.delayBetweenHosts() ? 1 : 0);
        sharedState.set(Setting.LOSS_BETWEEN_HOSTS, share.lossBetweenHosts() ? 1 : 0);
        for (int from = 0; from < regions; from++) {
            for (int to = 0; to < regions; to++) {
                sharedState.setDelayMicros(from, to, Math.round(1000 * network.rttMillis()[from][to] / 2));
            }
        }
        for (PlannedRouter router : share.plan().routers()) describe(router, share);
    }

    SharedScenarioState sharedState() {
        return sharedState;
    }

    void apply(Fault fault) {
        int router = fault.router();
        switch (fault.change()) {
            case Change.Cut _, Change.Degrade _ -> troubles(router).put(fault.event(), fault.change());
            case Change.Heal _, Change.Mend _ -> troubles(router).remove(fault.event());
            case Change.Skew(long millis) ->
                sharedState.set(router, Column.SKEW_MILLIS, sharedState.get(router, Column.SKEW_MILLIS) + millis);
            case Change.Betray(var how) ->
                sharedState.set(
                        router, Column.BETRAYALS, sharedState.get(router, Column.BETRAYALS) | 1L << how.ordinal());
            default -> {}
        }
        post(router, inForce.getOrDefault(router, Map.of()));
    }

    private Map<Integer, Change> troubles(int router) {
        return inForce.computeIfAbsent(router, _ -> new LinkedHashMap<>());
    }

    private void describe(PlannedRouter router, Share share) {
        int index = router.index();
        int tunnels = Math.max(RouterConfig.DEFAULT_MAX_TUNNELS, TUNNELS_PER_DESTINATION * router.destinations());
        sharedState.set(index, Column.HOST, share.hosts().hostOf(index));
        sharedState.set(index, Column.MAX_GUARDS, router.maxGuards());
        sharedState.set(index, Column.REGION, router.region());
        sharedState.set(index, Column.FLOODFILL, router.floodfill() ? 1 : 0);
        describe(index, router.line());
        sharedState.set(index, Column.MAX_TUNNELS, tunnels);
        sharedState.set(index, Column.HOT_DESTINATION, router.hot() ? router.firstDestination() : HistoryWriter.NOBODY);
        sharedState.set(index, Column.MAY_BETRAY, share.plan().mayBetray(index) ? 1 : 0);
        post(index, Map.of());
    }

    private void describe(int router, Line line) {
        sharedState.set(router, Column.NAT, line.hasNat() ? 1 : 0);
        sharedState.set(router, Column.SYMMETRIC, line.nat() == Line.Nat.SYMMETRIC ? 1 : 0);
        sharedState.set(router, Column.UP_KBIT, line.upKbit());
        sharedState.set(router, Column.DOWN_KBIT, line.downKbit());
        sharedState.set(router, Column.TOLD, line.told() ? 1 : 0);
        sharedState.set(router, Column.ROLE, line.role().ordinal());
        sharedState.setReal(router, Column.ROAM_EVERY_MILLIS, line.roamEveryMillis());
        Line.Quality quality = line.quality();
        sharedState.set(router, Column.MTU, quality.mtu());
        sharedState.setReal(router, Column.BUFFER_MILLIS, quality.bufferMillis());
        sharedState.setReal(router, Column.DELAY_MILLIS, quality.delayMillis());
        sharedState.setReal(router, Column.JITTER_MILLIS, quality.jitterMillis());
        sharedState.setReal(router, Column.LOSS, quality.loss());
        sharedState.setReal(router, Column.LOSS_BURST, quality.lossBurst());
        sharedState.setReal(router, Column.STALL_MILLIS, quality.stallMillis());
        sharedState.setReal(router, Column.STALL_EVERY_MILLIS, quality.stallEveryMillis());
    }

    /** Of several loss rates or bandwidth caps, the latest applies. */
    private void post(int router, Map<Integer, Change> troubles) {
        long cuts = 0;
        long twoWayCuts = 0;
        long lossPpm = -1;
        long upKbit = -1;
        double delayMillis = 0;
        for (var trouble : troubles.entrySet()) {
            if (trouble.getValue() instanceof Change.Cut(boolean oneWay)) {
                long bit = 1L << (trouble.getKey() % Long.SIZE);
                cuts |= bit;
                if (!oneWay) twoWayCuts |= bit;
            } else if (trouble.getValue() instanceof Change.Degrade(var loss, double delay, var cap)) {
                if (loss.isPresent()) lossPpm = Math.round(MILLION * loss.getAsDouble());
                if (cap.isPresent()) upKbit = cap.getAsInt();
                delayMillis += delay;
            }
        }
        sharedState.set(router, Column.CUTS, cuts);
        sharedState.set(router, Column.TWO_WAY_CUTS, twoWayCuts);
        sharedState.set(router, Column.DEGRADED_LOSS_PPM, lossPpm);
        sharedState.set(router, Column.DEGRADED_UP_KBIT, upKbit);
        sharedState.set(router, Column.EXTRA_DELAY_MICROS, Math.round(1000 * delayMillis));
    }
}
