package org.hollowmere.newsroom.format;

import java.util.Arrays;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.wire.Id;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.store.wire.Encoding;
import org.hollowmere.store.wire.Suite;

/** The one thing that hosts store. It is named by its hash, so nobody can alter it, and it cannot be stored twice. */
public final class Item {
    public enum Kind {
        /** A sealed {@link Letter}. */
        LETTER,
        /** A {@link Manifest}, whose chunks are stored with it. */
        FILES,
        /** A {@link ResumeNote}. */
        NOTE
    }

    /**
     * All that a host can read of an item.
     *
     * @param provisional it was sealed under a roster that no host could vouch for, so a stale host shows it to no desk
     * @param day when it was made
     * @param expires the day on which hosts erase it
     * @param lock the hash of the token that deletes it
     */
    public record Header(
            ItemFormat format, Kind kind, boolean provisional, MailboxTag box, int day, int expires, byte[] lock) {
        public static Header of(Kind kind, MailboxTag box, int day, int expires, Seed deleteToken) {
            return new Header(ItemFormat.CURRENT, kind, false, box, day, expires, lockOf(deleteToken));
        }

        static Header read(WireReader in) throws Malformed {
            ItemFormat format = ItemFormat.values()[Encoding.version(in, 0, ItemFormat.CURRENT.ordinal())];
            var header = new Header(
                    format,
                    in.oneOf(Kind.values()),
                    format != ItemFormat.EARLY_1 && in.flag(),
                    new MailboxTag(in.bytes(Id.SIZE)),
                    Encoding.number(in),
                    Encoding.number(in),
                    in.bytes(Crypto.KEY));
            if (header.expires <= header.day || header.expires - header.day > Roster.MAX_RETENTION_DAYS + 1) {
                throw new Malformed("an item's lifetime is out of range");
            }
            return header;
        }

        /** What hosts list it under. */
        public MailboxTag listedBox() {
            return format == ItemFormat.EARLY_1 ? box.unsigned() : box;
        }

        Header withProvisional(boolean value) {
            return new Header(format, kind, value, box, day, expires, lock);
        }

        Header in(ItemFormat other) {
            return new Header(other, kind, provisional, box, day, expires, lock);
        }

        byte[] toBytes() {
            var out = new WireWriter().u8(format.ordinal()).u8(kind.ordinal());
            if (format != ItemFormat.EARLY_1) out.flag(provisional);
            return out.bytes(box.reveal()).u32(day).u32(expires).bytes(lock).toBytes();
        }

        /** What ids, keys and signatures are made from. */
        byte[] hashedBytes() {
            byte[] bytes = toBytes();
            if (format == ItemFormat.EARLY_1) bytes[0] = 1;
            return bytes;
        }

        ItemId id(NewsroomId newsroom, byte[] payloadDigest) {
            return new ItemId(Suite.hash("item", newsroom.reveal(), hashedBytes(), payloadDigest));
        }

        boolean unlockedBy(Seed deleteToken) {
            return Arrays.equals(lock, lockOf(deleteToken));
        }

        private static byte[] lockOf(Seed deleteToken) {
            return Suite.hash("lock", deleteToken.reveal());
        }
    }

    /** What an item costs a host and a reader, however short it is. */
    private static final int MIN_SIZE = 4096;

    private final NewsroomId newsroom;
    private final Header header;
    private final byte[] payload;
    private final byte[] digest;
    private final Manifest manifest;

    /** Empty for files. It is not part of the id, or whoever can sign for the box could make a copy with another. */
    private final byte[] boxSignature;

    private Item(NewsroomId newsroom, Header header, byte[] boxSignature, byte[] payload, Manifest manifest) {
        this.boxSignature = boxSignature;
        this.newsroom = newsroom;
        this.header = header;
        this.payload = payload;
        this.manifest = manifest;
        digest = Suite.hash("payload", payload);
    }

    static Item ofFiles(NewsroomId newsroom, Header header, Manifest manifest) {
        return new Item(newsroom, header, new byte[0], manifest.toBytes(), manifest);
    }

    /** A letter or a note, signed with the key of its box. */
    static Item inBox(NewsroomId newsroom, Header header, byte[] payload, Seed boxKey) {
        ItemId id = header.id(newsroom, Suite.hash("payload", payload));
        return new Item(newsroom, header, Suite.sign(boxKey, "box", id.reveal()), payload, Manifest.EMPTY);
    }

    /** Takes the rest of the input. */
    public static Item read(WireReader in, NewsroomId newsroom) throws Malformed {
        Header header = Header.read(in);
        if (header.kind == Kind.FILES) return ofFiles(newsroom, header, Manifest.parse(in.rest()));
        boolean isSigned = header.format != ItemFormat.EARLY_1;
        var item = new Item(newsroom, header, in.bytes(isSigned ? Crypto.SIGNATURE : 0), in.rest(), Manifest.EMPTY);
        int minPayload = header.kind == Kind.LETTER ? SealedLetter.MIN_PAYLOAD : 0;
        if (item.payload.length < minPayload || item.payload.length > SealedLetter.MAX_PAYLOAD) {
            throw new Malformed("an item's length is out of range");
        }
        if (isSigned)
            Suite.verify(
                    header.box.reveal(), item.boxSignature, "box", item.id().reveal());
        return item;
    }

    public void write(WireWriter out) {
        out.bytes(header.toBytes()).bytes(boxSignature).bytes(payload);
    }

    public ItemId id() {
        return header.id(newsroom, digest);
    }

    public boolean isSigned() {
        return boxSignature.length > 0;
    }

    public Header header() {
        return header;
    }

    /** Empty, unless the item holds files. */
    public Manifest manifest() {
        return manifest;
    }

    /** The bytes that it is charged for, with all of its chunks. */
    public long size() {
        return Math.max(MIN_SIZE, payload.length) + manifest.sealedLength();
    }

    public Tombstone tombstone(Seed deleteToken) {
        return new Tombstone(header, digest, deleteToken);
    }

    NewsroomId newsroom() {
        return newsroom;
    }

    byte[] payload() {
        return payload;
    }

    byte[] digest() {
        return digest;
    }
}
