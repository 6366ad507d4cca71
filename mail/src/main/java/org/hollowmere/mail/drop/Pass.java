package org.hollowmere.mail.drop;

import java.util.Arrays;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.record.RecordId;
import org.hollowmere.store.wire.Encoding;
import org.hollowmere.store.wire.Suite;

/**
 * Lets its holder write to one drop without paying, in a room that strangers cannot fill. All whom the owner writes to within
 * a quarter of a year get the same, so it tells hosts nothing of which of them a letter is from.
 */
public record Pass(Seed secret, Certificate certificate) {
    static final int SIZE = Seed.SIZE + Certificate.SIZE;

    private static final int PERIOD_DAYS = 91;
    private static final int PERIODS = 3;
    private static final String ISSUE = "drop pass";
    private static final String USE = "drop pass use";

    /** The drop's word for a pass's public key. */
    public record Certificate(int expires, byte[] key, byte[] signature) {
        static final int SIZE = Integer.BYTES + Crypto.KEY + Crypto.SIGNATURE;

        static Certificate read(WireReader in, DropKey drop) throws Malformed {
            var it = new Certificate(Encoding.number(in), in.bytes(Crypto.KEY), in.bytes(Crypto.SIGNATURE));
            Suite.verify(drop.reveal(), it.signature, ISSUE, Bytes.of(it.expires), it.key);
            return it;
        }

        void write(WireWriter out) {
            out.u32(expires).bytes(key).bytes(signature);
        }

        void verifyUse(RecordId letter, byte[] proof) throws Malformed {
            Suite.verify(key, proof, USE, letter.reveal());
        }
    }

    /** Of the pass of a verified letter of the kind {@link DropFormat#FREE}. */
    public static int expiryIn(Entry letter) {
        return Bytes.i32(letter.bytes(), DropFormat.FIELDS_AT);
    }

    public int expires() {
        return certificate.expires;
    }

    static Pass issue(Crypto.Signer drop, byte[] ownersSecret, int today) {
        int expires = (today / PERIOD_DAYS + PERIODS) * PERIOD_DAYS;
        var secret = new Seed(Suite.derive(ownersSecret, ISSUE, Bytes.of(expires)));
        byte[] key = Suite.publicKey(secret);
        return new Pass(secret, new Certificate(expires, key, Suite.sign(drop, ISSUE, Bytes.of(expires), key)));
    }

    static Pass read(WireReader in, DropKey drop) throws Malformed {
        var pass = new Pass(new Seed(in.bytes(Seed.SIZE)), Certificate.read(in, drop));
        if (!Arrays.equals(Suite.publicKey(pass.secret), pass.certificate.key)) throw new Malformed("a pass is wrong");
        return pass;
    }

    void write(WireWriter out) {
        certificate.write(out.bytes(secret.reveal()));
    }

    byte[] use(RecordId letter) {
        return Suite.sign(secret, USE, letter.reveal());
    }
}
