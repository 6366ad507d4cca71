package org.hollowmere.core.stream;

import java.util.random.RandomGenerator;
import org.hollowmere.core.time.NetworkTime;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.tunnel.LoadState;
import org.hollowmere.core.tunnel.Tunnels;

/** What the layers below give to every stream of one destination. */
record Surroundings(RandomGenerator random, Timers timers, NetworkTime time, Tunnels tunnels) {
    long now() {
        return timers.now();
    }

    LoadState load() {
        return tunnels.load();
    }

    /** The earlier of two alarms, where a {@code candidate} that has already rung does not count. */
    long sooner(long alarm, long candidate) {
        return candidate > now() ? Math.min(alarm, candidate) : alarm;
    }
}
