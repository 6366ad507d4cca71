package org.hollowmere.core.crypto;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.hollowmere.core.wire.Malformed;

/**
 * The real suite, which remembers whether keys and signatures were valid. All the routers of a test check the same
 * records, and that would otherwise take three quarters of its time.
 */
public final class MemoizingCrypto implements Crypto {
    private final Crypto real = new SodiumCrypto();
    private final Map<List<ByteBuffer>, Boolean> valid = new HashMap<>();
    private final Map<List<ByteBuffer>, byte[]> converted = new HashMap<>();

    @Override
    public byte[] hash(byte[]... parts) {
        return real.hash(parts);
    }

    @Override
    public long shortHash(byte[] key, byte[] message) {
        return real.shortHash(key, message);
    }

    @Override
    public byte[] hmac(byte[] key, byte[]... parts) {
        return real.hmac(key, parts);
    }

    @Override
    public void seal(byte[] key, long nonce, byte[] buffer, int offset, int clear, int length) {
        real.seal(key, nonce, buffer, offset, clear, length);
    }

    @Override
    public boolean open(byte[] key, long nonce, byte[] buffer, int offset, int clear, int length) {
        return real.open(key, nonce, buffer, offset, clear, length);
    }

    @Override
    public void xorKeystream(byte[] key, long nonce, byte[] buffer, int offset, int length) {
        real.xorKeystream(key, nonce, buffer, offset, length);
    }

    @Override
    public byte[] agreementPublic(byte[] secret) {
        return real.agreementPublic(secret);
    }

    @Override
    public byte[] agree(byte[] secret, byte[] publicKey) throws Malformed {
        return real.agree(secret, publicKey);
    }

    @Override
    public Signer signer(byte[] seed) {
        return real.signer(seed);
    }

    @Override
    public Signer blindedSigner(byte[] seed, byte[] factor) {
        return real.blindedSigner(seed, factor);
    }

    @Override
    public byte[] blind(byte[] signingPublic, byte[] factor) throws Malformed {
        return real.blind(signingPublic, factor);
    }

    @Override
    public boolean verify(byte[] signingPublic, byte[] message, byte[] signature) {
        return valid.computeIfAbsent(
                copyOf(signingPublic, message, signature), _ -> real.verify(signingPublic, message, signature));
    }

    @Override
    public boolean isSigningKey(byte[] signingPublic) {
        return valid.computeIfAbsent(copyOf(signingPublic), _ -> real.isSigningKey(signingPublic));
    }

    @Override
    public byte[] agreementSecretOf(byte[] seed) {
        return real.agreementSecretOf(seed);
    }

    @Override
    public byte[] agreementPublicOf(byte[] signingPublic) throws Malformed {
        byte[] known = converted.get(copyOf(signingPublic));
        if (known == null) {
            known = real.agreementPublicOf(signingPublic);
            converted.put(copyOf(signingPublic), known);
        }
        return known.clone();
    }

    @Override
    public KemKey kemKey(byte[] seed) {
        return real.kemKey(seed);
    }

    @Override
    public Encapsulation encapsulate(byte[] kemPublic, byte[] seed) throws Malformed {
        return real.encapsulate(kemPublic, seed);
    }

    private static List<ByteBuffer> copyOf(byte[]... arguments) {
        return Stream.of(arguments).map(bytes -> ByteBuffer.wrap(bytes.clone())).toList();
    }
}
