package org.hollowmere.newsroom.format;

import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;

/** Names an item of files, and lets its holder read and delete it. */
public record FilesLink(FilesKey key, byte[] payloadDigest) {
    public static FilesLink of(FilesKey key, Item described) {
        return new FilesLink(key, described.digest());
    }

    static FilesLink read(WireReader in, ItemFormat format) throws Malformed {
        return new FilesLink(FilesKey.read(in, format), in.bytes(Crypto.KEY));
    }

    void write(WireWriter out) {
        key.write(out);
        out.bytes(payloadDigest);
    }

    public ItemId item(NewsroomId newsroom) {
        return tombstone().item(newsroom);
    }

    /** What the hosts keep the {@link Tombstone#notice} under. */
    public ItemId notice(NewsroomId newsroom) {
        return tombstone().notice().item(newsroom);
    }

    public Tombstone tombstone() {
        return new Tombstone(key.header(), payloadDigest, key.deleteToken());
    }
}
