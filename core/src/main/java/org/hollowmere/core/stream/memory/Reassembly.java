package org.hollowmere.core.stream.memory;

/** One stream's incoming messages, as those who divide its destination's memory see them. */
public interface Reassembly {
    /** From when its fragments have come too slowly to fill what it holds. */
    long behindAt();

    /** Gives up reservations that the sender should have used. */
    void forfeitReservations(long now);

    /** Ends the stream. */
    void evict();
}
