package org.hollowmere.core.link;

import org.hollowmere.core.wire.Malformed;

/** What the layers above hear from a router's links. Never called from inside {@link Link#send} or a dial. */
public interface LinkListener {
    /** The bytes are only lent for the call, which may change them in place. A malformed frame is dropped. */
    void onFrame(Link link, byte[] buffer, int offset, int length) throws Malformed;

    /**
     * The neighbour has acknowledged nothing for a few round trips. It may be dead or only stalled, so this is a reason
     * to use other routes, and none to give anything up. {@link #onRecovered} or {@link #onClosed} follows.
     */
    default void onSuspected(Link link) {}

    default void onRecovered(Link link) {}

    /** The link is gone for good. It {@code failed} if the neighbour stopped answering, rather than went unused. */
    void onClosed(Link link, boolean failed);
}
