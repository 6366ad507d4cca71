package org.hollowmere.core.crypto;

import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Malformed;
import org.jspecify.annotations.Nullable;

/**
 * The one cipher suite, which seals with ChaCha20-Poly1305.
 * An instance belongs to one thread at a time. Nothing here draws randomness: secrets and seeds
 * come in as arguments, so that a simulation can be replayed.
 */
public interface Crypto extends Aead {
    int KEY = 32;
    int TAG = 16;
    int SHORT_HASH_KEY = 16;
    int SIGNATURE = 64;
    int KEM_SEED = 64;
    int KEM_PUBLIC = 1184;
    int KEM_CIPHERTEXT = 1088;

    /** SHA-256 of the parts, joined. */
    byte[] hash(byte[]... parts);

    /** SipHash-2-4, with its eight bytes read as an {@code i64}. */
    long shortHash(byte[] key, byte[] message);

    /** Hashcash: how many zero bits the hash of both starts with. Finding n of them takes about 2^n tries. */
    default int work(byte[] challenge, long stamp) {
        return Long.numberOfLeadingZeros(Bytes.i64(hash(challenge, Bytes.of(stamp)), 0));
    }

    /** The first stamp from {@code from} on with that much {@link #work}, or {@code until} if there is none below it. */
    default long findStamp(byte[] challenge, int effort, long from, long until) {
        long stamp = from;
        while (stamp < until && work(challenge, stamp) < effort) stamp++;
        return stamp;
    }

    /** HMAC-SHA-256 of the parts, joined. */
    byte[] hmac(byte[] key, byte[]... parts);

    /** XORs the buffer with the keystream that {@link #seal} uses for the same key and nonce. */
    void xorKeystream(byte[] key, long nonce, byte[] buffer, int offset, int length);

    /** AES-256-GCM, if this router offers it to its neighbours for their links. */
    default @Nullable Aead linkAes() {
        return null;
    }

    /** The X25519 public key of any 32 secret bytes. */
    byte[] agreementPublic(byte[] secret);

    /** X25519; a public key of low order is malformed. */
    byte[] agree(byte[] secret, byte[] publicKey) throws Malformed;

    /** The Ed25519 key of a 32-byte seed. */
    Signer signer(byte[] seed);

    /** The key of {@code seed} multiplied by 32 bytes of {@code factor}. Its signatures verify as plain Ed25519. */
    Signer blindedSigner(byte[] seed, byte[] factor);

    /** The public key of {@link #blindedSigner}, from the public key alone. */
    byte[] blind(byte[] signingPublic, byte[] factor) throws Malformed;

    boolean verify(byte[] signingPublic, byte[] message, byte[] signature);

    /**
     * Whether this is a canonical point of the prime-order subgroup other than the identity, as every honest key is.
     * {@link #verify} accepts more, so an untrusted key must also pass this before it is stored or forwarded.
     */
    boolean isSigningKey(byte[] signingPublic);

    /** The X25519 secret that belongs to an Ed25519 seed. */
    byte[] agreementSecretOf(byte[] seed);

    /** The X25519 public key that belongs to an Ed25519 one. */
    byte[] agreementPublicOf(byte[] signingPublic) throws Malformed;

    /** The same for a router's identity, which may be cached. An address must not be: timing would show who has called. */
    default byte[] agreementPublicOfRouter(byte[] identity) throws Malformed {
        return agreementPublicOf(identity);
    }

    /** An ML-KEM-768 key pair from {@link #KEM_SEED} bytes. */
    KemKey kemKey(byte[] seed);

    /** ML-KEM-768 encapsulation, with 32 bytes of {@code seed} as its randomness. */
    Encapsulation encapsulate(byte[] kemPublic, byte[] seed) throws Malformed;

    interface Signer {
        byte[] publicKey();

        byte[] sign(byte[] message);
    }

    interface KemKey {
        byte[] publicKey();

        /** A wrong ciphertext of the right size gives a wrong secret, not an error. */
        byte[] decapsulate(byte[] ciphertext);
    }

    record Encapsulation(byte[] ciphertext, byte[] secret) {}
}
