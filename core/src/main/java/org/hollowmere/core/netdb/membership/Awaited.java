package org.hollowmere.core.netdb.membership;

/** What a router that is not ready is waiting for. */
public enum Awaited {
    /** An answer from one of its bootstrap or saved peers. */
    PEERS,
    /** Reachable routers in {@code NetworkSize#MIN_RELAYS} subnets. */
    RELAYS,
    /** Floodfills in {@code NetworkSize#MIN_FLOODFILLS} subnets. */
    FLOODFILLS,
    /** A second subnet that gives the same table of floodfills, or a third to decide between two. */
    SECOND_OPINION,
    /** Agreement on the time among a majority of the subnets that it has asked. */
    TIME,
    /** Lists of relays from enough floodfills to draw guards from. */
    RELAY_LISTS,
    /** A route from this machine to its peers, or to any relay that could be its guard. */
    ROUTE,
    /** A connection to one of its bridges, and a first answer through it. */
    BRIDGE
}
