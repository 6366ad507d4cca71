package org.hollowmere.core.time;

/**
 * Every timeout, backoff and admission delay between a router's start and the delivery of a message to it, in
 * milliseconds. They are kept together because promise 4 depends on their sum, which the lab's {@code RestartStep} computes.
 */
public final class RestartTimers {
    /** How long to wait for saved or bootstrap peers before asking others, or fetching a peer backup. */
    public static final long FIRST_PEERS_TIMEOUT = 2_000;

    /** A holder offers a peer backup this often, so a router collects backups for this long before it uses one. */
    public static final long BACKUP_OFFER_INTERVAL = 3_000;

    /** How long to wait for a larger list of relays before using a small one, since guards are long-lived. */
    public static final long RELAY_LIST_TIMEOUT = 2_500;

    /** A build that has no reply after this long is hedged with a second build. */
    public static final long BUILD_HEDGE_DELAY = 1_000;

    /** The longest pause after a refused build, for a destination that has one tunnel in that direction, or none that lasts. */
    public static final long MAX_BUILD_PAUSE = 3_000;

    /** From a destination's first tunnels to its first publication. */
    public static final long MAX_PUBLICATION_DELAY = 300;

    /** A publication that too few floodfills have acknowledged is repeated after this. */
    public static final long PUBLICATION_RETRY = 3_000;

    /** If the application keeps connecting to a peer, one stream is admitted this often, whatever the load. */
    public static final long MAX_ADMISSION_WAIT = 4_000;

    public static final long LOOKUP_TIMEOUT = 9_000;

    /** For how long floodfills may lack a record while a person waits, as at a ping or in a browser. A message has its whole time. */
    public static final long BRIEF_PATIENCE = 9_000;

    /** The longest pause between two lookups of a peer for which a message waits, even if the retry budget is spent. */
    public static final long MAX_LOOKUP_PAUSE = 3_000;

    /** The longest wait before a resend, unless the stream has itself measured a longer round trip. */
    public static final long MAX_RESEND_DELAY = 5_000;

    /** No timer: a restart takes eight round trips in turn, so a line that may need longer for each can miss the 45 s. */
    public static final long SLOWEST_LINE = 5_600;

    private RestartTimers() {}
}
