package org.hollowmere.core.crypto;

import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Malformed;
import org.jspecify.annotations.Nullable;

/**
 * The real cipher suite: libsodium and ML-KEM, as {@link Primitives}. On a JVM, the system property {@code hollowmere.libsodium} names the
 * library's file; without it, the system's own is used.
 */
public final class SodiumCrypto implements Crypto {
    private static final Primitives.Function X25519_BASE = Primitives.linked().function("crypto_scalarmult_base");
    private static final Primitives.Function X25519 = Primitives.linked().function("crypto_scalarmult");
    private static final Primitives.Function SIP_HASH = Primitives.linked().function("crypto_shorthash");

    private final Primitives.ChaChaPoly cipher = Primitives.linked().chaChaPoly();
    private final RouterKeyCache routerKeys = new RouterKeyCache();
    private final @Nullable Aead linkAes;

    /** It offers no AES, which would tell a neighbour one bit about the machine. */
    public SodiumCrypto() {
        this(null);
    }

    private SodiumCrypto(@Nullable Aead linkAes) {
        this.linkAes = linkAes;
    }

    /** It offers AES for links, if the processor has it. */
    public static SodiumCrypto forRelay() {
        return new SodiumCrypto(Primitives.linked().aesGcm());
    }

    @Override
    public @Nullable Aead linkAes() {
        return linkAes;
    }

    @Override
    public byte[] hash(byte[]... parts) {
        return Sha2.sha256(parts);
    }

    @Override
    public long shortHash(byte[] key, byte[] message) {
        byte[] hash = new byte[Long.BYTES];
        SIP_HASH.call(hash, message, message.length, Primitives.sized(key, SHORT_HASH_KEY));
        return Bytes.i64(hash, 0);
    }

    @Override
    public byte[] hmac(byte[] key, byte[]... parts) {
        return Sha2.hmac(key, parts);
    }

    @Override
    public void seal(byte[] key, long nonce, byte[] buffer, int offset, int clear, int length) {
        cipher.seal(key, nonce, buffer, offset, clear, length);
    }

    @Override
    public boolean open(byte[] key, long nonce, byte[] buffer, int offset, int clear, int length) {
        return cipher.open(key, nonce, buffer, offset, clear, length);
    }

    @Override
    public void xorKeystream(byte[] key, long nonce, byte[] buffer, int offset, int length) {
        cipher.xorKeystream(key, nonce, buffer, offset, length);
    }

    @Override
    public byte[] agreementPublic(byte[] secret) {
        byte[] publicKey = new byte[KEY];
        X25519_BASE.call(publicKey, Primitives.sized(secret, KEY));
        return publicKey;
    }

    @Override
    public byte[] agree(byte[] secret, byte[] publicKey) throws Malformed {
        byte[] shared = new byte[KEY];
        if (publicKey.length != KEY || X25519.call(shared, Primitives.sized(secret, KEY), publicKey) != 0) {
            throw new Malformed("not an agreement key");
        }
        return shared;
    }

    @Override
    public Signer signer(byte[] seed) {
        return Ed25519.signer(seed);
    }

    @Override
    public Signer blindedSigner(byte[] seed, byte[] factor) {
        return Ed25519.blindedSigner(seed, factor);
    }

    @Override
    public byte[] blind(byte[] signingPublic, byte[] factor) throws Malformed {
        return Ed25519.blind(signingPublic, factor);
    }

    @Override
    public boolean verify(byte[] signingPublic, byte[] message, byte[] signature) {
        return Ed25519.verify(signingPublic, message, signature);
    }

    @Override
    public boolean isSigningKey(byte[] signingPublic) {
        return Ed25519.isInPrimeOrderSubgroup(signingPublic);
    }

    @Override
    public byte[] agreementSecretOf(byte[] seed) {
        return Ed25519.secretScalar(seed);
    }

    @Override
    public byte[] agreementPublicOf(byte[] signingPublic) throws Malformed {
        return Ed25519.toMontgomery(signingPublic);
    }

    @Override
    public byte[] agreementPublicOfRouter(byte[] identity) throws Malformed {
        return routerKeys.get(identity, this);
    }

    @Override
    public KemKey kemKey(byte[] seed) {
        return Primitives.linked().kemKey(seed);
    }

    @Override
    public Encapsulation encapsulate(byte[] kemPublic, byte[] seed) throws Malformed {
        return Primitives.linked().encapsulate(kemPublic, seed);
    }
}
