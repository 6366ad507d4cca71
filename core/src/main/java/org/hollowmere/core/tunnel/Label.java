package org.hollowmere.core.tunnel;

import java.util.List;
import org.hollowmere.core.link.Contact;
import org.jspecify.annotations.Nullable;

/**
 * What a parcel is for. Only a {@link TunnelObserver} reads it: it is never sent, and decides nothing.
 *
 * <p>An {@code owner}, compared by identity, and a number together name one message, lookup or publication. Every copy
 * and retry must have the same pair, since the lab checks promise 2 across all the parcels that do.
 *
 * @param passedTo the floodfill to which the recipient is asked to pass the parcel on
 */
public record Label(
        Purpose purpose,
        @Nullable Object owner,
        List<Long> numbers,
        @Nullable Contact passedTo) {
    public enum Purpose {
        MESSAGE,
        /** The key exchange that starts a stream. */
        OPENING,
        /** Acknowledgements, receipts and all else that a stream sends without a piece of a message. */
        ACK,
        LOOKUP,
        PUBLICATION,
        ALIAS,
        DIRECTORY,
        PROBE
    }

    /** For a parcel that belongs to no message, lookup or publication. */
    public static Label of(Purpose purpose) {
        return new Label(purpose, null, List.of(), null);
    }

    @Override
    public String toString() {
        return "Label[" + purpose + "]";
    }
}
