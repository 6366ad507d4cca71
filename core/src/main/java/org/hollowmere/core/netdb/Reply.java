package org.hollowmere.core.netdb;

import java.util.ArrayList;
import java.util.List;
import org.hollowmere.core.wire.Id;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;

/** A floodfill's reply. Only a record can be checked; the rest is one floodfill's word. */
sealed interface Reply {
    record Found(LeaseRecord record) implements Reply {}

    record AliasEntries(List<AliasSlot.Entry> entries) implements Reply {
        static AliasEntries read(WireReader in) throws Malformed {
            int count = in.u8();
            if (count > AliasShelf.MOST_IN_A_SLOT) throw new Malformed("too many entries");
            var entries = new ArrayList<AliasSlot.Entry>(count);
            while (entries.size() < count) entries.add(new AliasSlot.Entry(in.bytes(Id.SIZE)));
            return new AliasEntries(entries);
        }
    }

    enum Word implements Reply {
        STORED,
        /** There is no such record to give, or to renew. */
        NOT_FOUND,
        /** The floodfill is too young to know, has no room, or does not know the home. */
        UNSURE,
        /** It holds a higher version. */
        SUPERSEDED,
        /** The record was there less than a minute ago, so its owner may only be between tunnels. */
        LAPSED
    }

    static Reply read(WireReader in) throws Malformed {
        return in.end(
                switch (in.u8()) {
                    case 0 -> in.oneOf(Word.values());
                    case 1 -> new Found(LeaseRecord.read(in));
                    case 2 -> AliasEntries.read(in);
                    default -> throw new Malformed("unknown reply");
                });
    }

    default WireWriter write(WireWriter out) {
        return switch (this) {
            case Found(LeaseRecord record) -> record.write(out.u8(1));
            case Word word -> out.u8(0).u8(word.ordinal());
            case AliasEntries(List<AliasSlot.Entry> entries) -> {
                out.u8(2).u8(entries.size());
                for (AliasSlot.Entry entry : entries) out.bytes(entry.reveal());
                yield out;
            }
        };
    }
}
