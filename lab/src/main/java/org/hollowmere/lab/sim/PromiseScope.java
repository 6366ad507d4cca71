package org.hollowmere.lab.sim;

import java.util.List;
import java.util.function.Predicate;
import org.hollowmere.lab.check.RestartCheck;
import org.hollowmere.lab.scenario.Change;
import org.hollowmere.lab.scenario.Connectivity;
import org.hollowmere.lab.scenario.Fault;
import org.hollowmere.lab.scenario.Line;
import org.hollowmere.lab.scenario.Plan;
import org.hollowmere.lab.scenario.PlannedRouter;

/**
 * Hollowmere is made for networks of twelve reachable routers or more, so that half of one is six. The checker counts a
 * router as up even if it is behind NAT, cut off, hostile or has never known a live key, so a seed draws until
 * it has a plan that leaves as many. Those that leave fewer are run and judged too.
 */
final class PromiseScope {
    static final int MIN_REACHABLE = 12;

    private PromiseScope() {}

    static boolean covers(Plan plan) {
        List<PlannedRouter> first = plan.routers().subList(0, plan.scenario().routers());
        var connectivity = new Connectivity(plan.scenario().seed(), plan.routers(), plan.faults());
        return first.stream().filter(PromiseScope::isReachable).count() >= MIN_REACHABLE
                && plan.faults().stream()
                        .filter(fault -> fault.change() instanceof Change.Restart)
                        .allMatch(restart -> leavesEnoughRelays(plan, connectivity, restart.at()));
    }

    private static boolean leavesEnoughRelays(Plan plan, Connectivity connectivity, long restartedAt) {
        boolean enough = true;
        for (long t = restartedAt + 1000; t <= restartedAt + RestartCheck.LIMIT_MS; t += 1000) {
            long at = t;
            List<PlannedRouter> up = plan.routers().stream()
                    .filter(router -> plan.isUp(router.index(), at)
                            && !isInForce(
                                    plan, router, at, Change.Pause.class::isInstance, Change.Wake.class::isInstance))
                    .toList();
            // The checker does not judge this restart, so the plan is still good for the other promises.
            if (2 * up.size() < plan.scenario().routers()) return true;
            enough &=
                    up.stream().anyMatch(router -> 2 * connectivity.relaysAround(router.index(), at) >= MIN_REACHABLE);
        }
        return enough;
    }

    private static boolean isReachable(PlannedRouter router) {
        return router.line().nat() == Line.Nat.NONE;
    }

    private static boolean isInForce(
            Plan plan, PlannedRouter router, long at, Predicate<Change> begins, Predicate<Change> ends) {
        int inForce = 0;
        for (Fault fault : plan.faultsOf(router.index())) {
            if (fault.at() <= at && begins.test(fault.change())) inForce++;
            if (fault.at() <= at && ends.test(fault.change())) inForce--;
        }
        return inForce > 0;
    }
}
