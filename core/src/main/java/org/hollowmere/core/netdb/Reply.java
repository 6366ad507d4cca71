package org.hollowmere.core.netdb;

import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;

/** A floodfill's reply. Only a record can be checked; the rest is one floodfill's word. */
sealed interface Reply {
    record Found(LeaseRecord record) implements Reply {}

    enum Word implements Reply {
        STORED,
        /** There is no such record to give, or to renew. */
        NOT_FOUND,
        /** The floodfill is too young to know, has no room, or does not know the home. */
        UNSURE,
        /** It holds a higher version. */
        SUPERSEDED
    }

    static Reply read(WireReader in) throws Malformed {
        return in.end(in.flag() ? new Found(LeaseRecord.read(in)) : in.oneOf(Word.values()));
    }

    default WireWriter write(WireWriter out) {
        return switch (this) {
            case Found(LeaseRecord record) -> record.write(out.flag(true));
            case Word word -> out.flag(false).u8(word.ordinal());
        };
    }
}
