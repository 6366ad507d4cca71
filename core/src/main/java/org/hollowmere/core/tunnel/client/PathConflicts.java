package org.hollowmere.core.tunnel.client;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.hollowmere.core.link.Contact;

/**
 * Enforces promise 2 across the copies and retries of one message, lookup or publication. A first hop knows the sender;
 * an endpoint, gateway or floodfill sees where the datagram goes. No relay may be both. {@code RelayRoles} nearly
 * always keeps them apart already, but roles can change between two tries.
 */
public final class PathConflicts {
    /** Once this many routes are recorded, only those are permitted. */
    private static final int MAX_ROUTES = 128;

    private static final class UsedRoute {
        final Tunnel.Outbound tunnel;
        final Contact recipient;
        long lastUsed;

        UsedRoute(Tunnel.Outbound tunnel, Contact recipient) {
            this.tunnel = tunnel;
            this.recipient = recipient;
        }

        boolean is(Tunnel.Outbound through, Contact to) {
            return tunnel.equals(through) && recipient.endpoint().equals(to.endpoint());
        }
    }

    private final List<UsedRoute> routes = new ArrayList<>();

    /** Whether using both routes would show some relay both the sender and the destination. */
    public static boolean conflict(Tunnel.Outbound one, Contact to, Tunnel.Outbound other, Contact otherTo) {
        return isShown(one, other, otherTo) || isShown(other, one, to);
    }

    public boolean permits(Tunnel.Outbound tunnel, Contact recipient) {
        if (tunnel.hasInnerHop(recipient)) return false;
        for (UsedRoute route : routes) {
            if (route.is(tunnel, recipient)) return true;
            if (conflict(tunnel, recipient, route.tunnel, route.recipient)) return false;
        }
        return routes.size() < MAX_ROUTES;
    }

    /** Whether nothing more may go through this tunnel to a new recipient. */
    public boolean rulesOut(Tunnel.Outbound tunnel) {
        return routes.size() >= MAX_ROUTES
                || routes.stream().anyMatch(route -> isShown(tunnel, route.tunnel, route.recipient));
    }

    /** Whether a new route may show the destination to this relay, as its endpoint or its recipient. */
    public boolean mayShowTo(Contact relay) {
        return routes.size() < MAX_ROUTES && routes.stream().noneMatch(route -> route.tunnel.hasGuard(relay));
    }

    /** Whether one of the relays that have seen the destination passes the test. */
    boolean hasShownTo(Predicate<Contact> test) {
        return routes.stream().anyMatch(route -> test.test(route.recipient) || test.test(route.tunnel.endpoint()));
    }

    public void add(Tunnel.Outbound tunnel, Contact recipient, long now) {
        for (UsedRoute route : routes) {
            if (!route.is(tunnel, recipient)) continue;
            route.lastUsed = now;
            return;
        }
        routes.add(new UsedRoute(tunnel, recipient));
        routes.getLast().lastUsed = now;
    }

    public int count() {
        return routes.size();
    }

    /** Forgets the routes that have carried nothing since {@code time}, because all that they carried is finished. */
    public void forgetBefore(long time) {
        for (int i = routes.size() - 1; i >= 0; i--) {
            if (routes.get(i).lastUsed < time) routes.remove(i);
        }
    }

    /** Whether the first hop of {@code tunnel} sees the destination on the other route. */
    private static boolean isShown(Tunnel.Outbound tunnel, Tunnel.Outbound other, Contact otherTo) {
        return tunnel.hasGuard(otherTo) || tunnel.hasGuard(other.endpoint());
    }
}
