package org.hollowmere.store.wire;

import java.util.Arrays;
import java.util.random.RandomGenerator;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;

/** An X25519 and an ML-KEM-768 public key. Whoever would read what is wrapped for it must break both. */
public record EncryptionKey(byte[] agreement, byte[] kem) {
    public static final int SLOT = Crypto.KEY + Crypto.KEM_CIPHERTEXT + Crypto.KEY + Crypto.TAG;

    /** Keys that cannot be used are refused here, so that {@link #wrap} cannot fail. */
    public static EncryptionKey read(WireReader in) throws Malformed {
        var key = new EncryptionKey(in.bytes(Crypto.KEY), in.bytes(Crypto.KEM_PUBLIC));
        byte[] anything = new byte[Crypto.KEY];
        var _ = Suite.crypto().agree(anything, key.agreement);
        var _ = Suite.crypto().encapsulate(key.kem, anything);
        return key;
    }

    public void write(WireWriter out) {
        out.bytes(agreement).bytes(kem);
    }

    public boolean sameAs(EncryptionKey other) {
        return Arrays.equals(agreement, other.agreement) && Arrays.equals(kem, other.kem);
    }

    /** A slot, from which only the holder of the {@link DecryptionKey} gets {@code contentKey}. */
    public byte[] wrap(byte[] contentKey, RandomGenerator random) {
        Crypto crypto = Suite.crypto();
        byte[] secret = Bytes.random(random, Crypto.KEY);
        byte[] ephemeral = crypto.agreementPublic(secret);
        try {
            Crypto.Encapsulation sent = crypto.encapsulate(kem, Bytes.random(random, Crypto.KEY));
            byte[] key = slotKey(sent.secret(), crypto.agree(secret, agreement), ephemeral, sent.ciphertext());
            return new WireWriter(SLOT)
                    .bytes(ephemeral)
                    .bytes(sent.ciphertext())
                    .bytes(Suite.seal(key, 0, contentKey))
                    .toBytes();
        } catch (Malformed e) {
            throw new IllegalStateException("the key was checked when it was read", e);
        }
    }

    /** Hashes both secrets with both ciphertexts and both public keys, which is the conservative hybrid combiner. */
    byte[] slotKey(byte[] kemSecret, byte[] shared, byte[] ephemeral, byte[] ciphertext) {
        return Suite.hash("slot", kemSecret, shared, ephemeral, ciphertext, agreement, kem);
    }
}
