package org.hollowmere.lab.check;

import static org.hollowmere.lab.check.Findings.at;

import java.util.HashSet;
import java.util.List;
import java.util.stream.IntStream;
import org.hollowmere.core.tunnel.client.TraceTag.Purpose;
import org.hollowmere.lab.history.Events;
import org.hollowmere.lab.history.HistoryWriter;
import org.hollowmere.lab.history.Kind;
import org.hollowmere.lab.history.Table;

/** Promise 2: no relay's records ever contain both the sender's router identity and the destination. */
final class LinkageCheck {
    /** A relay that comes or goes moves the roles. Gossip spreads that, and a router then reviews its holders. */
    private static final long ROLES_SETTLE_MS = 60_000;

    private LinkageCheck() {}

    static void check(Events network, Timeline timeline, Tunnels tunnels, Findings findings) {
        checkHoldings(network, timeline, findings);
        checkPairs(network, timeline, findings);
        checkDatagrams(network, findings);
        for (int owner = 0; owner < timeline.destinations(); owner++) {
            for (Tunnels.Lifecycle tunnel : tunnels.of(owner)) checkPath(owner, tunnel, findings);
        }
    }

    private static void checkHoldings(Events network, Timeline timeline, Findings findings) {
        findings.examine(Promise.LINKAGE, network.of(Kind.INSPECTED).sum("items"));
        Table leaks = network.of(Kind.LEAKED);
        for (int row = 0; row < leaks.size(); row++) {
            int destination = leaks.getInt(row, Kind.LEAKED.column("destination"));
            if (timeline.hostsOfAddress(destination).contains(leaks.who(row))) continue;
            Kind.Place place = Kind.Place.values()[leaks.getInt(row, Kind.LEAKED.column("place"))];
            String story = "At %s, the %s of router %d held the key of destination %d, which is not one of its own."
                    .formatted(at(leaks.time(row)), Kind.code(place), leaks.who(row), destination);
            findings.violate(Promise.LINKAGE, leaks.time(row), story);
        }
    }

    private static void checkPairs(Events network, Timeline timeline, Findings findings) {
        Table pairs = network.of(Kind.PAIRED);
        var told = new HashSet<List<Integer>>();
        for (int row = 0; row < pairs.size(); row++) {
            long t = pairs.time(row);
            int destination = pairs.getInt(row, Kind.PAIRED.column("destination"));
            boolean given = pairs.getInt(row, Kind.PAIRED.column("given")) != 0;
            Kind.Trace beside = Kind.Trace.values()[pairs.getInt(row, Kind.PAIRED.column("beside"))];
            if (!given && mayHaveHadToDial(timeline, timeline.hostOf(destination), beside, t)) continue;
            if (!told.add(List.of(pairs.who(row), destination))) continue;
            String story = "At %s, router %d %s the lease record of destination %d, beside a %s of its unlisted router."
                    .formatted(at(t), pairs.who(row), given ? "was given" : "held", destination, Kind.code(beside));
            findings.violate(Promise.LINKAGE, t, story);
        }
    }

    /** Such a router may have to dial a relay that still holds its last record: a new guard, or a card after a restart. */
    private static boolean mayHaveHadToDial(Timeline timeline, int host, Kind.Trace beside, long t) {
        return IntStream.range(0, timeline.routers())
                .filter(router -> router != host || beside == Kind.Trace.LINK)
                .anyMatch(router -> timeline.cameOrWent(router, t - ROLES_SETTLE_MS, t));
    }

    private static void checkDatagrams(Events network, Findings findings) {
        findings.examine(Promise.LINKAGE, network.of(Kind.WORK).sum("datagrams"));
        Table linked = network.of(Kind.LINKED);
        for (int row = 0; row < linked.size(); row++) {
            String story = ("At %s, for one %s of destination %d, router %d was the first hop (of tunnel %d), and as"
                            + " %s (through tunnel %d) also saw the lease or blinded key.")
                    .formatted(
                            at(linked.time(row)),
                            Kind.code(Purpose.values()[linked.getInt(row, Kind.LINKED.column("purpose"))]),
                            linked.who(row),
                            linked.get(row, Kind.LINKED.column("relay")),
                            linked.get(row, Kind.LINKED.column("first_hop_of")),
                            Kind.code(Kind.Role.values()[linked.getInt(row, Kind.LINKED.column("shown_as"))]),
                            linked.get(row, Kind.LINKED.column("shown_through")));
            findings.violate(Promise.LINKAGE, linked.time(row), story);
        }
    }

    /** The far end of a tunnel sees leases and blinded keys, so it must never be the first hop as well. */
    private static void checkPath(int owner, Tunnels.Lifecycle tunnel, Findings findings) {
        if (tunnel.inServiceAt() == Timeline.NEVER) return;
        findings.examine(Promise.LINKAGE, 1);
        int guard = tunnel.hops()[0];
        int farEnd = tunnel.hops()[2];
        if (farEnd != HistoryWriter.NOBODY && farEnd != guard) return;
        String story =
                "At %s, destination %d began to use tunnel %d, which is short or ends at its first hop, router %d."
                        .formatted(at(tunnel.inServiceAt()), owner, tunnel.number(), guard);
        findings.violate(Promise.LINKAGE, tunnel.inServiceAt(), story);
    }
}
