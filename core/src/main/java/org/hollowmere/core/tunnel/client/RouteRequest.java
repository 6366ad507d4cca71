package org.hollowmere.core.tunnel.client;

import org.hollowmere.core.link.Contact;
import org.hollowmere.core.tunnel.path.RelayRoles;

/** A message needs an outbound tunnel to {@code gateway} that does not conflict with its earlier tries. */
public record RouteRequest(PathConflicts conflicts, Contact gateway) {
    public boolean isMetBy(Tunnel.Outbound tunnel) {
        return conflicts.permits(tunnel, gateway);
    }

    /** Whether a path with {@code relay} in this role could meet the request. */
    boolean admits(Contact relay, RelayRoles.Role role, RelayRoles roles) {
        return switch (role) {
            case GUARD -> !roles.countsAs(relay, gateway) && !conflicts.hasShownTo(seen -> roles.countsAs(relay, seen));
            case MIDDLE -> !roles.countsAs(relay, gateway);
            case FAR_END -> conflicts.mayShowTo(relay);
        };
    }
}
