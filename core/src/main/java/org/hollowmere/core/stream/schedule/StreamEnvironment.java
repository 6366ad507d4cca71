package org.hollowmere.core.stream.schedule;

import java.util.random.RandomGenerator;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.time.NetworkTime;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.tunnel.client.CongestionState;
import org.hollowmere.core.tunnel.client.Tunnels;

/** What the layers below give to every stream of one destination. */
public record StreamEnvironment(
        Crypto crypto, RandomGenerator random, Timers timers, NetworkTime time, Tunnels tunnels) {
    public long now() {
        return timers.now();
    }

    public CongestionState load() {
        return tunnels.load();
    }

    /** The earlier of two deadlines, ignoring a {@code candidate} that has already passed. */
    public long sooner(long nextTimeout, long candidate) {
        return candidate > now() ? Math.min(nextTimeout, candidate) : nextTimeout;
    }
}
