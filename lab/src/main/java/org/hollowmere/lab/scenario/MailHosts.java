package org.hollowmere.lab.scenario;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** The published destinations that stand in for the mail hosts of devices that sleep, in groups of three. */
final class MailHosts {
    private static final int GROUP = 3;
    private static final int DEVICES_PER_GROUP = 20_000;

    private final int[] destinations;

    /** Those that churn spares come first. */
    MailHosts(List<PlannedRouter> firstRouters) {
        long devices =
                firstRouters.stream().filter(router -> router.line().sleeps()).count();
        destinations = firstRouters.stream()
                .filter(router -> router.line().published() && router.destinations() > 0)
                .sorted(Comparator.comparingDouble(Planner::churnWeight)
                        .thenComparing(router -> !router.hot())
                        .thenComparing(PlannedRouter::floodfill)
                        .thenComparingInt(router -> -router.line().upKbit()))
                .limit(GROUP * Math.ceilDiv(devices, DEVICES_PER_GROUP))
                .mapToInt(PlannedRouter::firstDestination)
                .toArray();
    }

    /** Fewer than three only if fewer routers publish. */
    int[] of(int mailbox) {
        if (destinations.length < GROUP) return destinations.clone();
        int first = GROUP * (mailbox % (destinations.length / GROUP));
        return Arrays.copyOfRange(destinations, first, first + GROUP);
    }
}
