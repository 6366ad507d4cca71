package org.hollowmere.lab.trace;

/** What stood in a datagram's way, by the simulator's knowledge. Of several copies, the one with the earliest of these counts. */
enum Obstacle {
    /** The route was sound. */
    NONE,
    /** An event had degraded the line of a relay or floodfill on the route. */
    DEGRADED_RELAY,
    DEGRADED_OWN_LINE,
    /** A floodfill that was asked was down. */
    DEAD_FLOODFILL,
    /** The inbound tunnel had a hop down, and was still in service. */
    DEAD_INBOUND_TUNNEL,
    /** Its owner had already given the inbound tunnel up. */
    STALE_LEASE,
    DEAD_OUTBOUND_TUNNEL,
    /** Nothing had been sent yet, for want of a tunnel, a lease or room. */
    NOT_SENT
}
