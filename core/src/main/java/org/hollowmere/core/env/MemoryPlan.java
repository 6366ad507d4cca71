package org.hollowmere.core.env;

/**
 * Divides a router's heap among everything that others can make it keep. Each use derives its limits from its share, and
 * refuses new work when that is spent. The shares are fixed, so no flood can take the memory of another use, and what
 * they leave is the collector's.
 *
 * @param client whether the router only dials out, and so needs nothing for other routers' tunnels and records
 */
public record MemoryPlan(long heapBytes, boolean client) {
    /** For the heap that {@code daemon/jvm/router.options} sets. Simulated routers have this plan too. */
    public static final MemoryPlan SHIPPED = new MemoryPlan(448L << 20, false);

    /** What memory is for, with its thousandths of the heap in an ordinary router and in a client-only one. */
    public enum Use {
        /** The state of links. */
        LINKS(64, 60),
        /** The frames that links have not yet had acknowledged. */
        FRAMES(36, 80),
        /** The tunnels that it relays, and the cells that they have credit for. */
        TUNNELS(150, 0),
        /** What a floodfill stores. Like the next, its limits are constants, which fit the shipped heap. */
        RECORDS(111, 0),
        /** The router at rest, and its tables of a fixed size, such as replay filters. */
        FIXED(58, 64),
        /** The session inits that all destinations are putting together, and those that they remember. */
        HANDSHAKES(45, 45),
        /** The state of the streams of all destinations. */
        STREAMS(72, 50),
        /** The messages that all destinations are sending or receiving. */
        MESSAGES(86, 330),
        /** The buffers of local applications' connections. */
        CONNECTIONS(171, 171);

        private final int share;
        private final int clientShare;

        Use(int share, int clientShare) {
            this.share = share;
            this.clientShare = clientShare;
        }
    }

    public long bytes(Use use) {
        return heapBytes / 1000 * (client ? use.clientShare : use.share);
    }

    /** How many things of this size the share holds. */
    public int count(Use use, int bytesEach) {
        return (int) Math.min(bytes(use) / bytesEach, Integer.MAX_VALUE);
    }
}
