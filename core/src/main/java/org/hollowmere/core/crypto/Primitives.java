package org.hollowmere.core.crypto;

import org.hollowmere.core.wire.Malformed;
import org.jspecify.annotations.Nullable;

/**
 * What {@link SodiumCrypto} takes from its platform: libsodium, and ML-KEM. A JVM has the native library, and the web
 * page its WebAssembly build. Arrays become pointers, so the caller must check their lengths.
 */
public interface Primitives {
    /** One of libsodium's functions. */
    interface Function {
        /** Returns its status, if it has one. Arguments are arrays, integers and nulls. */
        int call(@Nullable Object... arguments);
    }

    /** RFC 8439. An instance belongs to one thread at a time. */
    interface ChaChaPoly extends Aead {
        /** As {@link Crypto#xorKeystream}. */
        void xorKeystream(byte[] key, long nonce, byte[] buffer, int offset, int length);
    }

    /** The page's build binds this to its own. */
    static Primitives linked() {
        return NativePrimitives.INSTANCE;
    }

    /** Guards the library from an array that is shorter than it assumes. */
    static byte[] sized(byte[] bytes, int length) {
        if (bytes.length != length) throw new IllegalArgumentException("expected " + length + " bytes");
        return bytes;
    }

    Function function(String name);

    /** HMAC-SHA-256, with a key of any length. */
    byte[] hmac(byte[] key, byte[] message);

    ChaChaPoly chaChaPoly();

    /** Null unless it runs in constant time here. */
    @Nullable
    Aead aesGcm();

    /** As {@link Crypto#kemKey}. */
    Crypto.KemKey kemKey(byte[] seed);

    /** As {@link Crypto#encapsulate}. */
    Crypto.Encapsulation encapsulate(byte[] kemPublic, byte[] seed) throws Malformed;

    /** Null if there is too little memory. It takes long, so it must not hold up other threads. */
    byte @Nullable [] argon2id(Argon2id cost, byte[] password, byte[] salt);
}
