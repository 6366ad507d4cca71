package org.hollowmere.core.link;

/** How short a router's line is. */
public enum Crowding {
    NONE,
    /** Many links have been queueing for it for a moment. A burst does that, but one bulk transfer does not. */
    BRIEF,
    /** The same, on a line that has had almost no rest for seconds, or is behind even with what it has promised. */
    LASTING
}
