package org.hollowmere.core.tunnel.client;

import java.util.List;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.tunnel.cell.Lease;
import org.jspecify.annotations.Nullable;

/**
 * What a datagram is for. Only a {@link TunnelObserver} reads it: it is never sent, and decides nothing.
 *
 * <p>An {@code owner}, compared by identity, and a number together name one message, lookup or publication. Every copy
 * and retry must have the same pair, since the lab checks promise 2 across all the datagrams that do. A stream's
 * datagrams are owned by the stream.
 *
 * @param passedTo the floodfill to which the recipient is asked to pass the datagram on
 * @param replyTo the lease through which a floodfill is asked to answer
 */
public record TraceTag(
        Purpose purpose,
        @Nullable Object owner,
        List<Long> numbers,
        @Nullable Contact passedTo,
        @Nullable Lease replyTo) {
    public enum Purpose {
        MESSAGE,
        /** The key exchange that starts a stream. */
        OPENING,
        /** Acknowledgements, receipts and all else that a stream sends without a fragment of a message. */
        ACK,
        LOOKUP,
        PUBLICATION,
        ALIAS,
        DIRECTORY,
        PROBE;

        /** Whether a destination sends it even while its application does nothing. */
        boolean isUpkeep() {
            return this == PUBLICATION || this == ALIAS || this == DIRECTORY || this == PROBE;
        }
    }

    public TraceTag(Purpose purpose, @Nullable Object owner, List<Long> numbers, @Nullable Contact passedTo) {
        this(purpose, owner, numbers, passedTo, null);
    }

    /** For a datagram that belongs to no message, lookup or publication. */
    public static TraceTag of(Purpose purpose) {
        return new TraceTag(purpose, null, List.of(), null);
    }

    @Override
    public String toString() {
        return "TraceTag[" + purpose + "]";
    }
}
