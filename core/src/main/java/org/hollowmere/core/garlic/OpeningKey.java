package org.hollowmere.core.garlic;

import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;

/** The short-lived public keys to which a first message is encrypted. Their secrets never touch the disk. */
public record OpeningKey(byte[] agreementPublic, byte[] kemPublic) {
    public static OpeningKey read(WireReader in) throws Malformed {
        return new OpeningKey(in.bytes(Crypto.KEY), in.bytes(Crypto.KEM_PUBLIC));
    }

    public WireWriter write(WireWriter out) {
        return out.bytes(agreementPublic).bytes(kemPublic);
    }
}
