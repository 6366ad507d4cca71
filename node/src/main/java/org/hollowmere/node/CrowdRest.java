package org.hollowmere.node;

/**
 * Interrupt moderation for a router whose address serves a crowd. Woken for each packet, its thread would spend a third of its
 * time on system calls and cold caches. A few streams get no rest, since their round trip may limit their rate.
 */
final class CrowdRest {
    /** A hundredth of a message's round trip, and far below the queue at which a link slows down. */
    static final long REST_MILLIS = 8;

    static final int CROWD_FROM_STREAMS = 500;

    /** With fewer, a turn would have little to share. */
    static final int CROWD_FROM_MESSAGES = 500;

    private int messages;

    /** A message has reached an address with so many streams. */
    void onMessage(int streams) {
        if (streams >= CROWD_FROM_STREAMS) messages++;
    }

    /** The least time from one turn to the next. It is asked for about once a second. */
    long takeMillis() {
        long rest = messages >= CROWD_FROM_MESSAGES ? REST_MILLIS : 0;
        messages = 0;
        return rest;
    }
}
