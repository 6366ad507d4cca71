package org.hollowmere.core.tunnel.relay;

import org.hollowmere.core.link.RouterId;
import org.hollowmere.core.time.ExpiringMap;
import org.hollowmere.core.time.Timers;

/**
 * Divides an endpoint's share of a busy floodfill equally among the tunnels that post to it, by the generic cell rate
 * algorithm. The floodfill cannot tell them apart, and must not. It lasts from the floodfill's refusal until no tunnel
 * asks for more than its part.
 */
final class PostThrottle {
    /** Under the 187 requests that a floodfill keeps for each subnet. */
    private static final double POSTS_PER_SECOND = 150;

    /** Two of the longest records. */
    private static final int BURST = 8;

    private static final long REMEMBER_MILLIS = 10_000;
    private static final int MAX_FLOODFILLS = 16;
    private static final int MAX_TUNNELS = 512;

    private final Timers timers;

    /** For each busy floodfill, the time by which each tunnel's posts so far were due. */
    private final ExpiringMap<RouterId, ExpiringMap<EndpointHop.Handle, Double>> busy;

    PostThrottle(Timers timers) {
        this.timers = timers;
        busy = new ExpiringMap<>(timers, REMEMBER_MILLIS, MAX_FLOODFILLS);
    }

    void onBusy(RouterId floodfill) {
        var tunnels = busy.get(floodfill);
        busy.put(floodfill, tunnels != null ? tunnels : new ExpiringMap<>(timers, REMEMBER_MILLIS, MAX_TUNNELS));
    }

    boolean admit(RouterId floodfill, EndpointHop.Handle tunnel) {
        var tunnels = busy.get(floodfill);
        if (tunnels == null) return true;
        Double last = tunnels.get(tunnel);
        double now = (double) timers.now();
        double due = last == null ? now : Math.max(last, now);
        double interval = 1000 * (tunnels.size() + (last == null ? 1 : 0)) / POSTS_PER_SECOND;
        boolean admitted = due - now < BURST * interval;
        tunnels.put(tunnel, admitted ? due + interval : due);
        if (!admitted) onBusy(floodfill);
        return admitted;
    }
}
