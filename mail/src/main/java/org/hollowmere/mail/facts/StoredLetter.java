package org.hollowmere.mail.facts;

import java.util.List;
import org.hollowmere.core.crypto.Address;
import org.jspecify.annotations.Nullable;

/**
 * One record of mail, opened: a parcel that came by the mailbox's address, or a letter in its drop.
 *
 * @param stream as in {@link MessageName}
 * @param label the string or number that a reader chose for the stream, if one opened it
 * @param asker that reader
 * @param sentAt by the network's time, or 0 if it is not known. A move does not change it.
 * @param previous the stream's letter before this one, or the start if none is known
 * @param isPreviousStored whether that one had its receipt when this was sent
 * @param header that of its stream, which says where answers go and what it answers
 * @param messages at least one. Their {@code seq}s rise, and leave out known resends.
 */
public record StoredLetter(
        Position position,
        long stream,
        @Nullable Object label,
        Asker asker,
        Address from,
        long sentAt,
        Position previous,
        boolean isPreviousStored,
        byte[] header,
        List<Part> messages) {
    /** One message. It is erased if a file has taken its text out, since it was acknowledged. */
    public record Part(long seq, @Nullable Key key, byte[] data, boolean isErased) {
        public Part(long seq, @Nullable Key key, byte[] data) {
            this(seq, key, data, false);
        }
    }

    public long first() {
        return messages.getFirst().seq();
    }

    public long last() {
        return messages.getLast().seq();
    }
}
