package org.hollowmere.core.env;

/**
 * Divides a router's heap among everything that others can make it keep. Each use derives its limits from its share, and
 * refuses new work when that is spent. The shares are fixed, so no flood can take the memory of another use, and what
 * they leave is the collector's. Only streams may borrow what is empty, and they end when it is wanted.
 *
 * <p>Only a popular address or a fast transfer needs more than the {@link #BASE} heap. So what the {@link #SHIPPED} one has
 * beyond that is for those alone, and a flood of anything else makes a router no larger. A yet larger heap enlarges every share.
 *
 * @param client whether the router only dials out, and so needs nothing for other routers' tunnels and records
 * @param onlyRelays whether it can have no destination, so that the crowds' part is for tunnels and their links instead
 */
public record MemoryPlan(long heapBytes, boolean client, boolean onlyRelays) {
    /** For the largest heap that {@code daemon/jvm/router.options} allows. Simulated routers have this plan too. */
    public static final MemoryPlan SHIPPED = new MemoryPlan(3L << 30, false);

    /** For the smallest heap in which every use but those of a crowd has all that it has in the shipped one. */
    public static final MemoryPlan BASE = new MemoryPlan(448L << 20, false);

    /** Up to this size, the heap beyond the base is for speed too. The rest of the shipped one only holds more streams open. */
    private static final long BUSY_HEAP_BYTES = 1120L << 20;

    /** What memory is for, with its thousandths of the heap in an ordinary router and in a client-only one. */
    public enum Use {
        /** The state of links. */
        LINKS(64, 60),
        /** The frames that links have not yet had acknowledged. */
        FRAMES(36, 80),
        /** The tunnels that it relays, and the cells that they have credit for. */
        TUNNELS(150, 0),
        /** What a floodfill stores. Like the next, its limits are constants, which fit the base heap. */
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
        CONNECTIONS(171, 171),
        /** The wider windows of fast streams, and of their byte streams. The base heap has none. */
        TRANSFERS(0, 0),
        /** Likewise for the wide tunnels that it relays. */
        WIDE_TUNNELS(0, 0),

        /** The state of more connections to local programs than the base heap allows. */
        SOCKETS(0, 0);

        private final int share;
        private final int clientShare;

        Use(int share, int clientShare) {
            this.share = share;
            this.clientShare = clientShare;
        }

        private int shareForRelaying() {
            return switch (this) {
                case TUNNELS -> 429;
                case WIDE_TUNNELS -> 113;
                case LINKS -> 172;
                case FRAMES -> 86;
                default -> 0;
            };
        }

        private int shareForOpenStreams() {
            return switch (this) {
                case STREAMS -> 690;
                case SOCKETS -> 110;
                default -> 0;
            };
        }

        private int shareForCrowds() {
            return switch (this) {
                case STREAMS -> 600;
                case WIDE_TUNNELS -> 44;
                case TRANSFERS -> 70;
                case HANDSHAKES -> 86;
                default -> 0;
            };
        }
    }

    public MemoryPlan(long heapBytes, boolean client) {
        this(heapBytes, client, false);
    }

    public long bytes(Use use) {
        long forCrowds = heapBetween(BASE.heapBytes, BUSY_HEAP_BYTES);
        long forOpenStreams = onlyRelays ? 0 : heapBetween(BUSY_HEAP_BYTES, SHIPPED.heapBytes);
        return (heapBytes - forCrowds - forOpenStreams) / 1000 * (client ? use.clientShare : use.share)
                + forCrowds / 1000 * (onlyRelays ? use.shareForRelaying() : use.shareForCrowds())
                + forOpenStreams / 1000 * use.shareForOpenStreams();
    }

    /** What all uses may hold together. */
    public long mostLiveBytes() {
        return heapBytes / 5 * 4;
    }

    /** How many things of this size the share holds. */
    public int count(Use use, int bytesEach) {
        return (int) Math.min(bytes(use) / bytesEach, Integer.MAX_VALUE);
    }

    private long heapBetween(long from, long to) {
        return Math.clamp(heapBytes, from, to) - from;
    }
}
