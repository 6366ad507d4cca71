package org.hollowmere.core.netdb;

import java.util.Arrays;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.tunnel.Essentials;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.WireWriter;

/**
 * Renewals by hash chain. The record starts with a signed anchor and start time, and each proof is the link for its
 * four-second slot, carried in place of a signature.
 */
final class HashChain {
    static final int HEADER = Crypto.SIGNATURE + Long.BYTES + Crypto.KEY;
    static final long SLOT_MILLIS = 4_000;
    private static final int SLOTS = 200;

    private final byte[][] links = new byte[SLOTS + 1][];
    private final long start;
    final byte[] ciphertext;

    HashChain(Essentials essentials, Crypto.Signer signer, long version, long now, byte[] body) {
        start = now;
        links[SLOTS] = essentials.randomKey();
        for (int i = SLOTS; i > 0; i--) links[i - 1] = essentials.crypto().hash(links[i]);
        byte[] signed = new WireWriter().i64(start).bytes(links[0]).bytes(body).toBytes();
        byte[] signature = signer.sign(essentials.crypto().hash(Bytes.of(version), signed));
        ciphertext = new WireWriter().bytes(signature).bytes(signed).toBytes();
    }

    Proof prove(Crypto.Signer signer, long version, long now) {
        int slot = Math.clamp((now - start) / SLOT_MILLIS, 0, SLOTS);
        return new Proof(new BlindedKey(signer.publicKey()), version, start + slot * SLOT_MILLIS, links[slot]);
    }

    static boolean covers(Proof proof, byte[] ciphertext, Crypto crypto) {
        if (ciphertext.length < HEADER) return false;
        byte[] signed = Arrays.copyOfRange(ciphertext, Crypto.SIGNATURE, ciphertext.length);
        byte[] anchor = Arrays.copyOfRange(signed, Long.BYTES, Long.BYTES + Crypto.KEY);
        return follows(proof, Bytes.i64(signed, 0), anchor, crypto)
                && crypto.verify(
                        proof.key().reveal(),
                        crypto.hash(Bytes.of(proof.version()), signed),
                        Arrays.copyOf(ciphertext, Crypto.SIGNATURE));
    }

    static boolean follows(Proof proof, long earlierAt, byte[] earlierLink, Crypto crypto) {
        long gap = proof.madeAt() - earlierAt;
        if (gap < 0 || gap % SLOT_MILLIS != 0 || gap / SLOT_MILLIS > SLOTS) return false;
        byte[] link = proof.signature();
        for (long i = 0; i < gap / SLOT_MILLIS; i++) link = crypto.hash(link);
        return Arrays.equals(link, earlierLink);
    }
}
