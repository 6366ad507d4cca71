package org.hollowmere.mail.facts;

import org.hollowmere.core.crypto.Address;

/**
 * Where a stream came from, and so where an answer to it goes.
 *
 * @param header that of its first message
 * @param key the digest of its first message's key, or empty
 */
public record Origin(Address from, byte[] header, boolean isInDrop, byte[] key) {
    public static Origin of(StoredLetter letter) {
        Key key = letter.first() == 0 ? letter.messages().getFirst().key() : null;
        return new Origin(
                letter.from(), letter.header(), letter.position().isInDrop(), key == null ? new byte[0] : key.digest());
    }
}
