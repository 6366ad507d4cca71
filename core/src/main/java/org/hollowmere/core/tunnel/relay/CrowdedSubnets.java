package org.hollowmere.core.tunnel.relay;

import java.util.Objects;
import org.hollowmere.core.time.ExpiringMap;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.tunnel.cell.TunnelLifetime;

/** The neighbouring subnets from which routers at many sites (/24s) have lately asked for tunnels, as in a hosting range. */
final class CrowdedSubnets {
    /** Renting so many in one subnet costs more than renting one in each of two. */
    static final int SITES = 8;

    private static final int MAX_SUBNETS = 256;

    private final Timers timers;
    private final ExpiringMap<Long, ExpiringMap<Long, Boolean>> sitesBySubnet;

    CrowdedSubnets(Timers timers) {
        this.timers = timers;
        sitesBySubnet = new ExpiringMap<>(timers, TunnelLifetime.HOP_MILLIS, MAX_SUBNETS);
    }

    void onRequest(long subnet, long site) {
        ExpiringMap<Long, Boolean> sites = Objects.requireNonNullElseGet(
                sitesBySubnet.get(subnet), () -> new ExpiringMap<>(timers, TunnelLifetime.HOP_MILLIS, SITES));
        sites.put(site, true);
        sitesBySubnet.put(subnet, sites);
    }

    boolean contains(long subnet) {
        ExpiringMap<Long, Boolean> sites = sitesBySubnet.get(subnet);
        return sites != null && sites.isFull();
    }
}
