package org.hollowmere.daemon.mail.box;

import org.hollowmere.core.crypto.Address;

/** A message in a mailbox. Its stream's {@code label} is a string or a number, as the application wrote it. */
public record StoredMessage(Object label, long seq, Address from, byte[] data) {
    public String stream() {
        return label.toString();
    }
}
