package org.hollowmere.daemon.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.SecureRandom;
import java.text.Normalizer;
import java.util.Arrays;
import org.hollowmere.core.crypto.Argon2id;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.node.store.FileFormat;
import org.hollowmere.text.Problem;

/** An export under a passphrase: a salt for Argon2id, and the plain export under ChaCha20-Poly1305. */
final class SealedKeys {
    private static final Argon2id STRETCH = new Argon2id(3, 256);

    private SealedKeys() {}

    private static byte[] stretch(String passphrase, byte[] salt) {
        return STRETCH.hash(
                Normalizer.normalize(passphrase, Normalizer.Form.NFKC).getBytes(UTF_8), salt);
    }

    static byte[] seal(byte[] keys, String passphrase) {
        byte[] salt = Bytes.random(new SecureRandom(), Argon2id.SALT);
        byte[] sealed = Arrays.copyOf(keys, keys.length + Crypto.TAG);
        new SodiumCrypto().seal(stretch(passphrase, salt), 0, sealed, 0, 0, keys.length);
        return FileFormat.SEALED_KEYS.wrap(
                new WireWriter().bytes(salt).bytes(sealed).toBytes());
    }

    static byte[] open(byte[] file, String passphrase) throws Problem {
        try {
            var in = new WireReader(FileFormat.SEALED_KEYS.unwrap(file));
            byte[] key = stretch(passphrase, in.bytes(Argon2id.SALT));
            byte[] sealed = in.rest();
            int length = sealed.length - Crypto.TAG;
            if (length < 0 || !new SodiumCrypto().open(key, 0, sealed, 0, 0, length))
                throw new Problem(
                        "That passphrase does not open those keys.", "Give the one that they were exported with.");
            return Arrays.copyOf(sealed, length);
        } catch (Malformed e) {
            throw new Problem("Those keys are damaged: " + e.getMessage() + ".", "Export them again.");
        }
    }
}
