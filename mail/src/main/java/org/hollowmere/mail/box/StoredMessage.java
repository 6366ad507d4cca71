package org.hollowmere.mail.box;

import org.hollowmere.core.crypto.Address;
import org.hollowmere.mail.facts.Origin;
import org.jspecify.annotations.Nullable;

/** A message in a mailbox. Its stream's {@code label} is a string or a number, as the application wrote it. */
public record StoredMessage(
        Object label,
        long seq,
        Address from,
        byte[] data,
        @Nullable Posting posting) {
    /**
     * What else is known of one that is shown.
     *
     * @param streamId the router's label for its stream, which is the same on every connection
     * @param origin that of its stream, which says where answers go and what it answers
     * @param asked the label that a reader chose for its stream, also if it is shown under another
     * @param followsGap whether the stream's messages before it have expired unread, or are lost
     * @param sentAt by the network's time, or 0 if that is not known
     */
    public record Posting(
            String streamId, Origin origin, @Nullable Object asked, boolean followsGap, long sentAt) {}

    public StoredMessage(Object label, long seq, Address from, byte[] data) {
        this(label, seq, from, data, null);
    }

    public String stream() {
        return label.toString();
    }
}
