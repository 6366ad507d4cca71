package org.hollowmere.core.tunnel;

/** What became of a parcel beyond the end of our outbound tunnel. A hint only: a hostile relay can invent one. */
public enum Bounce {
    /** The gateway or floodfill does not answer. */
    UNREACHABLE,
    /** The gateway has no such tunnel, or the floodfill no such record. */
    UNKNOWN,
    /** The gateway's tunnel is over its reservation, and has nothing to borrow. */
    BUSY,
    /** The gateway took the parcel, but it stands in a queue there. */
    DELAYED,
    /** The parcel is on its way, but a link ahead of it has stopped answering, perhaps only for a moment. */
    STALLED
}
