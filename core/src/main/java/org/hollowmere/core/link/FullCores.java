package org.hollowmere.core.link;

import org.hollowmere.core.time.Timers;
import org.hollowmere.core.time.X;

/**
 * Sets the <em>rest</em>: the least time from one turn of the router's thread to the next, while other processes fill the
 * machine's cores. It is a network card's adaptive interrupt moderation.
 *
 * <p>Waking up is half of a router's work, and packets that wait for a turn share one wake-up. Full cores do that by themselves,
 * but too late: they give each process an equal share, so the busiest relays fall seconds behind before the others have begun
 * to wait. Routers that rest leave them the time. All on one machine see the same wait for a core, so they rest alike.
 */
final class FullCores {
    /** A thread waits about so long on cores that are four fifths busy. */
    private static final long FREE_BELOW_MICROS = X.n("from", 500);
    /** The rest approaches this multiple of any further wait. */
    private static final long GAIN = X.n("k", 50);
    /** It takes so many reports to get most of the way. With fewer, all of a machine's routers overshoot together. */
    private static final long SMOOTHING = X.n("a", 8);

    /** One bad second must not count for much. */
    private static final long MAX_WAIT_MICROS = 5_000;

    private static final long MAX_REST_MILLIS = X.n("max", 100);
    /** A longer rest saves little more, so the router must then do less as well. */
    private static final long OVERFULL_FROM_MILLIS = X.n("cont", 60);
    /** Doing less frees the cores before the cause is gone. */
    private static final long OVERFULL_FOR_MILLIS = X.n("hold", 10_000);

    /** A router with fewer packets than this each second has little to save. */
    private static final long QUIET_BELOW_PACKETS = X.n("quiet", 40);
    /** Nor has one whose turns would read more than this, and its socket must not overflow. */
    private static final long ENOUGH_FOR_A_TURN = X.n("batch", 32);

    private final Timers timers;
    

    private long neededMicros;
    private long restMillis;
    private long overfullUntil = Long.MIN_VALUE;

    FullCores(Timers timers) {
        this.timers = timers;
    }

    /** Once a second: how long the thread waited for a core each time that it ran, and how many packets it received. */
    void onReport(long waitMicros, long packets) {
        
        long aim = X.n("k", 50) * (Math.min(waitMicros, MAX_WAIT_MICROS) - X.n("from", 500));
        neededMicros = Math.clamp(neededMicros + (aim - neededMicros) / X.n("a", 8), 0, 1000 * X.n("max", 100));
        restMillis = packets < QUIET_BELOW_PACKETS ? 0 : Math.min(neededMillis(), 1000 * ENOUGH_FOR_A_TURN / Math.max(1, packets));
        if (neededMillis() >= X.n("cont", 60)) overfullUntil = timers.now() + OVERFULL_FOR_MILLIS;
    }

    long restMillis() {
        return restMillis;
    }

    /** The longest rest of any router on this machine. */
    long neededMillis() {
        return neededMicros / 1000;
    }

    /** Whether resting has lately not been enough. */
    boolean areOverfull() {
        return timers.now() < overfullUntil;
    }
}
