package org.hollowmere.mail.drop;

import java.util.Arrays;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.wire.Suite;
import org.hollowmere.store.work.ProofOfWork;

/** What a stranger's letter costs: a {@link ProofOfWork} on its id, of its base effort times the price of the drop's room. */
public final class Postage {
    /** Some ten milliseconds, so that an empty drop costs an honest sender no time. A full one costs 256 times as much. */
    private static final long EFFORT_PER_LETTER = 4;

    private static final int BYTES_PER_EFFORT = 16 << 10;

    private Postage() {}

    public static long baseEffort(Envelope letter) {
        return EFFORT_PER_LETTER + letter.sealed().length / BYTES_PER_EFFORT;
    }

    /** The highest price that a verified letter of the kind {@link DropFormat#PAID} has paid. */
    public static long paid(Entry letter) throws Malformed {
        return ProofOfWork.effort(letter.id(), Bytes.i64(letter.bytes(), 0)) / baseEffort(Envelope.of(letter));
    }

    /** With its hash, since no signature covers it: a nonce that a disk has damaged must not verify. */
    static byte[] proof(long nonce) {
        byte[] checked = new WireWriter()
                .i64(nonce)
                .bytes(Suite.hash("drop nonce", Bytes.of(nonce)))
                .toBytes();
        return Arrays.copyOf(checked, Crypto.SIGNATURE);
    }

    static void verifyForm(byte[] proof) throws Malformed {
        if (!Arrays.equals(proof, proof(Bytes.i64(proof, 0)))) throw new Malformed("a proof of work is damaged");
    }
}
