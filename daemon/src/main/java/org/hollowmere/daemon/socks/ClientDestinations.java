package org.hollowmere.daemon.socks;

import java.util.HexFormat;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.time.Timer;
import org.hollowmere.core.wire.Id;
import org.hollowmere.daemon.bytes.ByteDestination;
import org.hollowmere.daemon.bytes.ByteDestinations;
import org.hollowmere.node.Reactor;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The destinations that SOCKS connections come from: one for each pair of site and SOCKS login, never used for another.
 * When there are too many, the least recently used idle one is closed, or else one that seems abandoned; if all are
 * busy, the connection is refused.
 *
 * <p>A web page chooses which names the browser requests, and every new destination builds tunnels, each of which
 * reveals a guard to another relay. So a token bucket limits new destinations, and a connection that finds it empty is
 * refused.
 */
final class ClientDestinations {
    private static final int MAX_DESTINATIONS = 24;
    static final long IDLE_MILLIS = 300_000;
    private static final long SWEEP_MILLIS = 30_000;

    static final int NEW_VISITOR_BURST = 16;
    static final long NEW_VISITOR_INTERVAL_MILLIS = 60_000;

    private record Key(Id site, String login) {}

    private final ByteDestinations byteDestinations;
    private final Reactor reactor;
    private final Timer sweeper;
    private final Map<Key, Visitor> oldestFirst = new LinkedHashMap<>(16, 0.75f, true);
    private @Nullable ByteDestination spare;
    private long retired;
    private long bucketFullAt = Long.MIN_VALUE;
    private long nextWarningAt = Long.MIN_VALUE;

    ClientDestinations(ByteDestinations byteDestinations, Reactor reactor) {
        this.byteDestinations = byteDestinations;
        this.reactor = reactor;
        sweeper = reactor.timer(this::sweep);
        sweeper.after(SWEEP_MILLIS);
    }

    Visitor visiting(Id site, byte[] login) throws Refused {
        var key = new Key(site, HexFormat.of().formatHex(login));
        retireIfLeft(key);
        Visitor visitor = oldestFirst.get(key);
        if (visitor == null) {
            long fullAt = Math.max(bucketFullAt, reactor.now()) + NEW_VISITOR_INTERVAL_MILLIS;
            if (fullAt > reactor.now() + NEW_VISITOR_BURST * NEW_VISITOR_INTERVAL_MILLIS) throw tooManyNewSites();
            if (oldestFirst.size() == MAX_DESTINATIONS && !dismissOne()) throw new Refused(Reason.NO_CAPACITY);
            visitor = new Visitor(takeSpare());
            bucketFullAt = fullAt;
            oldestFirst.put(key, visitor);
            keepSpare();
        }
        visitor.lastBusy = reactor.now();
        return visitor;
    }

    /** Opens a spare destination now, so that the next new site need not wait for tunnels to be built. */
    void keepSpare() {
        try {
            if (spare == null) spare = byteDestinations.throwaway();
        } catch (Refused _) {
            // The router is at its tunnel limit. The next sweep tries again.
        }
    }

    /** A half-closed stream can keep a destination open after its visitor has left. No later visit may come from it. */
    private void retireIfLeft(Key key) {
        Visitor visitor = oldestFirst.get(key);
        if (visitor == null || visitor.byteDestination.isInUse() || reactor.now() - visitor.lastBusy < IDLE_MILLIS)
            return;
        oldestFirst.remove(key);
        oldestFirst.put(new Key(key.site(), "retired " + retired++), visitor); // No login, which is in hex, matches it.
    }

    private Refused tooManyNewSites() {
        if (reactor.now() >= nextWarningAt) {
            nextWarningAt = reactor.now() + NEW_VISITOR_INTERVAL_MILLIS;
            LoggerFactory.getLogger("socks")
                    .warn(
                            "The proxy is getting requests for new sites too fast, and now allows one a minute. A page may be trying to"
                                    + " trace you: close any that you do not trust.");
        }
        return new Refused(Reason.NO_CAPACITY);
    }

    private ByteDestination takeSpare() throws Refused {
        keepSpare();
        if (spare == null) dismissOne();
        ByteDestination taken = spare != null ? spare : byteDestinations.throwaway();
        spare = null;
        return taken;
    }

    private boolean dismissOne() {
        return dismissOne(ByteDestination::isIdle) || dismissOne(ByteDestination::seemsAbandoned);
    }

    private boolean dismissOne(Predicate<ByteDestination> mayGo) {
        for (Iterator<Visitor> each = oldestFirst.values().iterator(); each.hasNext(); ) {
            ByteDestination byteDestination = each.next().byteDestination;
            if (mayGo.test(byteDestination)) {
                each.remove();
                byteDestination.close();
                return true;
            }
        }
        return false;
    }

    private void sweep() {
        for (Iterator<Visitor> each = oldestFirst.values().iterator(); each.hasNext(); ) {
            Visitor visitor = each.next();
            if (visitor.byteDestination.isInUse()) {
                visitor.lastBusy = reactor.now();
            } else if (visitor.byteDestination.isIdle() && reactor.now() - visitor.lastBusy >= IDLE_MILLIS) {
                each.remove();
                visitor.byteDestination.close();
            }
        }
        keepSpare();
        sweeper.after(SWEEP_MILLIS);
    }
}
