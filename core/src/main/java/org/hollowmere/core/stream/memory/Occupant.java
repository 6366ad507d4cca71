package org.hollowmere.core.stream.memory;

import org.hollowmere.core.stream.Stream;

/** A stream, as those who divide its destination's memory see it. */
public interface Occupant extends Stream {
    Place place();

    /** Gives back what it can do without. */
    void shrink();

    /** Its weight, less what the messages under way can honestly have added. */
    int weightBeyondMessages();

    /** Drops a stream that has ended, and was lingering. */
    void forget();

    /** Tells the peer that it must pay for its place. */
    void sendNotice(long nonce);

    boolean buysPlace(long nonce, long stamp);

    /** The limit of the {@link SendBudget} for its next message. */
    int sendLimit();

    /** If so, it is not the peer's doing that its messages are slow. */
    boolean waitsForOurTunnels();

    /** Tells the application if it was waiting for room and there now is some. */
    void offerRoom();
}
