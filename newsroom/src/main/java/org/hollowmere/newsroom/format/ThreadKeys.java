package org.hollowmere.newsroom.format;

import java.security.MessageDigest;
import java.util.Arrays;
import java.util.OptionalInt;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.store.wire.Encoding;
import org.hollowmere.store.wire.EncryptionKey;
import org.hollowmere.store.wire.Suite;

/** What journalists need to know of a source: how to check their signature, where to reply, and under which key. */
public record ThreadKeys(byte[] signingKey, Seed boxKey, EncryptionKey replyKey) {
    public static ThreadKeys read(WireReader in) throws Malformed {
        return new ThreadKeys(in.bytes(Crypto.KEY), new Seed(in.bytes(Seed.SIZE)), EncryptionKey.read(in));
    }

    public void write(WireWriter out) {
        replyKey.write(out.bytes(signingKey).bytes(boxKey.reveal()));
    }

    /** A hash of all three keys, so that nobody can attach a reply key of their own to another's thread. */
    public ThreadId id() {
        return new ThreadId(Suite.hash("thread", Encoding.bytesOf(this::write)));
    }

    public MailboxTag replyBox(int day) {
        return MailboxTag.of(replyBoxKey(day));
    }

    /** For {@link ItemFormat#EARLY_1}. */
    public MailboxTag earlyTipBox(int day) {
        return new MailboxTag(Suite.derive(
                        boxKey.reveal(), "source box", new WireWriter().u32(day).toBytes()))
                .unsigned();
    }

    /** For {@link ItemFormat#EARLY_1}. */
    public MailboxTag earlyReplyBox(int day) {
        return new MailboxTag(replyBoxKey(day).reveal()).unsigned();
    }

    boolean isInReplyBox(Item.Header header) {
        int day = header.day();
        return header.listedBox().equals(header.format() == ItemFormat.EARLY_1 ? earlyReplyBox(day) : replyBox(day));
    }

    /** The number of the reply that was deleted. Empty for any other tombstone, and for a reply by an earlier version. */
    public OptionalInt numberOfReply(Tombstone tombstone) {
        return DeleteToken.numberIn(
                tombstone.deleteToken(), replyBoxKey(tombstone.header().day()));
    }

    /** Whether one who knows these keys made its token, for a reply. A host knows the box, and not the keys. */
    public boolean isOfReply(Tombstone tombstone) {
        if (numberOfReply(tombstone).isPresent()) return true;
        // In the replies of earlier versions, the second half is a MAC of the first.
        byte[] token = tombstone.deleteToken().reveal();
        int half = Seed.SIZE / 2;
        byte[] key = replyBoxKey(tombstone.header().day()).reveal();
        byte[] mac = Suite.derive(key, "reply delete token", Arrays.copyOf(token, half));
        return MessageDigest.isEqual(Arrays.copyOfRange(token, half, Seed.SIZE), Arrays.copyOf(mac, half));
    }

    Seed replyBoxKey(int day) {
        return new Seed(Suite.derive(
                boxKey.reveal(), "reply box", new WireWriter().u32(day).toBytes()));
    }

    Seed erasureBoxKey(int day) {
        return new Seed(Suite.derive(replyBoxKey(day).reveal(), "erasure box"));
    }
}
