package org.hollowmere.mail.facts;

import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.WireWriter;

/**
 * Tells a stream that a reader opened from all others that have had its label. It is kept with the stream's parcels.
 *
 * @param connection a number that no other connection to the mailbox has
 * @param number one that no other stream of that connection has
 */
public record Asker(long connection, long number) {
    /** Of a peer's stream, and of what an earlier release stored. */
    public static final Asker UNKNOWN = new Asker(0, 0);

    public static final int SIZE = 2 * Long.BYTES;

    public static Asker of(byte[] bytes, int at) {
        return new Asker(Bytes.i64(bytes, at), Bytes.i64(bytes, at + Long.BYTES));
    }

    public byte[] toBytes() {
        return new WireWriter().i64(connection).i64(number).toBytes();
    }
}
