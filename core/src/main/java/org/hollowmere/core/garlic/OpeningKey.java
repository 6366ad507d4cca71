package org.hollowmere.core.garlic;

import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;

/**
 * The short-lived public keys to which a first message is encrypted. Their secrets never touch the disk.
 *
 * @param effort the bits of work that an opening must show; none unless the destination is flooded
 */
public record OpeningKey(byte[] agreementPublic, byte[] kemPublic, int effort) {
    /** A few seconds of a sender's spare time. */
    static final int MOST_EFFORT = 20;

    public static OpeningKey read(WireReader in) throws Malformed {
        var key = new OpeningKey(in.bytes(Crypto.KEY), in.bytes(Crypto.KEM_PUBLIC), in.u8());
        if (key.effort > MOST_EFFORT) throw new Malformed("more work than anyone may ask");
        return key;
    }

    public WireWriter write(WireWriter out) {
        return out.bytes(agreementPublic).bytes(kemPublic).u8(effort);
    }

    OpeningKey asking(int bits) {
        return new OpeningKey(agreementPublic, kemPublic, bits);
    }
}
