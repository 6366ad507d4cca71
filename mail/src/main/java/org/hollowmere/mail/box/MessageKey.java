package org.hollowmere.mail.box;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.store.wire.Suite;

/**
 * That by which a mailbox knows a message that is sent again.
 *
 * @param digest a hash, so that what outlives a message does not say who sent it
 * @param storedAt by the network's time
 */
public record MessageKey(byte[] digest, long storedAt) {
    public static final int DIGEST_BYTES = 16;

    /** Seven days are promised; the eighth is for clocks that are wrong. */
    static final long LIFE_MILLIS = Duration.ofDays(8).toMillis();

    /** A letter in the drop can be read for 31 days, and its sender may repeat it for as long. */
    static final long LIFE_IN_DROP_MILLIS = Duration.ofDays(32).toMillis();

    /** Of a record whose keys came through the drop. */
    static final long DROP_RECORD_VERSION = 2;

    /** Empty for a message without a key. */
    public static byte[] digest(Address sender, byte[] key) {
        return key.length == 0 ? key : Arrays.copyOf(Suite.crypto().hash(sender.reveal(), key), DIGEST_BYTES);
    }

    static MessageKey read(WireReader in) throws Malformed {
        return new MessageKey(in.bytes(DIGEST_BYTES), in.i64());
    }

    WireWriter write(WireWriter out) {
        return out.bytes(digest).i64(storedAt);
    }

    /** Lists can be joined as bytes. */
    static byte[] toBytes(List<MessageKey> keys) {
        var out = new WireWriter();
        for (MessageKey key : keys) key.write(out);
        return out.toBytes();
    }

    static List<MessageKey> parse(byte[] bytes) throws Malformed {
        var keys = new ArrayList<MessageKey>();
        for (var in = new WireReader(bytes); in.remaining() > 0; ) keys.add(read(in));
        return keys;
    }
}
