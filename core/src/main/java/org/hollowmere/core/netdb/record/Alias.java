package org.hollowmere.core.netdb.record;

import org.hollowmere.core.wire.Id;

/** A hash that stands for an address, such as a {@code .b32.i2p} name. Unlike an address, it cannot be blinded. */
public final class Alias extends Id implements Comparable<Alias> {
    public Alias(byte[] hash) {
        super(hash);
    }

    @Override
    public int compareTo(Alias other) {
        return compareBytes(other);
    }
}
