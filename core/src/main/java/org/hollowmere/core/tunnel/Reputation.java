package org.hollowmere.core.tunnel;

import java.util.Objects;
import org.hollowmere.core.link.RouterId;
import org.hollowmere.core.time.Expiring;
import org.hollowmere.core.time.Timers;

/** What a router's own builds have lately shown about relays. It can lower a relay's chances, and never raise them. */
final class Reputation {
    private static final int MOST_REMEMBERED = 512;
    private static final long REMEMBER_MILLIS = 600_000;
    /** Not nothing: in a small network the relay that just failed may be the only one left to try. */
    private static final double SHUNNED = 0.001;

    /**
     * Many that fail have only restarted, so they regain this much by degrees: too little to matter where others work.
     */
    private static final double LONG_SHUNNED = 0.03;

    private static final double REGAINS_DOUBLE_IN_MILLIS = 4_000;
    private static final double MOST_DOUBTED = 0.01;

    private record Standing(double weight, long shunnedAt, long shunnedUntil) {}

    private final Timers timers;
    private final Expiring<RouterId, Standing> standings;

    Reputation(Timers timers) {
        this.timers = timers;
        this.standings = new Expiring<>(timers, REMEMBER_MILLIS, MOST_REMEMBERED);
    }

    double weight(RouterId relay) {
        Standing standing = standings.get(relay);
        if (standing == null) return 1;
        if (timers.now() >= standing.shunnedUntil) return standing.weight;
        double regained = SHUNNED * StrictMath.pow(2, (timers.now() - standing.shunnedAt) / REGAINS_DOUBLE_IN_MILLIS);
        return Math.min(standing.weight, Math.min(regained, LONG_SHUNNED));
    }

    void shun(RouterId relay, long millis) {
        Standing old = standings.get(relay);
        standings.put(relay, new Standing(old == null ? 1 : old.weight, timers.now(), timers.now() + millis));
    }

    /** The relay had a part in a failure that may not have been its fault. */
    void doubt(RouterId relay) {
        Standing old = Objects.requireNonNullElse(standings.get(relay), new Standing(1, 0, Long.MIN_VALUE));
        standings.put(relay, new Standing(Math.max(MOST_DOUBTED, old.weight * 0.6), old.shunnedAt, old.shunnedUntil));
    }
}
