package org.hollowmere.mail.facts;

import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;

/**
 * A stream's place among those of its sender that continue each other. Their messages are numbered throughout.
 *
 * @param id the sender's choice
 * @param first the number of this stream's first message
 * @param failed so many just before it have failed, and must not be shown after it
 */
public record Series(long id, long first, long failed) {
    public static final int SIZE = 3 * Long.BYTES;

    /** What every JSON parser holds exactly. */
    private static final long MAX_NUMBER = 1L << 53;

    public static Series of(long id, long first, long failed) throws Malformed {
        if (failed < 0 || failed > first || first > MAX_NUMBER) throw new Malformed("its numbers are wrong");
        return new Series(id, first, failed);
    }

    public static Series read(WireReader in) throws Malformed {
        return of(in.i64(), in.i64(), in.i64());
    }

    public void write(WireWriter out) {
        out.i64(id).i64(first).i64(failed);
    }
}
