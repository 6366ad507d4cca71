package org.hollowmere.store.record;

import java.util.List;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.store.wire.Encoding;

/**
 * The records of these kinds in these boxes. With no boxes, it is those in any.
 *
 * @param inline whether listings carry the records. That saves a round trip, but every host sends each record.
 */
public record Selection(List<Integer> kinds, List<Tag> boxes, boolean inline) {
    public static final int MAX_KINDS = 16;
    public static final int MAX_BOXES = 256;

    /** What hosts ask of each other. */
    public static final Selection EVERYTHING = new Selection(List.of(), List.of(), false);

    public Selection {
        if (kinds.size() > MAX_KINDS || boxes.size() > MAX_BOXES)
            throw new IllegalArgumentException("too many kinds or boxes");
        kinds = List.copyOf(kinds);
        boxes = List.copyOf(boxes);
    }

    public static Selection of(List<Integer> kinds, List<Tag> boxes) {
        return new Selection(kinds, boxes, false);
    }

    public static Selection read(WireReader in) throws Malformed {
        return new Selection(
                Encoding.list(in, MAX_KINDS, WireReader::u8), Encoding.list(in, MAX_BOXES, Tag::read), in.flag());
    }

    public void write(WireWriter out) {
        Encoding.writeList(out, kinds, (kind, _) -> out.u8(kind));
        Encoding.writeIds(out, boxes);
        out.flag(inline);
    }

    public Selection inlined() {
        return new Selection(kinds, boxes, true);
    }

    public boolean includes(Entry entry) {
        return kinds.contains(entry.kind()) && (boxes.isEmpty() || boxes.contains(entry.box()));
    }
}
