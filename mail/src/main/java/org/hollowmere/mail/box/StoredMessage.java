package org.hollowmere.mail.box;

import org.hollowmere.core.crypto.Address;
import org.jspecify.annotations.Nullable;

/** A message in a mailbox. Its stream's {@code label} is a string or a number, as the application wrote it. */
public record StoredMessage(
        Object label,
        long seq,
        Address from,
        byte[] data,
        @Nullable Posting posting) {
    /** What else is known of one that came through the drop, as in {@link Drop.Delivery}. */
    public record Posting(@Nullable String replyTo, boolean followsGap) {}

    public StoredMessage(Object label, long seq, Address from, byte[] data) {
        this(label, seq, from, data, null);
    }

    public String stream() {
        return label.toString();
    }
}
