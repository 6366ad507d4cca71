package org.hollowmere.newsroom.format;

import java.util.Comparator;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Id;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.store.wire.Encoding;
import org.hollowmere.store.wire.EncryptionKey;
import org.hollowmere.store.wire.Suite;

/**
 * A journalist's encryption key for the letters of one week, signed and published ahead.
 *
 * @param generation rises when a journalist replaces a key whose secret was lost; the highest wins
 */
public record WeeklyPrekey(JournalistId journalist, int week, int generation, EncryptionKey key, byte[] signature) {
    /** The current week and eight more, so that a journalist can be away for two months. */
    public static final int WEEKS_AHEAD = 9;

    static final Comparator<WeeklyPrekey> RANK = Comparator.comparingLong(WeeklyPrekey::rank);

    public static WeeklyPrekey sign(NewsroomId newsroom, Seed journalist, int week, int generation, EncryptionKey key) {
        var id = JournalistId.of(journalist);
        byte[] signed = new WeeklyPrekey(id, week, generation, key, new byte[0]).signedPart();
        return new WeeklyPrekey(id, week, generation, key, Suite.sign(journalist, "prekey", newsroom.reveal(), signed));
    }

    public static WeeklyPrekey read(WireReader in, NewsroomId newsroom) throws Malformed {
        var prekey = new WeeklyPrekey(
                new JournalistId(in.bytes(Id.SIZE)),
                Encoding.number(in),
                Encoding.number(in),
                EncryptionKey.read(in),
                in.bytes(Crypto.SIGNATURE));
        Suite.verify(prekey.journalist.reveal(), prekey.signature, "prekey", newsroom.reveal(), prekey.signedPart());
        return prekey;
    }

    /** Higher for the one that wins. The signature settles a tie alike for everyone. */
    public long rank() {
        return ((long) generation << 31) | (Bytes.i64(signature, 0) >>> 33);
    }

    public void write(WireWriter out) {
        out.bytes(signedPart()).bytes(signature);
    }

    private byte[] signedPart() {
        return Encoding.bytesOf(
                out -> key.write(out.bytes(journalist.reveal()).u32(week).u32(generation)));
    }
}
