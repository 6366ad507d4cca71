package org.hollowmere.core.tunnel.client;

import org.hollowmere.core.flow.TokenBucket;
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

    private final TokenBucket tries;
    private final TokenBucket deferrable;
    private boolean shortOfCpu;

    BuildBudget(Timers timers) {
        tries = new TokenBucket(timers, 2, 240);
        deferrable = new TokenBucket(timers, DEFERRABLE_PER_SECOND, 1);
    }

    void setShortOfCpu(boolean isShort) {
        shortOfCpu = isShort;
    }

    boolean isShortOfCpu() {
        return shortOfCpu;
    }

    boolean mayTry() {
        return tries.has();
    }

    /** For a build that can wait. */
    boolean takeDeferrable() {
        return !shortOfCpu || deferrable.take();
    }

    void onStarted() {
        tries.take();
    }

    void onBuilt() {
        tries.spend(-TRIES_PER_TUNNEL);
    }
}
