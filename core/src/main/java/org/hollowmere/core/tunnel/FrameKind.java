package org.hollowmere.core.tunnel;

/** What a link frame is for, in the lab's account of costs. */
public enum FrameKind {
    CELL,
    /** What an endpoint or a floodfill hands to a gateway, or an endpoint to a floodfill. */
    PARCEL,
    BUILD,
    CREDIT,
    NOTICE,
    PROBE,
    /** Between floodfills, on behalf of lookups. */
    LOOKUP,
    DIRECTORY
}
