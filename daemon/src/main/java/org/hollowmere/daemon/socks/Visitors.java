package org.hollowmere.daemon.socks;

import java.util.HexFormat;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.time.Timer;
import org.hollowmere.core.wire.Id;
import org.hollowmere.daemon.bytes.Host;
import org.hollowmere.daemon.bytes.Hosts;
import org.hollowmere.daemon.node.Reactor;
import org.jspecify.annotations.Nullable;

/**
 * The destinations that visits come from: one for each site and SOCKS login, never used for another. When there are
 * too many, the idle one that was asked for longest ago makes way; if all are busy, the visit is refused.
 */
final class Visitors {
    private static final int MAX_VISITORS = 24;
    static final long IDLE_MILLIS = 300_000;
    private static final long SWEEP_MILLIS = 30_000;

    private record Key(Id site, String login) {}

    private final Hosts hosts;
    private final Reactor reactor;
    private final Timer sweeper;
    private final Map<Key, Visitor> oldestFirst = new LinkedHashMap<>(16, 0.75f, true);
    private @Nullable Host spare;

    Visitors(Hosts hosts, Reactor reactor) {
        this.hosts = hosts;
        this.reactor = reactor;
        sweeper = reactor.timer(this::sweep);
        sweeper.after(SWEEP_MILLIS);
    }

    Host visiting(Id site, byte[] login) throws Refused {
        var key = new Key(site, HexFormat.of().formatHex(login));
        Visitor visitor = oldestFirst.get(key);
        if (visitor == null) {
            if (oldestFirst.size() == MAX_VISITORS && !dismissOne()) throw new Refused(Reason.NO_CAPACITY);
            visitor = new Visitor(takeSpare());
            oldestFirst.put(key, visitor);
            keepSpare();
        }
        visitor.lastBusy = reactor.now();
        return visitor.host;
    }

    /** Has a destination build its tunnels now, so that the next new visit need not wait for them. */
    void keepSpare() {
        try {
            if (spare == null) spare = hosts.throwaway();
        } catch (Refused _) {
            // The router is at its ceiling. The next sweep tries again.
        }
    }

    private Host takeSpare() throws Refused {
        keepSpare();
        if (spare == null) dismissOne();
        Host taken = spare != null ? spare : hosts.throwaway();
        spare = null;
        return taken;
    }

    private boolean dismissOne() {
        for (Iterator<Visitor> each = oldestFirst.values().iterator(); each.hasNext(); ) {
            Host host = each.next().host;
            if (host.isIdle()) {
                each.remove();
                host.close();
                return true;
            }
        }
        return false;
    }

    private void sweep() {
        for (Iterator<Visitor> each = oldestFirst.values().iterator(); each.hasNext(); ) {
            Visitor visitor = each.next();
            if (!visitor.host.isIdle()) {
                visitor.lastBusy = reactor.now();
            } else if (reactor.now() - visitor.lastBusy >= IDLE_MILLIS) {
                each.remove();
                visitor.host.close();
            }
        }
        keepSpare();
        sweeper.after(SWEEP_MILLIS);
    }

    private static final class Visitor {
        final Host host;
        long lastBusy;

        Visitor(Host host) {
            this.host = host;
        }
    }
}
