package org.hollowmere.web.browser;

import org.hollowmere.core.crypto.Primitives;
import org.jspecify.annotations.Nullable;
import org.teavm.jso.JSObject;

/**
 * A function of libsodium's WebAssembly build. That has a memory of its own, so arrays are copied in and out.
 *
 * @param shape a letter for each argument: {@code i} is read, {@code o} is also written, {@code z} is a size_t, and
 *     {@code l} an unsigned long long, which takes two words here
 */
record WasmFunction(JSObject code, String shape) implements Primitives.Function {
    private static final int MAX_WORDS = 6;
    private static final byte[] NO_BYTES = {};

    static WasmFunction named(String name) {
        String shape = switch (name) {
            case "crypto_auth_hmacsha256_statebytes" -> "";
            case "crypto_auth_hmacsha256_init" -> "oiz";
            case "crypto_auth_hmacsha256_final" -> "oo";
            case "crypto_hash_sha256", "crypto_hash_sha512", "crypto_auth_hmacsha256_update" -> "oil";
            case "crypto_scalarmult_base",
                    "crypto_scalarmult_ed25519_base_noclamp",
                    "crypto_sign_ed25519_pk_to_curve25519",
                    "crypto_core_ed25519_scalar_reduce" -> "oi";
            case "crypto_scalarmult",
                    "crypto_scalarmult_ed25519_noclamp",
                    "crypto_core_ed25519_scalar_mul",
                    "crypto_core_ed25519_scalar_add",
                    "crypto_kem_mlkem768_dec" -> "oii";
            case "crypto_sign_seed_keypair", "crypto_kem_mlkem768_seed_keypair" -> "ooi";
            case "crypto_kem_mlkem768_enc_deterministic" -> "ooii";
            case "crypto_shorthash" -> "oili";
            case "crypto_sign_detached" -> "oiili";
            case "crypto_sign_verify_detached" -> "iili";
            default -> throw new LinkageError("WasmFunction has no shape for " + name);
        };
        return new WasmFunction(SodiumModule.function(name), shape);
    }

    @Override
    public int call(@Nullable Object... arguments) {
        if (arguments.length != shape.length()) throw new LinkageError("a call does not fit its shape");
        int[] offsets = new int[arguments.length + 1];
        for (int i = 0; i < arguments.length; i++) offsets[i + 1] = offsets[i] + aligned(bytesOf(arguments[i]).length);
        int start = SodiumModule.scratch(offsets[arguments.length]);
        int[] words = new int[MAX_WORDS];
        for (int i = 0, word = 0; i < arguments.length; i++) {
            if (arguments[i] instanceof byte[] bytes) {
                words[word] = start + offsets[i];
                SodiumModule.put(words[word], bytes, 0, bytes.length);
            } else if (arguments[i] instanceof Integer number) {
                words[word] = number;
            }
            word += shape.charAt(i) == 'l' ? 2 : 1;
        }
        int status = SodiumModule.call(code, words[0], words[1], words[2], words[3], words[4], words[5]);
        for (int i = 0; i < arguments.length; i++) {
            byte[] bytes = bytesOf(arguments[i]);
            if (shape.charAt(i) == 'o') SodiumModule.get(start + offsets[i], bytes, 0, bytes.length);
        }
        SodiumModule.wipe(start, offsets[arguments.length]);
        return status;
    }

    private static byte[] bytesOf(@Nullable Object argument) {
        return argument instanceof byte[] bytes ? bytes : NO_BYTES;
    }

    private static int aligned(int length) {
        return (length + 15) & ~15;
    }
}
