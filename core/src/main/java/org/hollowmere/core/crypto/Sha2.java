package org.hollowmere.core.crypto;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;

/** SHA-256, SHA-512 and HMAC-SHA-256, each of several parts joined. */
final class Sha2 {
    private static final MemorySegment SHA_256 = Sodium.function("crypto_hash_sha256");
    private static final MemorySegment SHA_512 = Sodium.function("crypto_hash_sha512");
    private static final MemorySegment HMAC_INIT = Sodium.function("crypto_auth_hmacsha256_init");
    private static final MemorySegment HMAC_UPDATE = Sodium.function("crypto_auth_hmacsha256_update");
    private static final MemorySegment HMAC_FINAL = Sodium.function("crypto_auth_hmacsha256_final");
    private static final int HMAC_STATE_LONGS =
            Sodium.call(Sodium.function("crypto_auth_hmacsha256_statebytes")) / 8 + 1;

    private Sha2() {}

    static byte[] sha256(byte[]... parts) {
        byte[] digest = new byte[32];
        feed(SHA_256, MemorySegment.ofArray(digest), parts);
        return digest;
    }

    static byte[] sha512(byte[]... parts) {
        byte[] digest = new byte[64];
        feed(SHA_512, MemorySegment.ofArray(digest), parts);
        return digest;
    }

    static byte[] hmac(byte[] key, byte[]... parts) {
        MemorySegment state = MemorySegment.ofArray(new long[HMAC_STATE_LONGS]);
        feed(HMAC_INIT, state, key);
        feed(HMAC_UPDATE, state, parts);
        byte[] mac = new byte[32];
        Sodium.call(HMAC_FINAL, state, mac);
        return mac;
    }

    private static void feed(MemorySegment function, MemorySegment target, byte[]... parts) {
        byte[] input = parts.length == 1 ? parts[0] : join(parts);
        Sodium.call(function, target, input, input.length);
        if (parts.length != 1) Arrays.fill(input, (byte) 0);
    }

    private static byte[] join(byte[]... parts) {
        int length = 0;
        for (byte[] part : parts) length += part.length;
        byte[] joined = new byte[length];
        int at = 0;
        for (byte[] part : parts) {
            System.arraycopy(part, 0, joined, at, part.length);
            at += part.length;
        }
        return joined;
    }
}
