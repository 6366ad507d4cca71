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

    /** The time that owners need to learn that a floodfill has come or gone, and to store their records accordingly. */
    public static final long SETTLING_MILLIS = 45_000;

    /** A floodfill or an owner that has fallen silent may be cut off or overloaded. After this it is taken to have gone. */
    public static final long DOUBT_MILLIS = 600_000;

    private Replication() {}

    /**
     * Whether replicas are sure enough of a record's absence for a caller to be told "not found".
     *
     * @param others those that were asked too, and are silent or not sure. One may be dead or new at any time.
     */
    public static boolean areSure(int sure, int others) {
        return others <= 1 && sure > others;
    }
}
