package org.hollowmere.core.link;

import org.hollowmere.core.wire.Id;

/** A router's Ed25519 public key. */
public final class RouterId extends Id implements Comparable<RouterId> {
    public RouterId(byte[] signingPublic) {
        super(signingPublic);
    }

    @Override
    public int compareTo(RouterId other) {
        return compareBytes(other);
    }
}
