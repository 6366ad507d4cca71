package org.hollowmere.mail.facts;

import org.hollowmere.core.crypto.Address;

/**
 * Where a stream came from, and so where an answer to it goes.
 *
 * @param header that of its first message
 */
public record Origin(Address from, byte[] header, boolean isInDrop) {}
