package org.hollowmere.newsroom.format;

import java.security.MessageDigest;
import java.util.Arrays;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.store.wire.Encoding;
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

    /** Whether one who knows these keys made it for a reply of that day. A host knows the box, and not the keys. */
    public boolean isReplyToken(Seed deleteToken, int day) {
        return MessageDigest.isEqual(
                deleteToken.reveal(), replyToken(deleteToken, day).reveal());
    }

    /** The first half of what was drawn, and a MAC of that half. */
    Seed replyToken(Seed drawn, int day) {
        byte[] token = drawn.reveal();
        int half = Seed.SIZE / 2;
        byte[] mac = Suite.derive(replyBoxKey(day).reveal(), "reply delete token", Arrays.copyOf(token, half));
        System.arraycopy(mac, 0, token, half, half);
        return new Seed(token);
    }

    Seed replyBoxKey(int day) {
        return new Seed(Suite.derive(
                boxKey.reveal(), "reply box", new WireWriter().u32(day).toBytes()));
    }
}
