package org.hollowmere.lab.report;

import static org.hollowmere.lab.check.Timeline.NEVER;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.hollowmere.lab.check.Checker;
import org.hollowmere.lab.check.Timeline;
import org.hollowmere.lab.check.Tunnels.Lifecycle;
import org.hollowmere.lab.history.HistoryWriter;
import org.hollowmere.lab.history.Kind;
import org.hollowmere.lab.history.Table;
import org.jspecify.annotations.Nullable;

/**
 * The report's {@code lookups}. A lookup is one that floodfills answered with a lease set; cache hits are counted
 * separately.
 */
final class LookupFigures {
    private static final int TOOK = Kind.RESOLVED.column("took_ms");
    private static final int CACHED = Kind.RESOLVED.column("cached");
    private static final int VERSION = Kind.RESOLVED.column("version");
    private static final int FIRST_EXPIRY = Kind.RESOLVED.column("first_expiry");
    private static final int LEASE_VERSION = Kind.LEASE.column("version");
    private static final int LEASE_TUNNEL = Kind.LEASE.column("tunnel");
    private static final int LEASE_EXPIRES = Kind.LEASE.column("expires");
    private static final int PUBLISHED_VERSION = Kind.PUBLISHED.column("version");
    private static final int REQUESTS = Kind.WORK.column("lookup_requests");

    private record Lease(Lifecycle tunnel, long version, long expires) {}

    private final Checker checker;
    private final Timeline timeline;
    private final long duration;
    private final Series lookups;
    private final Series cached;
    private final Series allGatewaysDead;
    private final Series allTunnelsDead;
    private final Distribution times = new Distribution();
    private final Distribution deadLeases = new Distribution(1_200_000);

    LookupFigures(Checker checker, long duration) {
        this.checker = checker;
        this.timeline = checker.timeline();
        this.duration = duration;
        lookups = new Series(duration);
        cached = new Series(duration);
        allGatewaysDead = new Series(duration);
        allTunnelsDead = new Series(duration);
    }

    void write(ObjectNode report) {
        for (int destination = 0; destination < timeline.destinations(); destination++) add(destination);
        ObjectNode out = report.putObject("lookups")
                .put("count", lookups.total())
                .put("from_cache", cached.total())
                .put("all_gateways_dead", allGatewaysDead.total())
                .put("all_tunnels_dead", allTunnelsDead.total())
                .put("dead_lease_s_p99", deadLeases.count() == 0 ? Double.valueOf(0) : deadLeases.seconds(99))
                .put("busiest_floodfill_over_mean", busiestFloodfill(report));
        times.writeMillis(out.putObject("took_ms"));
        deadLeases.writeSeconds(out.putObject("dead_lease_s"));
        lookups.writePerSecond(report, "lookups_per_s");
        allTunnelsDead.writePerSecond(report, "lookups_all_tunnels_dead_per_s");
        Series.summing(checker.network().of(Kind.WORK), duration, "lookup_requests")
                .writePerSecond(report, "lookup_requests_per_s");
    }

    private void add(int destination) {
        List<Lease> leases = leasesOf(destination);
        var byVersion = new HashMap<Long, List<Lease>>();
        for (Lease lease : leases) {
            byVersion.computeIfAbsent(lease.version, _ -> new ArrayList<>()).add(lease);
        }
        Map<Long, Long> lastGiven = new HashMap<>();
        Table resolved = checker.network().of(Kind.RESOLVED);
        for (int row = resolved.start(destination), last = resolved.start(destination + 1); row < last; row++) {
            long t = resolved.time(row);
            if (resolved.is(row, CACHED)) {
                cached.add(t, 1);
                continue;
            }
            lastGiven.put(resolved.get(row, VERSION), t);
            if (!lookups.covers(t)) continue;
            lookups.add(t, 1);
            times.add(resolved.get(row, TOOK));
            judgeAnswer(
                    t, byVersion.getOrDefault(resolved.get(row, VERSION), List.of()), resolved.get(row, FIRST_EXPIRY));
        }
        for (Lifecycle tunnel : checker.tunnels().of(destination)) {
            if (tunnel.inbound() && tunnel.brokeInService() && tunnel.brokenAt() >= 0) {
                addDeadLease(destination, tunnel, leases, lastGiven);
            }
        }
    }

