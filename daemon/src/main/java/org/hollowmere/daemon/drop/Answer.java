package org.hollowmere.daemon.drop;

import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;

/** What a drop says to a source. {@code offset} counts only with {@link Kind#GO_ON_FROM}. */
record Answer(Kind kind, long offset) {
    static final Answer COMPLETE = new Answer(Kind.COMPLETE, 0);
    static final Answer FULL = new Answer(Kind.FULL, 0);
    static final Answer GARBLED = new Answer(Kind.GARBLED, 0);

    enum Kind {
        GO_ON_FROM,
        /** The receipt: every file has its hash, and is synced to the disk. */
        COMPLETE,
        FULL,
        /** A file did not have its hash, and the submission was thrown away. */
        GARBLED
    }

    static Answer goOnFrom(long offset) {
        return new Answer(Kind.GO_ON_FROM, offset);
    }

    static Answer read(byte[] message) throws Malformed {
        var in = new WireReader(message);
        if (in.i64() != Request.MAGIC) throw new Malformed("not a drop's answer");
        return in.end(new Answer(in.oneOf(Kind.values()), in.i64()));
    }

    byte[] toBytes() {
        return new WireWriter()
                .i64(Request.MAGIC)
                .u8(kind.ordinal())
                .i64(offset)
                .toBytes();
    }
}
