package org.hollowmere.lab.check;

import static org.hollowmere.lab.check.Findings.at;

import org.hollowmere.lab.history.Events;
import org.hollowmere.lab.history.HistoryWriter;
import org.hollowmere.lab.history.Kind;
import org.hollowmere.lab.history.Table;

/** Promise 2: no relay's records ever contain both the sender's router identity and the destination. */
final class LinkageCheck {
    private LinkageCheck() {}

    static void check(Events network, Timeline timeline, Tunnels tunnels, Findings findings) {
        checkHoldings(network, timeline, findings);
        checkParcels(network, findings);
        for (int owner = 0; owner < timeline.destinations(); owner++) {
            for (Tunnels.Life tunnel : tunnels.of(owner)) checkPath(owner, tunnel, findings);
        }
    }

    private static void checkHoldings(Events network, Timeline timeline, Findings findings) {
        findings.examine(Promise.LINKAGE, network.of(Kind.INSPECTED).sum("items"));
        Table leaks = network.of(Kind.LEAKED);
        for (int row = 0; row < leaks.size(); row++) {
            int destination = leaks.getInt(row, Kind.LEAKED.column("destination"));
            if (timeline.hostOf(destination) == leaks.who(row)) continue;
            Kind.Place place = Kind.Place.values()[leaks.getInt(row, Kind.LEAKED.column("place"))];
            String story = "At %s, the %s of router %d held the key of destination %d, which is not one of its own."
                    .formatted(at(leaks.time(row)), Kind.code(place), leaks.who(row), destination);
            findings.violate(Promise.LINKAGE, leaks.time(row), story);
        }
    }

    private static void checkParcels(Events network, Findings findings) {
        findings.examine(Promise.LINKAGE, network.of(Kind.WORK).sum("parcels"));
        Table shown = network.of(Kind.SHOWN_TO_HOP);
        for (int row = 0; row < shown.size(); row++) {
            if (shown.get(row, Kind.SHOWN_TO_HOP.column("hop")) != 0) continue;
            String story = "At %s, destination %d showed a lease or a blinded key to the first hop of its tunnel %d."
                    .formatted(at(shown.time(row)), shown.who(row), shown.get(row, Kind.SHOWN_TO_HOP.column("tunnel")));
            findings.violate(Promise.LINKAGE, shown.time(row), story);
        }
    }

    /** The far end of a tunnel sees leases and blinded keys, so it must never be the first hop as well. */
    private static void checkPath(int owner, Tunnels.Life tunnel, Findings findings) {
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
