package org.hollowmere.mail.facts;

import java.time.Duration;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.WireWriter;

/**
 * That by which a mailbox knows a message that is sent again: a digest of its sender and its key, and the time of this copy.
 *
 * @param sentAt by the network's time
 */
public record Key(long high, long low, long sentAt, boolean isInDrop) {
    /** Seven days are promised; the eighth is for clocks that are wrong. */
    public static final long LIFE_MILLIS = Duration.ofDays(8).toMillis();

    /** A letter in the drop can be read for 31 days, and its sender may repeat it for as long. */
    public static final long LIFE_IN_DROP_MILLIS = Duration.ofDays(32).toMillis();

    /** From a digest of 16 bytes. */
    public static Key of(byte[] digest, long sentAt, boolean isInDrop) {
        return new Key(Bytes.i64(digest, 0), Bytes.i64(digest, Long.BYTES), sentAt, isInDrop);
    }

    public byte[] digest() {
        return new WireWriter().i64(high).i64(low).toBytes();
    }

    /** A message with its digest that is sent by then repeats it. */
    public long until() {
        return sentAt + (isInDrop ? LIFE_IN_DROP_MILLIS : LIFE_MILLIS);
    }

    /** Whether one of the two repeats the other. */
    public boolean matches(Key other) {
        return high == other.high && low == other.low && sentAt <= other.until() && other.sentAt <= until();
    }
}
