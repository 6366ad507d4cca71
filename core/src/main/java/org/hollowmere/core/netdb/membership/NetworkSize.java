package org.hollowmere.core.netdb.membership;

/**
 * How much of a network a router knows.
 *
 * @param relays subnets with a live router that others can reach, floodfills and this router included
 * @param floodfills subnets with a floodfill
 */
public record NetworkSize(int relays, int floodfills) {
    /** So that each end has two guards and two far ends to choose from, and no relay need be both. */
    public static final int MIN_RELAYS = 6;

    /** In the smallest network two relays may be guards, and those hold no records. */
    public static final int MIN_FLOODFILLS = 3;

    /** The most peers that a router saves, or starts with. */
    public static final int MAX_SAVED_PEERS = 255;

    /** Of the peers to join through: those that were saved, and cards and backups that came later. */
    public static final int MAX_INTRODUCERS = 4 * MAX_SAVED_PEERS;

    public boolean isTooSmall() {
        return relays < MIN_RELAYS || floodfills < MIN_FLOODFILLS;
    }
}
