package org.hollowmere.core.netdb.record;

/**
 * How many floodfills hold a record, and how far from its key they may be. Owners, readers and floodfills must agree.
 */
public final class Replication {
    /**
     * If a fifth of the floodfills are hostile, some destination would have 4 of 4 hostile replicas, but hardly any 8
     * of 8.
     */
    public static final int REPLICAS = 8;

    /** A lookup considers only this many floodfills, nearest the key first. */
    public static final int FARTHEST = 24;

    private Replication() {}
}
