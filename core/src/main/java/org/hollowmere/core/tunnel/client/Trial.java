package org.hollowmere.core.tunnel.client;

/** Switches for measuring smaller pools. See journal/decisions/how-many-tunnels.md. */
final class Trial {
    /** The tunnels that a calm pool keeps: published in, published out, second in, second out. */
    static final String SIZES = System.getProperty("sizes", "2222");

    /** A pool of one draws two paths for each tunnel, and keeps the quicker. */
    static final boolean RACE = Boolean.getBoolean("race");

    /** For so long after a tunnel has failed, its destination keeps two each way. */
    static final long WARY_MILLIS = 1000L * Integer.getInteger("wary", 0);

    /** A pool that has lately carried so many tenths of a cell a second keeps two. */
    static final double BUSY_FROM = Integer.getInteger("busy", 50) / 10.0;

    /** Further builds at once, while a pool has no tunnel that works. */
    static final int HURRY = Integer.getInteger("hurry", 0);

    /** Such a pool uses a new tunnel before its first echo. */
    static final boolean EARLY = Boolean.getBoolean("early");

    private Trial() {}
}
