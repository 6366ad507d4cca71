package org.hollowmere.mail.facts;

import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.WireWriter;

/**
 * The reader that chose a stream's label. It is kept with the stream's parcels and notes.
 *
 * @param run the writer that its mailbox's run had drawn
 * @param since the network's time at which it connected
 */
public record Asker(long run, long since) {
    /** Of a peer's stream, and of what an earlier release stored. */
    public static final Asker UNKNOWN = new Asker(0, 0);

    public static final int SIZE = 2 * Long.BYTES;

    public static Asker of(byte[] bytes, int at) {
        return new Asker(Bytes.i64(bytes, at), Bytes.i64(bytes, at + Long.BYTES));
    }

    public byte[] toBytes() {
        return new WireWriter().i64(run).i64(since).toBytes();
    }
}
