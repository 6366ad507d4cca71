package org.hollowmere.newsroom.format;

import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.store.wire.Suite;

/** Proof that an item's author or one of its readers has deleted it. It can be checked without the item. */
public record Tombstone(Item.Header header, byte[] payloadDigest, Seed deleteToken) {
    /** It is kept for so long past its item's date, since an old disk that has the item would keep that as unfetched. */
    public static final int EXTRA_DAYS = 365;

    public static Tombstone read(WireReader in) throws Malformed {
        var tombstone = new Tombstone(Item.Header.read(in), in.bytes(Crypto.KEY), new Seed(in.bytes(Seed.SIZE)));
        if (!tombstone.header.unlockedBy(tombstone.deleteToken)) throw new Malformed("a delete token is wrong");
        return tombstone;
    }

    public void write(WireWriter out) {
        out.bytes(header.toBytes()).bytes(payloadDigest).bytes(deleteToken.reveal());
    }

    /**
     * Erases nothing. It is the tombstone of an item that nobody stores, which only those who can delete this item can
     * make. For files, it says that they are about to be deleted.
     */
    public Tombstone notice() {
        var token = new Seed(Suite.derive(deleteToken.reveal(), "deletion notice"));
        return new Tombstone(
                Item.Header.of(header.kind(), header.box(), header.day(), header.expires(), token),
                payloadDigest,
                token);
    }

    public ItemId item(NewsroomId newsroom) {
        return header.id(newsroom, payloadDigest);
    }
}
