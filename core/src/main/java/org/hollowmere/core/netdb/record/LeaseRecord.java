package org.hollowmere.core.netdb.record;

import java.util.Arrays;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * A lease set as floodfills hold it: encrypted under a key derived from the address, with its latest freshness
 * signature.
 */
public record LeaseRecord(FreshnessSignature freshness, byte[] ciphertext) {
    public static final int MAX_CIPHERTEXT = 2848;

    /**
     * The length of the encrypted prekey. It comes first, is most of the ciphertext, and changes less often than the
     * leases.
     */
    static final int KEY_PART = DailyKeys.SALT + Crypto.KEY + Crypto.KEM_PUBLIC + Crypto.TAG;

    static LeaseRecord read(WireReader in) throws Malformed {
        var record = new LeaseRecord(FreshnessSignature.read(in), in.blob());
        if (record.ciphertext.length > MAX_CIPHERTEXT) throw new Malformed("record too long");
        return record;
    }

    WireWriter write(WireWriter out) {
        return freshness.write(out).blob(ciphertext);
    }

    /** Every real lease set contains an ML-KEM key. */
    public boolean isLongEnoughToBeReal() {
        return ciphertext.length >= Crypto.KEM_PUBLIC;
    }

    public byte[] leasePart() {
        return Arrays.copyOfRange(ciphertext, KEY_PART, ciphertext.length);
    }

    /** This record's key part with a new lease part, not yet verified. Null if either has an invalid length. */
    public @Nullable LeaseRecord updated(FreshnessSignature newFreshness, byte[] leasePart) {
        if (ciphertext.length < KEY_PART || leasePart.length > MAX_CIPHERTEXT - KEY_PART) return null;
        return new LeaseRecord(
                newFreshness,
                new WireWriter(KEY_PART + leasePart.length)
                        .bytes(ciphertext, 0, KEY_PART)
                        .bytes(leasePart)
                        .toBytes());
    }

    public boolean isAuthentic(Crypto crypto) {
        return freshness.covers(ciphertext, crypto);
    }
}
