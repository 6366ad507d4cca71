package org.hollowmere.lab.report;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.hollowmere.lab.history.Events;
import org.hollowmere.lab.history.Gauge;
import org.hollowmere.lab.history.Kind;
import org.hollowmere.lab.history.Table;
import org.hollowmere.lab.scenario.Scenario;

/** The machines of a benchmark: what each was given, and what was measured on it. A simulation has none. */
final class Machines {
    private static final int HOST = Kind.PLACED.column("host");
    private static final int REGION = Kind.ROUTER.column("region");
    private static final int FLOODFILL = Kind.ROUTER.column("floodfill");
    private static final int HOT = Kind.DESTINATION.column("hot");

    record Fault(int host, Kind.HostFault kind, long at, long until) {}

    private final Events network;
    private final Scenario scenario;
    private final List<List<Integer>> routers = new ArrayList<>();
    private final List<Fault> faults = new ArrayList<>();

    Machines(Events network, Scenario scenario) {
        this.network = network;
        this.scenario = scenario;
        for (int host = 0; host < network.of(Kind.HOST).size(); host++) routers.add(new ArrayList<>());
        for (int router = 0; router < network.of(Kind.PLACED).size(); router++) {
            routers.get(hostOf(router)).add(router);
        }
        Table struck = network.of(Kind.HOST_FAULT);
        for (int row = 0; row < struck.size(); row++) {
            faults.add(new Fault(
                    struck.who(row),
                    Kind.HostFault.values()[struck.getInt(row, Kind.HOST_FAULT.column("kind"))],
                    struck.time(row),
                    struck.get(row, Kind.HOST_FAULT.column("until"))));
        }
    }

    int count() {
        return routers.size();
    }

    List<Fault> faults() {
        return faults;
    }

    List<Integer> routersOf(int host) {
        return routers.get(host);
    }

    int hostOf(int router) {
        return network.of(Kind.PLACED).getInt(router, HOST);
    }

    int regionOf(int router) {
        return network.of(Kind.ROUTER).getInt(router, REGION);
    }

    String regionName(int region) {
        return scenario.network().regions().get(region).name();
    }

    boolean isFloodfill(int router) {
        return network.of(Kind.ROUTER).is(router, FLOODFILL);
    }

    boolean isHot(int destination) {
        return network.of(Kind.DESTINATION).is(destination, HOT);
    }

    /** A sample that lies partly in the span counts in proportion. */
    Usage usage(int host, long from, long until) {
        Table samples = network.of(Kind.MACHINE);
        var usage = new Usage();
        for (int row = samples.seek(host, from); row < samples.size() && samples.who(row) == host; row++) {
            long end = samples.time(row);
            long begin = end - samples.get(row, Gauge.OVER_MS.column());
            if (begin >= until) break;
            usage.add(samples, row, (double) (Math.min(end, until) - Math.max(begin, from)) / Math.max(1, end - begin));
        }
        return usage;
    }

    /** Whatever could explain why the machine was slow in that span. */
    void describe(int host, long from, long until, ObjectNode out) {
        var regions = new TreeSet<String>();
        for (int router : routersOf(host)) regions.add(regionName(regionOf(router)));
        Table destinations = network.of(Kind.DESTINATION);
        long hot = IntStream.range(0, destinations.size())
                .filter(each ->
                        isHot(each) && hostOf(destinations.getInt(each, Kind.DESTINATION.column("router"))) == host)
                .count();
        var struck = new TreeSet<String>();
        for (Fault fault : faults) if (fault.host == host && fault.at <= until) struck.add(Kind.code(fault.kind));
        long allPackets = IntStream.range(0, count())
                .mapToLong(each -> packets(each, from, until))
                .sum();
        Usage usage = usage(host, from, until);
        out.put("host", host)
                .put("regions", String.join(", ", regions))
                .put("speed", network.of(Kind.HOST).get(host, Kind.HOST.column("speed")))
                .put(
                        "routers",
                        routersOf(host).stream()
                                .filter(router -> router < scenario.routers())
                                .count())
                .put(
                        "floodfills",
                        routersOf(host).stream().filter(this::isFloodfill).count())
                .put("hot_addresses", hot)
                .put("packets_over_mean", Ratio.of(packets(host, from, until) * count(), allPackets))
                .put("busy", usage.busy())
                .put("steal", usage.share(Gauge.STEAL_MS))
                .put("queue_ms", usage.queueMillis(Gauge.Group.ROUTER))
                .put("driver_late_ms", worstLateness(host, from, until))
                .put("faults", String.join(", ", struck));
    }

    private long worstLateness(int host, long from, long until) {
        Table late = network.of(Kind.LATENESS);
        return IntStream.range(late.seek(host, from), late.seek(host, until + Series.INTERVAL_MS))
                .mapToLong(row -> late.get(row, Kind.LATENESS.column("worst_ms")))
                .max()
                .orElse(0);
    }

    private long packets(int host, long from, long until) {
        Table work = network.of(Kind.WORK);
        int column = Kind.WORK.column("packets");
        long sum = 0;
        for (int router : routersOf(host)) {
            int last = work.seek(router, until);
            for (int row = work.seek(router, from); row < last; row++) sum += work.get(row, column);
        }
        return sum;
    }
}