    private void judgeAnswer(long t, List<Lease> leases, long firstExpiry) {
        boolean gatewayAlive = leases.isEmpty();
        boolean tunnelAlive = leases.isEmpty();
        for (Lease lease : leases) {
            // The reader leaves out leases that are about to expire.
            if (lease.expires < firstExpiry) continue;
            int gateway = lease.tunnel.hops()[2];
            gatewayAlive |=
                    gateway == HistoryWriter.NOBODY || timeline.nextDeath(gateway, lease.tunnel.startedAt()) > t;
            tunnelAlive |= lease.tunnel.brokenAt() > t;
        }
        if (!gatewayAlive) allGatewaysDead.add(t, 1);
        if (!tunnelAlive) allTunnelsDead.add(t, 1);
    }

    /** Floodfills name a lease until a version without it is acknowledged, or later if a lookup shows that they did. */
    private void addDeadLease(int owner, Lifecycle tunnel, List<Lease> leases, Map<Long, Long> lastGiven) {
        long lastVersion = Long.MIN_VALUE;
        long expires = Long.MIN_VALUE;
        long lastSeen = Long.MIN_VALUE;
        for (Lease lease : leases) {
            if (!lease.tunnel.equals(tunnel)) continue;
            lastVersion = Math.max(lastVersion, lease.version);
            expires = Math.max(expires, lease.expires);
            lastSeen = Math.max(lastSeen, lastGiven.getOrDefault(lease.version, Long.MIN_VALUE));
        }
        long namedUntil = Math.max(lastSeen, Math.min(expires, supersededAt(owner, lastVersion)));
        if (namedUntil < tunnel.brokenAt()) return;
        // A lease set whose owner is gone simply expires, which says nothing about how fast leases are withdrawn.
        if (timeline.isDisturbed(timeline.hostOf(owner), tunnel.brokenAt(), namedUntil)) return;
        deadLeases.add(Math.min(namedUntil, timeline.end()) - tunnel.brokenAt());
    }

    private long supersededAt(int owner, long version) {
        Table published = checker.network().of(Kind.PUBLISHED);
        for (int row = published.start(owner), last = published.start(owner + 1); row < last; row++) {
            if (published.get(row, PUBLISHED_VERSION) > version) return published.time(row);
        }
        return NEVER;
    }

    private List<Lease> leasesOf(int owner) {
        Table all = checker.network().of(Kind.LEASE);
        var leases = new ArrayList<Lease>();
        for (int row = all.start(owner), last = all.start(owner + 1); row < last; row++) {
            Lifecycle tunnel = checker.tunnels().find(owner, all.getInt(row, LEASE_TUNNEL), all.time(row));
            if (tunnel != null) leases.add(new Lease(tunnel, all.get(row, LEASE_VERSION), all.get(row, LEASE_EXPIRES)));
        }
        return leases;
    }

    /** A promoted floodfill counts in the minutes in which it was asked. */
    private @Nullable Double busiestFloodfill(ObjectNode report) {
        Table routers = checker.network().of(Kind.ROUTER);
        Table work = checker.network().of(Kind.WORK);
        int minutes = lookups.minutes();
        long[] most = new long[minutes];
        long[] total = new long[minutes];
        double[] floodfillsUp = new double[minutes];
        for (int row = 0; row < routers.size(); row++) {
            boolean configured = routers.is(row, Kind.ROUTER.column("floodfill"));
            int floodfill = routers.who(row);
            var requests = new Series(duration);
            for (int i = work.start(floodfill), last = work.start(floodfill + 1); i < last; i++) {
                requests.add(work.time(i), work.get(i, REQUESTS));
            }
            for (int minute = 0; minute < minutes; minute++) {
                most[minute] = Math.max(most[minute], requests.inMinute(minute));
                total[minute] += requests.inMinute(minute);
                boolean serves = configured || requests.inMinute(minute) > 0;
                if (serves && timeline.isUp(floodfill, minute * 60_000L + 30_000)) floodfillsUp[minute]++;
            }
        }
        ArrayNode byMinute = report.withObject("/series").putArray("busiest_floodfill_over_mean_by_minute");
        Double worst = null;
        for (int minute = 0; minute < minutes; minute++) {
            Double ratio = Ratio.of(most[minute] * floodfillsUp[minute], total[minute]);
            byMinute.add(ratio);
            if (ratio != null && (worst == null || ratio > worst)) worst = ratio;
        }
        return worst;
    }
}
