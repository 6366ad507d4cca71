package org.hollowmere.web.browser;

import static org.hollowmere.core.crypto.Crypto.KEM_CIPHERTEXT;
import static org.hollowmere.core.crypto.Crypto.KEM_PUBLIC;
import static org.hollowmere.core.crypto.Crypto.KEM_SEED;
import static org.hollowmere.core.crypto.Crypto.KEY;
import static org.hollowmere.core.crypto.Primitives.sized;

import java.io.IOException;
import java.util.Arrays;
import org.hollowmere.core.crypto.Aead;
import org.hollowmere.core.crypto.Argon2id;
import org.hollowmere.core.crypto.Crypto.Encapsulation;
import org.hollowmere.core.crypto.Crypto.KemKey;
import org.hollowmere.core.crypto.Primitives;
import org.hollowmere.core.wire.Malformed;
import org.jspecify.annotations.Nullable;
import org.teavm.jso.JSBody;
import org.teavm.jso.JSObject;
import org.teavm.jso.typedarrays.Int8Array;

/** libsodium's WebAssembly build, which has ML-KEM-768 too. */
final class WasmPrimitives implements Primitives {
    static final Primitives INSTANCE = new WasmPrimitives();

    private static final int KEM_SECRET = 2400;

    private final Function hmacInit = function("crypto_auth_hmacsha256_init");
    private final Function hmacUpdate = function("crypto_auth_hmacsha256_update");
    private final Function hmacFinal = function("crypto_auth_hmacsha256_final");
    private final int hmacStateBytes =
            function("crypto_auth_hmacsha256_statebytes").call();

    private record Key(byte[] raw, byte[] secret) implements KemKey {
        @Override
        public byte[] publicKey() {
            return raw.clone();
        }

        @Override
        public byte[] decapsulate(byte[] ciphertext) {
            byte[] shared = new byte[KEY];
            INSTANCE.function("crypto_kem_mlkem768_dec").call(shared, sized(ciphertext, KEM_CIPHERTEXT), secret);
            return shared;
        }
    }

    @Override
    public Function function(String name) {
        return WasmFunction.named(name);
    }

    @Override
    public byte[] hmac(byte[] key, byte[] message) {
        byte[] state = new byte[hmacStateBytes];
        byte[] mac = new byte[KEY];
        hmacInit.call(state, key, key.length);
        hmacUpdate.call(state, message, message.length);
        hmacFinal.call(state, mac);
        Arrays.fill(state, (byte) 0);
        return mac;
    }

    @Override
    public ChaChaPoly chaChaPoly() {
        return new WasmChaChaPoly();
    }

    @Override
    public @Nullable Aead aesGcm() {
        return null;
    }

    @Override
    public KemKey kemKey(byte[] seed) {
        var key = new Key(new byte[KEM_PUBLIC], new byte[KEM_SECRET]);
        function("crypto_kem_mlkem768_seed_keypair").call(key.raw, key.secret, sized(seed, KEM_SEED));
        return key;
    }

    @Override
    public Encapsulation encapsulate(byte[] kemPublic, byte[] seed) throws Malformed {
        var made = new Encapsulation(new byte[KEM_CIPHERTEXT], new byte[KEY]);
        Function encapsulate = function("crypto_kem_mlkem768_enc_deterministic");
        if (kemPublic.length != KEM_PUBLIC
                || encapsulate.call(made.ciphertext(), made.secret(), kemPublic, sized(seed, KEY)) != 0) {
            throw new Malformed("not an ML-KEM key");
        }
        return made;
    }

    /** In another web worker, so that the router goes on. */
    @Override
    public byte @Nullable [] argon2id(Argon2id cost, byte[] password, byte[] salt) {
        try {
            JSObject job = startArgon2id(
                    cost.passes(),
                    cost.memoryMib(),
                    Int8Array.copyFromJavaArray(password),
                    Int8Array.copyFromJavaArray(salt));
            return sized(Promises.await(job).bytes("hash"), KEY);
        } catch (IOException _) {
            return null;
        }
    }

    @JSBody(
            params = {"passes", "mib", "password", "salt"},
            script = "return hollowmere.argon2id({ passes: passes, mib: mib, password: password, salt: salt });")
    private static native JSObject startArgon2id(int passes, int mib, Int8Array password, Int8Array salt);
}
