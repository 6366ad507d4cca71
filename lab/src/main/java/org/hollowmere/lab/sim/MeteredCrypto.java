package org.hollowmere.lab.sim;

import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.RouterKeyCache;
import org.hollowmere.core.wire.Malformed;

/** Charges a processor for each operation what the real one costs, whichever implementation does the work. */
record MeteredCrypto(Crypto inner, Processor processor, RouterKeyCache routerKeys) implements Crypto {
    MeteredCrypto(Crypto inner, Processor processor) {
        this(inner, processor, new RouterKeyCache());
    }

    @Override
    public byte[] hash(byte[]... parts) {
        return charged(Cost.HASH).hash(parts);
    }

    @Override
    public int work(byte[] challenge, long stamp) {
        return charged(Cost.HASH).work(challenge, stamp);
    }

    @Override
    public long findStamp(byte[] challenge, int effort, long from, long until) {
        long stamp = inner.findStamp(challenge, effort, from, until);
        processor.charge(Cost.HASH, (double) (stamp - from));
        return stamp;
    }

    @Override
    public long shortHash(byte[] key, byte[] message) {
        return charged(Cost.SHORT_HASH).shortHash(key, message);
    }

    @Override
    public byte[] hmac(byte[] key, byte[]... parts) {
        return charged(Cost.HASH).hmac(key, parts);
    }

    @Override
    public void seal(byte[] key, long nonce, byte[] buffer, int offset, int clear, int length) {
        chargedFor(clear + length).seal(key, nonce, buffer, offset, clear, length);
    }

    @Override
    public boolean open(byte[] key, long nonce, byte[] buffer, int offset, int clear, int length) {
        return chargedFor(clear + length).open(key, nonce, buffer, offset, clear, length);
    }

    @Override
    public void xorKeystream(byte[] key, long nonce, byte[] buffer, int offset, int length) {
        chargedFor(length).xorKeystream(key, nonce, buffer, offset, length);
    }

    @Override
    public byte[] agreementPublic(byte[] secret) {
        return charged(Cost.KEY_PAIR).agreementPublic(secret);
    }

    @Override
    public byte[] agree(byte[] secret, byte[] publicKey) throws Malformed {
        return charged(Cost.AGREE).agree(secret, publicKey);
    }

    @Override
    public Signer signer(byte[] seed) {
        return new MeteredSigner(charged(Cost.KEY_PAIR).signer(seed), processor);
    }

    @Override
    public Signer blindedSigner(byte[] seed, byte[] factor) {
        return new MeteredSigner(charged(Cost.KEY_PAIR).blindedSigner(seed, factor), processor);
    }

    @Override
    public byte[] blind(byte[] signingPublic, byte[] factor) throws Malformed {
        return charged(Cost.BLIND).blind(signingPublic, factor);
    }

    @Override
    public boolean verify(byte[] signingPublic, byte[] message, byte[] signature) {
        return charged(Cost.VERIFY).verify(signingPublic, message, signature);
    }

    @Override
    public boolean isSigningKey(byte[] signingPublic) {
        return charged(Cost.CHECK_KEY).isSigningKey(signingPublic);
    }

    @Override
    public byte[] agreementSecretOf(byte[] seed) {
        return charged(Cost.HASH).agreementSecretOf(seed);
    }

    @Override
    public byte[] agreementPublicOf(byte[] signingPublic) throws Malformed {
        return charged(Cost.CHECK_KEY).agreementPublicOf(signingPublic);
    }

    @Override
    public byte[] agreementPublicOfRouter(byte[] identity) throws Malformed {
        return routerKeys.get(identity, this);
    }

    @Override
    public KemKey kemKey(byte[] seed) {
        return new MeteredKemKey(charged(Cost.KEM_KEY_PAIR).kemKey(seed), processor);
    }

    @Override
    public Encapsulation encapsulate(byte[] kemPublic, byte[] seed) throws Malformed {
        return charged(Cost.ENCAPSULATE).encapsulate(kemPublic, seed);
    }

    private Crypto charged(Cost cost) {
        processor.charge(cost);
        return inner;
    }

    private Crypto chargedFor(int bytes) {
        processor.charge(Cost.CIPHER_KILOBYTE, bytes / 1000.0);
        return inner;
    }

    private record MeteredSigner(Signer inner, Processor processor) implements Signer {
        @Override
        public byte[] publicKey() {
            return inner.publicKey();
        }

        @Override
        public byte[] sign(byte[] message) {
            processor.charge(Cost.SIGN);
            return inner.sign(message);
        }
    }

    private record MeteredKemKey(KemKey inner, Processor processor) implements KemKey {
        @Override
        public byte[] publicKey() {
            return inner.publicKey();
        }

        @Override
        public byte[] decapsulate(byte[] ciphertext) {
            processor.charge(Cost.DECAPSULATE);
            return inner.decapsulate(ciphertext);
        }
    }
}
