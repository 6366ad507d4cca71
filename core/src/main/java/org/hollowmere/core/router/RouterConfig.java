package org.hollowmere.core.router;

import org.hollowmere.core.link.Links;
import org.hollowmere.core.netdb.record.FloodfillPolicy;
import org.hollowmere.core.router.RouterProfile.Listed;
import org.hollowmere.core.router.RouterProfile.Unlisted;
import org.hollowmere.core.tunnel.client.TunnelPool;
import org.hollowmere.core.tunnel.path.GuardSet;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Internet;

/**
 * The operator's settings.
 *
 * @param endpoint where the router listens; if that is not a public address, it learns its address from its peers
 * @param upKbit the limit on its sending rate, or {@link #NO_LIMIT}; in both cases it measures its uplink's capacity
 * @param maxTunnels the limit on its own destinations' tunnels; each destination needs four
 * @param maxGuards how many guards its destinations may use under load; whoever floods one can bring them all into use
 * @param maxAddresses how many destinations an unlisted router may publish, each with memory of its own; or {@link
 *     #SHARED_MEMORY}
 * @param maxTunnelsPerAddress how many of {@code maxTunnels} one published destination may have, however busy it is
 * @param sleepMillis the mean time from one call of a personal router to the next, or {@link #NO_SLEEP}
 */
public record RouterConfig(
        Endpoint endpoint,
        Internet internet,
        RouterProfile profile,
        int upKbit,
        int maxTunnels,
        int maxGuards,
        int maxAddresses,
        int maxTunnelsPerAddress,
        long sleepMillis) {
    public static final int NO_LIMIT = Links.NO_LIMIT;
    /** Any number may be published, and whoever fills two of them can tell which others are on this router. */
    public static final int SHARED_MEMORY = 0;

    public static final long NO_SLEEP = 0;
    public static final long DEFAULT_SLEEP_MILLIS = 900_000;

    public static final int DEFAULT_MAX_ADDRESSES = 3;
    public static final int DEFAULT_MAX_TUNNELS = 256;
    public static final int TUNNELS_OF_HIDDEN_ADDRESS = TunnelPool.MIN_TUNNELS;
    public static final int DEFAULT_MAX_GUARDS = GuardSet.IN_USE;
    public static final int MOST_GUARDS = GuardSet.MAX_IN_USE;

    public RouterConfig(Endpoint endpoint, Internet internet, RouterProfile profile, int upKbit, int maxTunnels) {
        this(endpoint, internet, profile, upKbit, maxTunnels, DEFAULT_MAX_GUARDS, SHARED_MEMORY, maxTunnels, NO_SLEEP);
    }

    /** An ordinary router, which relays if it is reachable. */
    public RouterConfig(Endpoint endpoint, Internet internet, FloodfillPolicy floodfill, int upKbit, int maxTunnels) {
        this(endpoint, internet, new Listed(floodfill), upKbit, maxTunnels);
    }

    /** See {@link Unlisted#PERSONAL}. */
    public static RouterConfig client(Endpoint endpoint, Internet internet, int upKbit, int maxTunnels) {
        return new RouterConfig(endpoint, internet, Unlisted.PERSONAL, upKbit, maxTunnels);
    }

    /** See {@link Unlisted#ERRAND}. */
    public static RouterConfig errand(Endpoint endpoint, Internet internet, int upKbit) {
        return new RouterConfig(endpoint, internet, Unlisted.ERRAND, upKbit, DEFAULT_MAX_TUNNELS);
    }

    /** See {@link Unlisted#SERVER}. Any router is one unless it is asked to relay. */
    public static RouterConfig hiddenServer(Endpoint endpoint, Internet internet, int upKbit, int maxTunnels) {
        return new RouterConfig(endpoint, internet, Unlisted.SERVER, upKbit, maxTunnels);
    }

    public RouterConfig withMaxGuards(int count) {
        return new RouterConfig(
                endpoint,
                internet,
                profile,
                upKbit,
                maxTunnels,
                count,
                maxAddresses,
                maxTunnelsPerAddress,
                sleepMillis);
    }

    public RouterConfig withMaxAddresses(int count) {
        assert profile instanceof Unlisted || count == SHARED_MEMORY : "a relay has no memory to spare";
        return new RouterConfig(
                endpoint, internet, profile, upKbit, maxTunnels, maxGuards, count, maxTunnelsPerAddress, sleepMillis);
    }

    public RouterConfig withMaxTunnelsPerAddress(int count) {
        return new RouterConfig(
                endpoint, internet, profile, upKbit, maxTunnels, maxGuards, maxAddresses, count, sleepMillis);
    }

    public RouterConfig withSleep(long meanMillis) {
        assert profile == Unlisted.PERSONAL || meanMillis == NO_SLEEP : "only a personal router sleeps";
        return new RouterConfig(
                endpoint,
                internet,
                profile,
                upKbit,
                maxTunnels,
                maxGuards,
                maxAddresses,
                maxTunnelsPerAddress,
                meanMillis);
    }

    public boolean sleeps() {
        return sleepMillis != NO_SLEEP;
    }
}
