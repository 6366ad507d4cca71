package org.hollowmere.mail.box;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.mail.box.Storage.Item;
import org.hollowmere.mail.box.Storage.Name;
import org.hollowmere.mail.box.Storage.Section;
import org.hollowmere.mail.facts.Position;
import org.hollowmere.store.wire.Encoding;
import org.hollowmere.store.wire.Suite;

/**
 * A record of an {@link Election}. It is among the records of keys, and expires as those do.
 *
 * @param kind the record's version
 */
record CopyList(long kind, long ballot, List<Named> copies) {
    /** A copy, with the numbers of its stream and its label. So an ack finds its key even after it has expired or been taken back. */
    record Named(KeyPin copy, long stream, long label) {

        /** One that is detached or has moved, or whose first pin has named it. */
        static Named without(KeyPin copy) {
            return new Named(copy, 0, 0);
        }

        static long numberOf(String name) {
            return Bytes.i64(Suite.hash("mail name", name.getBytes(StandardCharsets.UTF_8)), 0);
        }
    }

    static final long PINS = 3;
    static final long DETACHED = 4;
    static final int MAX_COPIES = 4096;

    /** An earlier release wrote these. */
    private static final long PINS_WITHOUT_BALLOT = 1;

    /** It also makes the length odd, so that no earlier release can take the list for acknowledged keys. */
    private static final int VERSION = 1;

    /** Empty for any other record of that section. */
    static Optional<CopyList> of(Item record) throws Malformed {
        if (record.version() == PINS_WITHOUT_BALLOT)
            return Optional.of(new CopyList(
                    PINS,
                    0,
                    KeyPin.parse(record.body()).stream().map(Named::without).toList()));
        if (record.version() != PINS && record.version() != DETACHED) return Optional.empty();
        var in = new WireReader(record.body());
        Encoding.version(in, VERSION, VERSION);
        var list = new CopyList(record.version(), in.i64(), new ArrayList<>());
        while (in.remaining() > 0) list.copies.add(new Named(KeyPin.read(in), in.i64(), in.i64()));
        return Optional.of(list);
    }

    Item toItem(Position position) {
        var out = new WireWriter().u8(VERSION).i64(ballot);
        for (Named it : copies) it.copy.write(out).i64(it.stream).i64(it.label);
        return new Item(new Name(Section.KEYS, position), kind, out.toBytes());
    }
}
