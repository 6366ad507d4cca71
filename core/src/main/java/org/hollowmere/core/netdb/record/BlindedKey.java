package org.hollowmere.core.netdb.record;

import org.hollowmere.core.wire.Id;

/**
 * A destination's key as floodfills see it. As in Tor's v3 onion services, it changes daily, and deriving it requires
 * the address.
 */
public final class BlindedKey extends Id implements Comparable<BlindedKey> {
    public BlindedKey(byte[] signingPublic) {
        super(signingPublic);
    }

    @Override
    public int compareTo(BlindedKey other) {
        return compareBytes(other);
    }
}
