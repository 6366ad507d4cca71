package org.hollowmere.core.tunnel.cell;

/** What became of a datagram beyond the end of our outbound tunnel. A hint only: a hostile relay can invent one. */
public enum Nack {
    /** The gateway or floodfill does not answer, or the floodfill asks to be left alone. */
    UNREACHABLE,
    /** The gateway has no such tunnel, or the floodfill no such record. */
    UNKNOWN,
    /** The gateway's tunnel is over its reservation, and has no spare capacity. */
    BUSY,
    /** The gateway accepted the datagram, but has a standing queue. */
    DELAYED,
    /** The datagram is on its way, but a link ahead of it has stopped answering, perhaps only for a moment. */
    STALLED,
    /** The gateway accepted the datagram, but has a queue, and the tunnel's owner has sent a {@link CrowdNotice}. An answer may take seconds. */
    OWNER_BEHIND,
    /** The same, and the gateway had no room for the datagram. */
    OWNER_FULL
}
