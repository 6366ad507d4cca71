package org.hollowmere.newsroom.format;

import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.wire.Id;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.store.wire.Encoding;
import org.hollowmere.store.wire.Suite;

/**
 * A journalist's word that their desk has a letter with its files. Until a letter has one, hosts tell their operators that
 * mail is waiting, and keep it past its date.
 *
 * @param expires the day from which hosts may erase the mark
 */
public record FetchMark(JournalistId journalist, ItemId letter, int expires, byte[] signature) {
    /** A mark outlasts its letter by this much, so that a host that was away does not bring the letter back. */
    public static final int EXTRA_DAYS = 8;

    public static FetchMark sign(NewsroomId newsroom, Seed journalist, ItemId letter, int letterExpires, int today) {
        var id = JournalistId.of(journalist);
        int expires = Math.max(letterExpires, today) + EXTRA_DAYS;
        byte[] signed = new FetchMark(id, letter, expires, new byte[0]).signedPart();
        return new FetchMark(id, letter, expires, Suite.sign(journalist, "fetched", newsroom.reveal(), signed));
    }

    public static FetchMark read(WireReader in, NewsroomId newsroom) throws Malformed {
        var mark = new FetchMark(
                new JournalistId(in.bytes(Id.SIZE)), ItemId.read(in), Encoding.number(in), in.bytes(Crypto.SIGNATURE));
        Suite.verify(mark.journalist.reveal(), mark.signature, "fetched", newsroom.reveal(), mark.signedPart());
        return mark;
    }

    public void write(WireWriter out) {
        out.bytes(signedPart()).bytes(signature);
    }

    private byte[] signedPart() {
        return new WireWriter()
                .bytes(journalist.reveal())
                .bytes(letter.reveal())
                .u32(expires)
                .toBytes();
    }
}
