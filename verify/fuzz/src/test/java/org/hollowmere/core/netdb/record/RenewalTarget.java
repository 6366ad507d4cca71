package org.hollowmere.core.netdb.record;

import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.garlic.Slot;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.fuzz.ClearCrypto;
import org.hollowmere.fuzz.Input;
import org.hollowmere.fuzz.Target;

/** A short renewal, behind its encryption. */
public final class RenewalTarget implements Target {
    private final Crypto crypto = new ClearCrypto();

    @Override
    public void run(Input in) throws Malformed {
        byte[] key = new byte[Crypto.KEY];
        var held = new FreshnessSignature(new BlindedKey(key), Slot.SOLE, 0, 1L << 40, new byte[Crypto.SIGNATURE]);
        long name = Bytes.i64(in.padded(Long.BYTES), 0);
        byte[] sealed = new WireWriter().bytes(in.rest()).zeros(Crypto.TAG).toBytes();
        new ShortRenewals(crypto, key).open(crypto, name, sealed, held).toBytes();
    }
}
