package org.hollowmere.mail.file;

import java.util.Arrays;
import java.util.Optional;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.mail.box.Storage.Item;
import org.hollowmere.mail.box.Storage.Name;
import org.hollowmere.mail.box.Storage.Section;
import org.hollowmere.mail.facts.Position;
import org.hollowmere.store.record.Chunks;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.record.RecordId;
import org.hollowmere.store.record.Tag;
import org.hollowmere.store.wire.Encoding;

/**
 * A mailbox's records on its own disk. They are not sealed: the keys are on the same disk, and the mail must outlive their
 * loss.
 */
final class LocalRecords {
    /** Roughly what a row and its indexes take besides the record. */
    private static final int ROW_BYTES = 400;

    private static final int VERSION = 1;

    private LocalRecords() {}

    /** It is the section's account too. */
    static Tag box(Section section) {
        return Tag.numbered(section.ordinal());
    }

    static RecordId id(Name name) {
        return new RecordId(Arrays.copyOf(write(name, new WireWriter()).toBytes(), RecordId.SIZE));
    }

    static Entry entry(Item item) {
        byte[] bytes = write(item.name(), new WireWriter(item.body().length + 32).u8(VERSION))
                .i64(item.version())
                .bytes(item.body())
                .toBytes();
        Tag box = box(item.name().section());
        return new Entry(
                id(item.name()),
                item.version(),
                0,
                box,
                Entry.NEVER,
                box,
                bytes.length + ROW_BYTES,
                Chunks.NONE,
                Optional.empty(),
                bytes);
    }

    static Item item(byte[] bytes) throws Malformed {
        var in = new WireReader(bytes);
        Encoding.version(in, VERSION, VERSION);
        var item = new Item(new Name(in.oneOf(Section.values()), Position.read(in)), in.i64(), in.rest());
        if (item.version() < 0) throw new Malformed("a record's version is wrong");
        return item;
    }

    static Entry verify(byte[] bytes) throws Malformed {
        return entry(item(bytes));
    }

    private static WireWriter write(Name name, WireWriter out) {
        return out.u8(name.section().ordinal()).bytes(name.position().toBytes());
    }
}
