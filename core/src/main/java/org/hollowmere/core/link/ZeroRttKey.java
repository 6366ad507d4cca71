package org.hollowmere.core.link;

import org.hollowmere.core.wire.Id;

/**
 * An X25519 public key whose secret is never written to disk. A dialler's 0-RTT frames are encrypted to it as well as
 * to the responder's static key, so a disk that is seized later cannot decrypt them.
 */
public final class ZeroRttKey extends Id implements Comparable<ZeroRttKey> {
    public ZeroRttKey(byte[] agreementPublic) {
        super(agreementPublic);
    }

    @Override
    public int compareTo(ZeroRttKey other) {
        return compareBytes(other);
    }
}
