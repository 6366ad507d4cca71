package org.hollowmere.fuzz;

import java.util.Arrays;
import java.util.Objects;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Malformed;

/**
 * No protection at all, so that the fuzzer can write at every layer. Nothing is encrypted. A tag names its key and
 * nonce but does not cover the text, and one of all zeros opens under any key. A signature is good if its first byte is
 * even.
 */
public final class ClearCrypto implements Crypto {
    private static final long ODD = 0x9e3779b97f4a7c15L;

    @Override
    public byte[] hash(byte[]... parts) {
        return expand(digest(1, parts), KEY);
    }

    @Override
    public long shortHash(byte[] key, byte[] message) {
        return digest(digest(1, key), message);
    }

    @Override
    public byte[] hmac(byte[] key, byte[]... parts) {
        return expand(digest(digest(2, key), parts), KEY);
    }

    @Override
    public void seal(byte[] key, long nonce, byte[] buffer, int offset, int clear, int length) {
        long tag = digest(nonce, key);
        Bytes.putI64(buffer, offset + clear + length, tag);
        Bytes.putI64(buffer, offset + clear + length + Long.BYTES, tag);
    }

    @Override
    public boolean open(byte[] key, long nonce, byte[] buffer, int offset, int clear, int length) {
        if (length < 0) return false;
        long tag = Bytes.i64(buffer, offset + clear + length);
        return tag == Bytes.i64(buffer, offset + clear + length + Long.BYTES)
                && (tag == 0 || tag == digest(nonce, key));
    }

    @Override
    public void xorKeystream(byte[] key, long nonce, byte[] buffer, int offset, int length) {
        Objects.checkFromIndexSize(offset, length, buffer.length);
    }

    @Override
    public byte[] agreementPublic(byte[] secret) {
        return hash(secret);
    }

    @Override
    public byte[] agree(byte[] secret, byte[] publicKey) throws Malformed {
        return expand(digest(3, agreementPublic(secret)) + digest(3, agreementPublicOf(publicKey)), KEY);
    }

    @Override
    public Signer signer(byte[] seed) {
        return new Blank(agreementPublic(seed));
    }

    @Override
    public Signer blindedSigner(byte[] seed, byte[] factor) {
        return new Blank(blind(agreementPublic(seed), factor));
    }

    @Override
    public byte[] blind(byte[] signingPublic, byte[] factor) {
        return hmac(factor, signingPublic);
    }

    @Override
    public boolean verify(byte[] signingPublic, byte[] message, byte[] signature) {
        return signature[0] % 2 == 0;
    }

    @Override
    public byte[] agreementSecretOf(byte[] seed) {
        return seed.clone();
    }

    /** As with the real curve, some keys are invalid. */
    @Override
    public boolean isSigningKey(byte[] signingPublic) {
        return Bytes.i32(signingPublic, 0) != 0;
    }

    @Override
    public byte[] agreementPublicOf(byte[] signingPublic) throws Malformed {
        if (!isSigningKey(signingPublic)) throw new Malformed("not a key");
        return signingPublic.clone();
    }

    @Override
    public KemKey kemKey(byte[] seed) {
        return new KemKey() {
            @Override
            public byte[] publicKey() {
                return new byte[KEM_PUBLIC];
            }

            @Override
            public byte[] decapsulate(byte[] ciphertext) {
                return Arrays.copyOf(ciphertext, KEY);
            }
        };
    }

    @Override
    public Encapsulation encapsulate(byte[] kemPublic, byte[] seed) throws Malformed {
        if (kemPublic[0] != 0) throw new Malformed("not a key");
        return new Encapsulation(Arrays.copyOf(seed, KEM_CIPHERTEXT), seed.clone());
    }

    private static long digest(long start, byte[]... parts) {
        long state = mix(start);
        for (byte[] part : parts) {
            int at = 0;
            for (; at + Long.BYTES <= part.length; at += Long.BYTES) state = mix(state ^ Bytes.i64(part, at));
            for (; at < part.length; at++) state = mix(state ^ part[at]);
        }
        return state;
    }

    private static byte[] expand(long state, int length) {
        byte[] bytes = new byte[length];
        for (int at = 0; at < length; at += Long.BYTES) Bytes.putI64(bytes, at, mix(mix(state + at)));
        return bytes;
    }

    private static long mix(long value) {
        long product = (value + 1) * ODD;
        return product ^ product >>> 29;
    }

    private record Blank(byte[] publicKey) implements Signer {
        @Override
        public byte[] sign(byte[] message) {
            return new byte[SIGNATURE];
        }
    }
}
