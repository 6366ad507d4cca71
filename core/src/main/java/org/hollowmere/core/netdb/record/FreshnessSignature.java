package org.hollowmere.core.netdb.record;

import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.garlic.Slot;
import org.hollowmere.core.time.NetworkTime;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Id;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;

/** The owner's signed statement that {@code version} was that slot's newest lease set at the network time {@code madeAt}. */
public record FreshnessSignature(BlindedKey key, Slot slot, long version, long madeAt, byte[] signature) {
    /** With the worst clock error at both ends, a signature that appears younger than this is less than 30 s old. */
    public static final long GOOD_FOR_MILLIS = 30_000 - 2 * NetworkTime.MAX_ERROR_MILLIS;

    private static final byte[] LABEL = Bytes.ascii("hollowmere 1 proof");

    /** The slot's code is the top byte of the field that has the time. */
    private static final int TIME_BITS = 56;

    private static final long TIME_MASK = (1L << TIME_BITS) - 1;

    public static FreshnessSignature make(
            Crypto.Signer signer, Slot slot, long version, long now, byte[] ciphertext, Crypto crypto) {
        byte[] signature = signer.sign(statement(version, slotAndTime(slot, now), ciphertext, crypto));
        return new FreshnessSignature(new BlindedKey(signer.publicKey()), slot, version, now, signature);
    }

    static FreshnessSignature read(WireReader in) throws Malformed {
        var key = new BlindedKey(in.bytes(Id.SIZE));
        long version = in.i64();
        long slotAndTime = in.i64();
        Slot slot = Slot.ofCode((int) (slotAndTime >>> TIME_BITS));
        return new FreshnessSignature(key, slot, version, slotAndTime & TIME_MASK, in.bytes(Crypto.SIGNATURE));
    }

    WireWriter write(WireWriter out) {
        return out.bytes(key.reveal())
                .i64(version)
                .i64(slotAndTime(slot, madeAt))
                .bytes(signature);
    }

    public RecordKey recordKey() {
        return new RecordKey(key, slot.number());
    }

    boolean covers(byte[] ciphertext, Crypto crypto) {
        return crypto.verify(
                key.reveal(), statement(version, slotAndTime(slot, madeAt), ciphertext, crypto), signature);
    }

    /** Promise 3 depends on this check, which the reader makes each time it uses a record. */
    public boolean isFresh(long now) {
        return isFresh(madeAt, now);
    }

    static boolean isFresh(long madeAt, long now) {
        return madeAt > now - GOOD_FOR_MILLIS && madeAt <= now + 2 * NetworkTime.MAX_ERROR_MILLIS;
    }

    public boolean isNewerThan(FreshnessSignature other) {
        return version != other.version ? version > other.version : madeAt > other.madeAt;
    }

    private static long slotAndTime(Slot slot, long madeAt) {
        return (long) slot.code() << TIME_BITS | (madeAt & TIME_MASK);
    }

    private static byte[] statement(long version, long slotAndTime, byte[] ciphertext, Crypto crypto) {
        return crypto.hash(LABEL, Bytes.of(version), Bytes.of(slotAndTime), ciphertext);
    }
}
