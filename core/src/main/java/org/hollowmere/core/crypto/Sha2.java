package org.hollowmere.core.crypto;

import java.util.Arrays;

/** SHA-256, SHA-512 and HMAC-SHA-256, each of several parts joined. */
final class Sha2 {
    private static final Primitives.Function SHA_256 = Primitives.linked().function("crypto_hash_sha256");
    private static final Primitives.Function SHA_512 = Primitives.linked().function("crypto_hash_sha512");

    private Sha2() {}

    static byte[] sha256(byte[]... parts) {
        return digest(SHA_256, new byte[32], parts);
    }

    static byte[] sha512(byte[]... parts) {
        return digest(SHA_512, new byte[64], parts);
    }

    static byte[] hmac(byte[] key, byte[]... parts) {
        byte[] input = join(parts);
        byte[] mac = Primitives.linked().hmac(key, input);
        wipe(input, parts);
        return mac;
    }

    private static byte[] digest(Primitives.Function function, byte[] digest, byte[]... parts) {
        byte[] input = join(parts);
        function.call(digest, input, input.length);
        wipe(input, parts);
        return digest;
    }

    private static byte[] join(byte[]... parts) {
        if (parts.length == 1) return parts[0];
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

    /** Unless it is the caller's own array. */
    private static void wipe(byte[] joined, byte[]... parts) {
        if (parts.length != 1) Arrays.fill(joined, (byte) 0);
    }
}
