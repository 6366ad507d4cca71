package org.hollowmere.core.crypto;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static org.hollowmere.core.crypto.Crypto.KEY;
import static org.hollowmere.core.crypto.Crypto.TAG;

import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Arrays;
import org.hollowmere.core.wire.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * One of libsodium's two ciphers with a 12-byte nonce, without allocation. A pointer into the caller's array would take a
 * new segment object for every call, so the bytes pass through arrays whose segments are made once; the copies cost far
 * less than the cipher.
 */
final class SodiumAead implements Primitives.ChaChaPoly {
    private static final MethodHandle ENCRYPT =
            Sodium.signature(ADDRESS, JAVA_LONG, ADDRESS, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG, ADDRESS, ADDRESS);
    private static final MethodHandle DECRYPT =
            Sodium.signature(ADDRESS, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, ADDRESS, JAVA_LONG, ADDRESS, ADDRESS);
    private static final MethodHandle XOR = Sodium.signature(ADDRESS, ADDRESS, JAVA_LONG, ADDRESS, JAVA_INT, ADDRESS);
    private static final MemorySegment CHACHA20 = Sodium.function("crypto_stream_chacha20_ietf_xor_ic");

    /** A null pointer. */
    private static final long NONE = 0;

    /** ChaCha20's block 0 is reserved for the Poly1305 key. */
    private static final int FIRST_TEXT_BLOCK = 1;

    private final Scratch key = new Scratch(KEY);
    private final Scratch nonce = new Scratch(12);
    private final Scratch associated = new Scratch(64);
    private final Scratch text = new Scratch(1536);

    private final MemorySegment encrypt;
    private final MemorySegment decrypt;

    private SodiumAead(String encrypt, String decrypt) {
        this.encrypt = Sodium.function(encrypt);
        this.decrypt = Sodium.function(decrypt);
    }

    /** RFC 8439. */
    static SodiumAead chaChaPoly() {
        return new SodiumAead("crypto_aead_chacha20poly1305_ietf_encrypt", "crypto_aead_chacha20poly1305_ietf_decrypt");
    }

    /** Null without the processor's AES instructions, since tables in their place would leak the key through timing. */
    static @Nullable SodiumAead aesGcm() {
        if (Sodium.call(Sodium.function("crypto_aead_aes256gcm_is_available")) == 0) return null;
        return new SodiumAead("crypto_aead_aes256gcm_encrypt", "crypto_aead_aes256gcm_decrypt");
    }

    @Override
    public void seal(byte[] secret, long counter, byte[] buffer, int offset, int clear, int length) {
        MemorySegment data = associated.load(buffer, offset, clear, 0);
        MemorySegment body = text.load(buffer, offset + clear, length, TAG);
        prepare(secret, counter);
        try {
            int _ = (int) ENCRYPT.invokeExact(
                    encrypt, body, NONE, body, (long) length, data, (long) clear, NONE, nonce.segment, key.segment);
        } catch (Throwable cause) {
            throw Sodium.broken(cause);
        }
        finish(buffer, offset + clear, length + TAG);
    }

    @Override
    public boolean open(byte[] secret, long counter, byte[] buffer, int offset, int clear, int length) {
        if (length < 0) return false;
        MemorySegment data = associated.load(buffer, offset, clear, 0);
        MemorySegment body = text.load(buffer, offset + clear, length + TAG, 0);
        prepare(secret, counter);
        int status;
        try {
            status = (int) DECRYPT.invokeExact(
                    decrypt,
                    body,
                    NONE,
                    NONE,
                    body,
                    (long) length + TAG,
                    data,
                    (long) clear,
                    nonce.segment,
                    key.segment);
        } catch (Throwable cause) {
            throw Sodium.broken(cause);
        }
        finish(buffer, offset + clear, length);
        return status == 0;
    }

    @Override
    public void xorKeystream(byte[] secret, long counter, byte[] buffer, int offset, int length) {
        MemorySegment body = text.load(buffer, offset, length, 0);
        prepare(secret, counter);
        try {
            int _ = (int)
                    XOR.invokeExact(CHACHA20, body, body, (long) length, nonce.segment, FIRST_TEXT_BLOCK, key.segment);
        } catch (Throwable cause) {
            throw Sodium.broken(cause);
        }
        finish(buffer, offset, length);
    }

    private void prepare(byte[] secret, long counter) {
        System.arraycopy(Primitives.sized(secret, KEY), 0, key.bytes, 0, KEY);
        Bytes.putI64(nonce.bytes, 4, Long.reverseBytes(counter));
    }

    private void finish(byte[] buffer, int offset, int length) {
        Arrays.fill(key.bytes, (byte) 0);
        System.arraycopy(text.bytes, 0, buffer, offset, length);
    }

    private static final class Scratch {
        byte[] bytes;
        MemorySegment segment;

        Scratch(int size) {
            bytes = new byte[size];
            segment = MemorySegment.ofArray(bytes);
        }

        MemorySegment load(byte[] source, int offset, int length, int extra) {
            if (length + extra > bytes.length) {
                bytes = new byte[length + extra];
                segment = MemorySegment.ofArray(bytes);
            }
            System.arraycopy(source, offset, bytes, 0, length);
            return segment;
        }
    }
}
