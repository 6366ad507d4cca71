package org.hollowmere.daemon.mail;

import java.nio.charset.StandardCharsets;
import java.util.zip.CRC32C;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.wire.Bytes;

/** A message in a mailbox. Its stream's {@code label} is a string or a number, as the application wrote it. */
public record StoredMessage(Object label, long seq, Address from, byte[] data) {
    String stream() {
        return label.toString();
    }

    /** SQLite checks its own structure, but would not notice a changed byte inside a row. */
    long checksum() {
        var checksum = new CRC32C();
        checksum.update(stream().getBytes(StandardCharsets.UTF_8));
        checksum.update(Bytes.of(seq));
        checksum.update(from.reveal());
        checksum.update(data);
        return checksum.getValue();
    }
}
