package org.hollowmere.core.stream;

/** One stream's incoming messages, as those who divide its destination's memory see them. */
interface Reassembly {
    /** From when its fragments have come too slowly to fill what it holds. */
    long behindAt();

    /** Gives up reservations that the sender should have used. */
    void forfeitReservations(long now);

    /** Ends the stream. */
    void evict();
}
