package org.hollowmere.lab.sim;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.wire.Malformed;

/**
 * Not cryptography: a few multiplications with the real suite's sizes and algebra. A wrong key or a changed byte fails
 * as it would for real, but anyone who tried could forge or decrypt anything. Simulated routers do not try.
 */
public final class StandInCrypto implements Crypto {
    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long A = 0x9e3779b97f4a7c15L;
    private static final long B = 0xbf58476d1ce4e5b9L;
    private static final long C = 0x94d049bb133111ebL;
    private static final int MOST_WORK = 40;

    /** Keeps the functions apart, as their real counterparts are. */
    private enum Use {
        HASH,
        HMAC,
        SCALAR,
        AGREED,
        SECRET_OF,
        BLINDED,
        SIGNED,
        KEM_KEY,
        KEM_SENT,
        KEM_SECRET
    }

    private byte[] joined = new byte[2048];

    @Override
    public byte[] hash(byte[]... parts) {
        return expand(digest(Use.HASH, parts), KEY);
    }

    /** Only a stamp that beats all before it has any work. That is all that a search keeps. */
    @Override
    public int work(byte[] challenge, long stamp) {
        long puzzle = digest(Use.HASH, challenge);
        int work = 0;
        long first = 0;
        for (int bits = 1; bits <= MOST_WORK && first <= stamp; bits++) {
            first += furtherTries(puzzle, bits);
            if (first == stamp) work = bits;
        }
        return work;
    }

    /** It takes no time, so that crowds can be simulated, but stamps are as far apart as with the real hash. */
    @Override
    public long findStamp(byte[] challenge, int effort, long from, long until) {
        long puzzle = digest(Use.HASH, challenge);
        long first = 0;
        for (int bits = 1; bits <= MOST_WORK; bits++) {
            first += furtherTries(puzzle, bits);
            if (bits >= effort && first >= from) return Math.min(first, until);
        }
        return until;
    }

    /** From the first stamp with one bit less. Half the time that one will do, and otherwise the wait is geometric. */
    private static long furtherTries(long puzzle, int bits) {
        long draw = fold(fold(puzzle ^ (bits * A), B) + puzzle, C);
        if ((draw & 1) == 0) return 0;
        double uniform = ((draw >>> 11) + 1) * 0x1p-53;
        return 1 + (long) (StrictMath.log(uniform) / StrictMath.log1p(-1.0 / (1L << bits)));
    }

    @Override
    public long shortHash(byte[] key, byte[] message) {
        return digest(Use.HASH, key, message);
    }

    @Override
    public byte[] hmac(byte[] key, byte[]... parts) {
        return expand(fold(digest(Use.HMAC, key) ^ A, digest(Use.HASH, parts) ^ B), KEY);
    }

    @Override
    public void seal(byte[] key, long nonce, byte[] buffer, int offset, int clear, int length) {
        long state = state(key, nonce);
        xor(state, buffer, offset + clear, length);
        long sum = checksum(state + clear, buffer, offset, clear + length);
        WORD.set(buffer, offset + clear + length, sum);
        WORD.set(buffer, offset + clear + length + Long.BYTES, fold(sum, C));
    }

    @Override
    public boolean open(byte[] key, long nonce, byte[] buffer, int offset, int clear, int length) {
        long state = state(key, nonce);
        long sum = checksum(state + clear, buffer, offset, clear + length);
        xor(state, buffer, offset + clear, length);
        int tag = offset + clear + length;
        return word(buffer, tag) == sum && word(buffer, tag + Long.BYTES) == fold(sum, C);
    }

    @Override
    public void xorKeystream(byte[] key, long nonce, byte[] buffer, int offset, int length) {
        xor(state(key, nonce), buffer, offset, length);
    }

    /** Keys multiply modulo 2^64, which commutes as Diffie-Hellman does. The other 24 bytes are padding. */
    @Override
    public byte[] agreementPublic(byte[] secret) {
        long point = scalar(secret) * A;
        byte[] publicKey = expand(point, KEY);
        WORD.set(publicKey, KEY - Long.BYTES, point);
        return publicKey;
    }

    @Override
    public byte[] agree(byte[] secret, byte[] publicKey) throws Malformed {
        if (publicKey.length != KEY || word(publicKey, KEY - Long.BYTES) == 0) {
            throw new Malformed("not an agreement key");
        }
        long point = word(publicKey, KEY - Long.BYTES);
        long shared = scalar(secret) * point;
        boolean whole = Arrays.equals(publicKey, 0, KEY - Long.BYTES, expand(point, KEY), 0, KEY - Long.BYTES);
        return expand(whole ? fold(shared ^ B, C) : shared ^ digest(Use.AGREED, publicKey), KEY);
    }

    @Override
    public Signer signer(byte[] seed) {
        return new StandInSigner(agreementPublic(agreementSecretOf(seed)));
    }

