package org.hollowmere.core.link;

import org.hollowmere.core.wire.Malformed;

/** The events that links report to the layers above. Never called from inside {@link Link#send} or a dial. */
public interface LinkListener {
    /** The bytes are valid only during the call, which may change them in place. A malformed frame is dropped. */
    void onFrame(Link link, byte[] buffer, int offset, int length) throws Malformed;

    /**
     * The neighbour has acknowledged nothing for a few round trips. It may be dead or only stalled, so callers should
     * prefer other routes but close nothing. {@link #onRecovered} or {@link #onClosed} follows.
     */
    default void onSuspected(Link link) {}

    default void onRecovered(Link link) {}

    /**
     * By the neighbour's word, on a link of our own, our monotonic clock has stood still. It is called while the packet
     * is read, and so before any work that this turn's packets have caused.
     */
    default void onTimeLost(Link link) {}

    /**
     * The link has closed. {@code failed} is true if the neighbour stopped answering, or if the link was evicted while
     * in use.
     */
    void onClosed(Link link, boolean failed);
}
