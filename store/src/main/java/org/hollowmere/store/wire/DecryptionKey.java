package org.hollowmere.store.wire;

import java.util.List;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;

/** The secret half of an {@link EncryptionKey}. */
public record DecryptionKey(Seed seed) {
    public EncryptionKey publicKey() {
        return new EncryptionKey(Suite.crypto().agreementPublic(agreementSecret()), kem().publicKey());
    }

    /** The content key from the first of the slots that was made for this key. */
    public byte[] unwrap(List<byte[]> slots) throws Malformed {
        Crypto.KemKey kem = kem();
        EncryptionKey own = publicKey();
        for (byte[] slot : slots) {
            var in = new WireReader(slot);
            byte[] ephemeral = in.bytes(Crypto.KEY);
            byte[] ciphertext = in.bytes(Crypto.KEM_CIPHERTEXT);
            try {
                byte[] shared = Suite.crypto().agree(agreementSecret(), ephemeral);
                return Suite.open(
                        own.slotKey(kem.decapsulate(ciphertext), shared, ephemeral, ciphertext), 0, in.rest());
            } catch (Malformed _) {
                // Slots do not say whose they are, so most are someone else's.
            }
        }
        throw new Malformed("it is not sealed to this key");
    }

    private byte[] agreementSecret() {
        return Suite.derive(seed.reveal(), "x25519");
    }

    private Crypto.KemKey kem() {
        byte[] secret = seed.reveal();
        return Suite.crypto()
                .kemKey(new WireWriter()
                        .bytes(Suite.derive(secret, "ml-kem d"))
                        .bytes(Suite.derive(secret, "ml-kem z"))
                        .toBytes());
    }
}
