package org.hollowmere.lab.report;

import com.fasterxml.jackson.databind.node.ArrayNode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.ToDoubleFunction;
import org.hollowmere.lab.history.Gauge;
import org.hollowmere.lab.history.Gauge.Group;
import org.jspecify.annotations.Nullable;

/**
 * The time that traced messages spent at their stops, beside the state of those stops' machines. Messages are grouped by how
 * long a thread there waited for a core, so the first group shows what is left when cores are free.
 */
final class StopFigures {
    /** The groups' bounds, in percent of the messages. */
    private static final List<Integer> BOUNDS = List.of(0, 5, 25, 50, 75, 95, 100);

    /** The machines' figures are means over the route. */
    private record Route(long took, long atStops, double queueMillis, double restMillis, double steal) {}

    private StopFigures() {}

    static void write(Machines machines, List<Offer> offers, ArrayNode out) {
        var routes = new ArrayList<Route>();
        for (Offer offer : offers) {
            Journey journey = offer.journey();
            if (journey != null) routes.add(route(machines, offer, journey));
        }
        routes.sort(Comparator.comparingDouble(Route::queueMillis));
        for (int i = 1; i < BOUNDS.size(); i++) {
            List<Route> group =
                    routes.subList(routes.size() * BOUNDS.get(i - 1) / 100, routes.size() * BOUNDS.get(i) / 100);
            if (group.isEmpty()) continue;
            var waits = new Distribution();
            var atStops = new Distribution();
            for (Route route : group) {
                waits.add(route.took);
                atStops.add(route.atStops);
            }
            out.addObject()
                    .put("from_percent", BOUNDS.get(i - 1))
                    .put("to_percent", BOUNDS.get(i))
                    .put("queue_ms", mean(group, Route::queueMillis))
                    .put("rest_ms", mean(group, Route::restMillis))
                    .put("steal", mean(group, Route::steal))
                    .put("at_stops_p50", atStops.percentile(50))
                    .put("at_stops_mean", mean(group, route -> (double) route.atStops))
                    .put("wait_p99", waits.percentile(99));
        }
    }

    /** Machines are read as the message was sent, since a longer span for a slower message would favour some groups. */
    private static Route route(Machines machines, Offer offer, Journey journey) {
        double queue = 0;
        double rest = 0;
        double steal = 0;
        for (int router : journey.routers()) {
            Usage usage = machines.usage(machines.hostOf(router), offer.at(), offer.at() + 1_000);
            queue += usage.queueMillis(machines.isFloodfill(router) ? Group.FLOODFILL : Group.ROUTER);
            rest += usage.restMillis();
            steal += Objects.requireNonNullElse(usage.share(Gauge.STEAL_MS), 0.0);
        }
        int stops = journey.routers().size();
        long atStops = journey.legs().getOrDefault(Journey.Leg.TRANSIT, 0L);
        return new Route(offer.took(), atStops, queue / stops, rest / stops, steal / stops);
    }

    private static @Nullable Double mean(List<Route> group, ToDoubleFunction<Route> figure) {
        return Ratio.of(group.stream().mapToDouble(figure).sum(), group.size());
    }
}
