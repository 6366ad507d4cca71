package org.hollowmere.store.sql;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.text.Normalizer;
import java.util.Arrays;
import java.util.random.RandomGenerator;
import org.hollowmere.core.crypto.Argon2id;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.store.platform.Platform;

/**
 * The random key under which a desk or a chat keeps its records. The file has it wrapped under a passphrase, which
 * Argon2id stretches. Each record is under ChaCha20-Poly1305, with a key of its own.
 */
public final class VaultKey {
    /** Where a file keeps its {@link Wrapped} key. */
    public static final String TABLE = "CREATE TABLE master (salt BLOB NOT NULL, wrapped BLOB NOT NULL)";

    private static final Argon2id STRETCH = new Argon2id(3, 256);
    private static final int NONCE = 32;

    /** What sealing adds to a record, in bytes. */
    public static final int OVERHEAD = NONCE + Crypto.TAG;

    public record Wrapped(byte[] salt, byte[] wrapped) {
        public boolean isWellFormed() {
            return salt.length == Argon2id.SALT && wrapped.length == Crypto.KEY + Crypto.TAG;
        }

        /** Fails if the passphrase is wrong. */
        public VaultKey unwrap(String passphrase) throws Malformed {
            return new VaultKey(decrypt(stretch(passphrase, salt), wrapped));
        }
    }

    private final byte[] key;
    private final RandomGenerator random = Platform.current().random();

    private VaultKey(byte[] key) {
        this.key = key;
    }

    public static VaultKey generate() {
        return new VaultKey(Bytes.random(Platform.current().random(), Crypto.KEY));
    }

    /** Takes about a second and 256 MiB, as unwrapping does. */
    public Wrapped wrap(String passphrase) {
        byte[] salt = Bytes.random(random, Argon2id.SALT);
        return new Wrapped(salt, encrypt(stretch(passphrase, salt), key));
    }

    /** A name for {@code id} that means nothing without the passphrase. */
    public byte[] tag(byte[] id) {
        return Platform.current().crypto().hmac(key, Bytes.ascii("tag "), id);
    }

    /** It opens only as a record of that kind and tag. */
    public byte[] seal(String kind, byte[] tag, byte[] record) {
        return seal(kind, tag, record, Bytes.random(random, NONCE));
    }

    /** With a synthetic nonce, as in SIV. Equal records stay equal, so they can be looked up, and nothing else shows. */
    public byte[] sealRepeatably(String kind, byte[] tag, byte[] record) {
        return seal(kind, tag, record, Platform.current().crypto().hmac(key, Bytes.ascii("nonce "), record));
    }

    public byte[] open(String kind, byte[] tag, byte[] sealed) throws Malformed {
        var in = new WireReader(sealed);
        return decrypt(recordKey(kind, tag, in.bytes(NONCE)), in.rest());
    }

    private byte[] seal(String kind, byte[] tag, byte[] record, byte[] nonce) {
        return new WireWriter()
                .bytes(nonce)
                .bytes(encrypt(recordKey(kind, tag, nonce), record))
                .toBytes();
    }

    /** Used for one record, and only at this place in the vault. */
    private byte[] recordKey(String kind, byte[] tag, byte[] nonce) {
        return Platform.current().crypto().hmac(key, Bytes.ascii("record "), tag, nonce, Bytes.ascii(kind));
    }

    private static byte[] stretch(String passphrase, byte[] salt) {
        return Platform.current()
                .argon2id(
                        STRETCH,
                        Normalizer.normalize(passphrase, Normalizer.Form.NFKC).getBytes(UTF_8),
                        salt);
    }

    private static byte[] encrypt(byte[] key, byte[] text) {
        byte[] buffer = Arrays.copyOf(text, text.length + Crypto.TAG);
        Platform.current().crypto().seal(key, 0, buffer, 0, 0, text.length);
        return buffer;
    }

    private static byte[] decrypt(byte[] key, byte[] ciphertext) throws Malformed {
        byte[] buffer = ciphertext.clone();
        int length = buffer.length - Crypto.TAG;
        if (length < 0 || !Platform.current().crypto().open(key, 0, buffer, 0, 0, length))
            throw new Malformed("a record is damaged");
        return Arrays.copyOf(buffer, length);
    }
}
