package org.hollowmere.core.router;

import org.hollowmere.core.link.Links;
import org.hollowmere.core.netdb.record.FloodfillPolicy;
import org.hollowmere.core.tunnel.path.GuardSet;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Internet;

/**
 * The operator's settings.
 *
 * @param endpoint where the router listens; if that is not a public address, it learns its address from its peers
 * @param upKbit the limit on its sending rate, or {@link #NO_LIMIT}; in both cases it measures its uplink's capacity
 * @param maxTunnels the limit on its own destinations' tunnels; each destination needs four
 * @param client whether it only dials out: it issues no router info, and so is never listed, relays nothing, answers no
 *     requests, and adds no guards when its first ones refuse it
 * @param server whether a client-only router hosts a service, for which it keeps peer backups and does add guards
 * @param errand whether a client-only router is started to call a newsroom, so that its start dates that call
 * @param maxGuards how many guards its destinations may use under load; whoever floods one can bring them all into use
 * @param maxAddresses how many destinations a client-only router may publish, each with memory of its own; or {@link
 *     #SHARED_MEMORY}
 */
public record RouterConfig(
        Endpoint endpoint,
        Internet internet,
        FloodfillPolicy floodfill,
        int upKbit,
        int maxTunnels,
        boolean client,
        boolean server,
        boolean errand,
        int maxGuards,
        int maxAddresses) {
    public static final int NO_LIMIT = Links.NO_LIMIT;
    /** Any number may be published, and whoever fills two of them can tell which others are on this router. */
    public static final int SHARED_MEMORY = 0;

    public static final int DEFAULT_MAX_ADDRESSES = 3;
    public static final int DEFAULT_MAX_TUNNELS = 256;
    public static final int DEFAULT_MAX_GUARDS = GuardSet.IN_USE;
    public static final int MOST_GUARDS = GuardSet.MAX_IN_USE;

    /** An ordinary router, which relays if it is reachable. */
    public RouterConfig(Endpoint endpoint, Internet internet, FloodfillPolicy floodfill, int upKbit, int maxTunnels) {
        this(endpoint, internet, floodfill, upKbit, maxTunnels, false);
    }

    public RouterConfig(
            Endpoint endpoint,
            Internet internet,
            FloodfillPolicy floodfill,
            int upKbit,
            int maxTunnels,
            boolean client) {
        this(
                endpoint,
                internet,
                floodfill,
                upKbit,
                maxTunnels,
                client,
                false,
                false,
                DEFAULT_MAX_GUARDS,
                SHARED_MEMORY);
    }

    /**
     * A client-only router. Its driver must give it a new identity at each start, so that its runs cannot be linked.
     */
    public static RouterConfig client(Endpoint endpoint, Internet internet, int upKbit, int maxTunnels) {
        return new RouterConfig(endpoint, internet, FloodfillPolicy.NEVER, upKbit, maxTunnels, true);
    }

    /** The client-only router of a source or a desk. */
    public static RouterConfig errand(Endpoint endpoint, Internet internet, int upKbit) {
        return new RouterConfig(
                endpoint,
                internet,
                FloodfillPolicy.NEVER,
                upKbit,
                DEFAULT_MAX_TUNNELS,
                true,
                false,
                true,
                DEFAULT_MAX_GUARDS,
                SHARED_MEMORY);
    }

    /** A client-only router at a lasting address, as any is unless it is asked to relay. No other has a reason to dial it. */
    public static RouterConfig hiddenServer(Endpoint endpoint, Internet internet, int upKbit, int maxTunnels) {
        return new RouterConfig(
                endpoint,
                internet,
                FloodfillPolicy.NEVER,
                upKbit,
                maxTunnels,
                true,
                true,
                false,
                DEFAULT_MAX_GUARDS,
                SHARED_MEMORY);
    }

    public RouterConfig withMaxGuards(int count) {
        return new RouterConfig(
                endpoint, internet, floodfill, upKbit, maxTunnels, client, server, errand, count, maxAddresses);
    }

    public RouterConfig withMaxAddresses(int count) {
        assert client || count == SHARED_MEMORY : "a relay has no memory to spare";
        return new RouterConfig(
                endpoint, internet, floodfill, upKbit, maxTunnels, client, server, errand, maxGuards, count);
    }

    /** Whether it is a person's own, which comes and goes, and must leave no trace of that with others. */
    boolean isVisitor() {
        return client && !server;
    }
}
