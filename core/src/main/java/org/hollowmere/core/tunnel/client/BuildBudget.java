package org.hollowmere.core.tunnel.client;

import java.util.function.LongSupplier;
import org.hollowmere.core.flow.RateMeter;
import org.hollowmere.core.flow.TokenBucket;
import org.hollowmere.core.link.ThreadLag;
import org.hollowmere.core.time.Timers;

/**
 * How many builds a router's pools may start together. Each pool has a budget too, but a disconnected router would
 * exhaust them all.
 *
 * <p>A build costs its owner nine operations on the curve. When the router is short of CPU its builds are late and its
 * tunnels seem slow for that reason alone, so hedges and replacements would take the rest of its time.
 */
final class BuildBudget {
    /** Each successful build earns this many attempts. With half the network dead, one in eight succeeds at first. */
    private static final int TRIES_PER_TUNNEL = 12;

    /** While short of CPU, for all the pools that can do without. */
    private static final double DEFERRABLE_PER_SECOND = 1;

    /** While most relays are short of CPU, a build must end before another begins. The later they are, the fewer builds there are. */
    private static final int UNDER_WAY_IF_LATE = 3;

    /** By so many must recent refusals for want of CPU outnumber successes. A few slow or hostile relays cannot cause that. */
    private static final int EXCESS_REFUSALS = 3;

    private static final long VERY_LATE_MILLIS = 120;

    private static final long REFUSALS_COUNT_MILLIS = 10_000;

    /** While short of CPU, each such refusal holds back all the pools that can wait. */
    private static final long PAUSE_AFTER_REFUSAL_MILLIS = 2_500;

    private final Timers timers;
    private final RateMeter excessRefusals = new RateMeter(10_000);
    private final ThreadLag lag;
    private final LongSupplier lateness;
    private final LongSupplier underWay;
    private final TokenBucket tries;
    private final TokenBucket deferrable;
    private long refusedUntil = Long.MIN_VALUE;
    private long deferUntil = Long.MIN_VALUE;

    BuildBudget(Timers timers, ThreadLag lag, LongSupplier lateness, LongSupplier underWay) {
        this.timers = timers;
        this.lag = lag;
        this.lateness = lateness;
        this.underWay = underWay;
        tries = new TokenBucket(timers, 2, 240);
        deferrable = new TokenBucket(timers, DEFERRABLE_PER_SECOND, 1);
    }

    /** Whether this router is, or most of its neighbours are. */
    boolean isShortOfCpu() {
        return lag.isShort() || areOthersShort();
    }

    /** The same, but full cores do not count until they make somebody late. */
    boolean isVeryShortOfCpu() {
        return lag.isShort() || timers.now() < refusedUntil || lateness.getAsLong() >= VERY_LATE_MILLIS;
    }

    /** For a pool that has lost its tunnels. */
    boolean mayRepair() {
        return !areOthersShort() || underWay.getAsLong() < UNDER_WAY_IF_LATE;
    }

    boolean mayTry() {
        return tries.has();
    }

    /** For a build that can wait. */
    boolean takeDeferrable() {
        if (areOthersShort() && underWay.getAsLong() > 0) return false;
        return !isShortOfCpu() || (timers.now() >= deferUntil && deferrable.take());
    }

    void onStarted() {
        tries.take();
    }

    void onBuilt() {
        tries.spend(-TRIES_PER_TUNNEL);
        excessRefusals.add(-1, timers.now());
    }

    void onRefusedForCpu() {
        excessRefusals.add(1, timers.now());
        if (excessRefusals.recentTotal(timers.now()) >= EXCESS_REFUSALS)
            refusedUntil = timers.now() + REFUSALS_COUNT_MILLIS;
        if (isShortOfCpu()) deferUntil = timers.now() + PAUSE_AFTER_REFUSAL_MILLIS;
    }

    private boolean areOthersShort() {
        return lateness.getAsLong() > 0 || timers.now() < refusedUntil;
    }
}
