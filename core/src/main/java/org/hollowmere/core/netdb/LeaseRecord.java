package org.hollowmere.core.netdb;

import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;

/**
 * A lease set as floodfills hold it: encrypted to those who know the address, with its owner's latest proof that it is
 * still the newest.
 */
public record LeaseRecord(Proof proof, byte[] ciphertext) {
    static final int MAX_CIPHERTEXT = 2816;

    static LeaseRecord read(WireReader in) throws Malformed {
        var record = new LeaseRecord(Proof.read(in), in.blob());
        if (record.ciphertext.length > MAX_CIPHERTEXT) throw new Malformed("record too long");
        return record;
    }

    WireWriter write(WireWriter out) {
        return proof.write(out).blob(ciphertext);
    }

    boolean isAuthentic(Crypto crypto) {
        return proof.covers(ciphertext, crypto);
    }
}
