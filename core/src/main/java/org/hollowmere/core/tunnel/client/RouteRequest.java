package org.hollowmere.core.tunnel.client;

import java.util.List;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.tunnel.path.RelayRoles;

/**
 * A message needs an outbound tunnel to {@code gateway} that does not conflict with its earlier tries.
 *
 * @param cutOff the endpoints that cannot reach the gateway, though others can
 */
public record RouteRequest(PathConflicts conflicts, Contact gateway, List<Contact> cutOff) {
    public RouteRequest(PathConflicts conflicts, Contact gateway) {
        this(conflicts, gateway, List.of());
    }

    public boolean isMetBy(Tunnel.Outbound tunnel) {
        return conflicts.permits(tunnel, gateway)
                && cutOff.stream()
                        .noneMatch(endpoint ->
                                endpoint.id().equals(tunnel.endpoint().id()));
    }

    boolean isDetour() {
        return !cutOff.isEmpty();
    }

    /** Whether a path with {@code relay} in this role could meet the request. */
    boolean admits(Contact relay, RelayRoles.Role role, RelayRoles roles) {
        return switch (role) {
            case GUARD -> !roles.countsAs(relay, gateway) && !conflicts.hasShownTo(seen -> roles.countsAs(relay, seen));
            case MIDDLE -> !roles.countsAs(relay, gateway);
            case FAR_END ->
                conflicts.mayShowTo(relay) && cutOff.stream().noneMatch(endpoint -> roles.countsAs(relay, endpoint));
        };
    }
}