    @Override
    public Signer blindedSigner(byte[] seed, byte[] factor) {
        return new StandInSigner(blind(signer(seed).publicKey(), factor));
    }

    @Override
    public byte[] blind(byte[] signingPublic, byte[] factor) {
        return expand(digest(Use.BLINDED, signingPublic, factor), KEY);
    }

    @Override
    public boolean verify(byte[] signingPublic, byte[] message, byte[] signature) {
        return Arrays.equals(signature, signature(signingPublic, message));
    }

    @Override
    public boolean isSigningKey(byte[] signingPublic) {
        return signingPublic.length == KEY && word(signingPublic, KEY - Long.BYTES) != 0;
    }

    @Override
    public byte[] agreementSecretOf(byte[] seed) {
        return expand(digest(Use.SECRET_OF, seed), KEY);
    }

    @Override
    public byte[] agreementPublicOf(byte[] signingPublic) {
        return signingPublic.clone();
    }

    /** The key pair keeps only its seed's digest, which spares a large simulation a kilobyte for each. */
    @Override
    public KemKey kemKey(byte[] seed) {
        long secret = digest(Use.KEM_KEY, seed);
        return new KemKey() {
            @Override
            public byte[] publicKey() {
                return expand(secret, KEM_PUBLIC);
            }

            @Override
            public byte[] decapsulate(byte[] ciphertext) {
                return expand(digest(Use.KEM_SECRET, publicKey(), ciphertext), KEY);
            }
        };
    }

    @Override
    public Encapsulation encapsulate(byte[] kemPublic, byte[] seed) throws Malformed {
        if (kemPublic.length != KEM_PUBLIC) throw new Malformed("not an encapsulation key");
        byte[] ciphertext = expand(digest(Use.KEM_SENT, seed), KEM_CIPHERTEXT);
        return new Encapsulation(ciphertext, expand(digest(Use.KEM_SECRET, kemPublic, ciphertext), KEY));
    }

    private final class StandInSigner implements Signer {
        private final byte[] publicKey;

        StandInSigner(byte[] publicKey) {
            this.publicKey = publicKey;
        }

        @Override
        public byte[] publicKey() {
            return publicKey.clone();
        }

        @Override
        public byte[] sign(byte[] message) {
            return signature(publicKey, message);
        }
    }

    private byte[] signature(byte[] publicKey, byte[] message) {
        return expand(digest(Use.SIGNED, publicKey, message), SIGNATURE);
    }

    private long scalar(byte[] secret) {
        return digest(Use.SCALAR, secret) | 1;
    }

    private long digest(Use use, byte[]... parts) {
        int length = 0;
        for (byte[] part : parts) {
            if (length + part.length > joined.length) joined = Arrays.copyOf(joined, 2 * (length + part.length));
            System.arraycopy(part, 0, joined, length, part.length);
            length += part.length;
        }
        return checksum(fold(use.ordinal() ^ A, B), joined, 0, length);
    }

    private static long state(byte[] key, long nonce) {
        if (key.length != KEY) throw new IllegalArgumentException("expected a key of 32 bytes");
        long keyed = fold(word(key, 0) ^ A, word(key, 8) ^ B) + fold(word(key, 16) ^ C, word(key, 24) ^ A);
        return fold(fold(keyed ^ nonce, B) + keyed, C);
    }

    private static void xor(long state, byte[] buffer, int offset, int length) {
        long step = fold(state, A) | 1;
        long stream = state;
        int at = offset;
        int end = offset + length;
        for (; at <= end - Long.BYTES; at += Long.BYTES, stream += step) {
            WORD.set(buffer, at, word(buffer, at) ^ stream);
        }
        for (; at < end; at++, stream >>>= 8) buffer[at] ^= (byte) stream;
    }

    /** No step waits for the one before, so this runs at the speed of the multiplier. */
    private static long checksum(long state, byte[] buffer, int offset, int length) {
        long salt = fold(state, B);
        long sum = length;
        int at = offset;
        int end = offset + length;
        for (; at <= end - 2 * Long.BYTES; at += 2 * Long.BYTES, salt += A) {
            sum += fold(word(buffer, at) ^ salt, word(buffer, at + Long.BYTES) + salt + C);
        }
        if (at <= end - Long.BYTES) {
            sum += fold(word(buffer, at) ^ salt, B);
            at += Long.BYTES;
        }
        long tail = 0;
        for (; at < end; at++) tail = tail << 8 | Byte.toUnsignedLong(buffer[at]);
        return fold(fold(sum ^ state, A) + tail, C);
    }

    private static byte[] expand(long state, int length) {
        byte[] bytes = new byte[length];
        for (int at = 0; at < length; at += Long.BYTES) WORD.set(bytes, at, fold(fold(state + at * A, B), C));
        return bytes;
    }

    private static long fold(long left, long right) {
        return left * right ^ Math.multiplyHigh(left, right);
    }

    private static long word(byte[] bytes, int at) {
        return (long) WORD.get(bytes, at);
    }
}
