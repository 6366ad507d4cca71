package org.hollowmere.core.tunnel;

/** Why a parcel went no further than the end of our outbound tunnel. A hint only: a hostile relay can invent one. */
public enum Bounce {
    /** The gateway or floodfill does not answer. */
    UNREACHABLE,
    /** The gateway has no such tunnel, or the floodfill no such record. */
    UNKNOWN,
    /** The gateway's tunnel is over its reservation, and has nothing to borrow. */
    BUSY
}
