package org.hollowmere.core.router;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.netdb.membership.FloodfillTable;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.wire.Endpoint;

/**
 * Finds the floodfills that had links with a router before it lost its disk. They go on sending to it: keepalives at
 * first, and then offers of its backup. Anyone can forge those, so they count only once each, and only just after the start.
 */
final class FormerNeighbours {
    /** Longer than the gap between a link's keepalives. */
    private static final long LISTEN_MILLIS = 30_000;

    private static final int MAX_SENDERS = 512;

    private final Timers timers;
    private final FloodfillTable table;
    private final Consumer<Contact> onFound;
    private final long listensUntil;
    private final Set<Endpoint> heard = new HashSet<>();
    private final Set<Endpoint> unidentified = new LinkedHashSet<>();

    FormerNeighbours(Timers timers, FloodfillTable table, Consumer<Contact> onFound) {
        this.timers = timers;
        this.table = table;
        this.onFound = onFound;
        listensUntil = timers.now() + LISTEN_MILLIS;
    }

    /** No link has accepted the packet. */
    void onStrayPacket(Endpoint from) {
        if (timers.now() >= listensUntil || heard.size() >= MAX_SENDERS || !heard.add(from)) return;
        unidentified.add(from);
        identify();
    }

    /** The first packets come before the table does. */
    void identify() {
        for (Endpoint sender : List.copyOf(unidentified)) {
            RouterInfo floodfill = table.at(table.position(sender));
            if (floodfill == null || !floodfill.contact().endpoint().equals(sender)) continue;
            unidentified.remove(sender);
            onFound.accept(floodfill.contact().withoutZeroRttKey());
        }
        if (timers.now() >= listensUntil && table.size() > 0) unidentified.clear();
    }
}
