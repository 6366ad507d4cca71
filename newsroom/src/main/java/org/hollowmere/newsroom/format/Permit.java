package org.hollowmere.newsroom.format;

import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.store.wire.Encoding;
import org.hollowmere.store.wire.Suite;

/**
 * Lets its bearer ask hosts to catch up, until they have a roster of that number. The roster itself cannot serve for
 * this, since a host that was shown it could publish it before the others had caught up. To the only host of that very
 * roster, it says that there is no later one.
 */
public record Permit(int number, byte[] signature) {
    public static Permit sign(Seed root, int number) {
        return new Permit(number, Suite.sign(root, "permit", NewsroomId.of(root).reveal(), bytesOf(number)));
    }

    public static Permit read(WireReader in, NewsroomId newsroom) throws Malformed {
        var permit = new Permit(Encoding.number(in), in.bytes(Crypto.SIGNATURE));
        Suite.verify(newsroom.reveal(), permit.signature, "permit", newsroom.reveal(), bytesOf(permit.number));
        return permit;
    }

    public void write(WireWriter out) {
        out.u32(number).bytes(signature);
    }

    private static byte[] bytesOf(int number) {
        return new WireWriter().u32(number).toBytes();
    }
}
