package org.hollowmere.core.link;

import org.hollowmere.core.wire.Id;

/** A router's Ed25519 public key. */
public final class RouterId extends Id {
    public RouterId(byte[] signingPublic) {
        super(signingPublic);
    }
}
