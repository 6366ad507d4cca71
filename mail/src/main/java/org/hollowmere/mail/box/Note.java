package org.hollowmere.mail.box;

import java.nio.charset.StandardCharsets;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.mail.box.Storage.Item;
import org.hollowmere.mail.box.Storage.Name;
import org.hollowmere.mail.box.Storage.Section;
import org.hollowmere.mail.facts.Asker;
import org.hollowmere.mail.facts.Position;

/**
 * What a reader must know of a parcel before it has fetched it. A parcel has one if a part of it is acknowledged, or if a
 * reader chose its stream's label.
 *
 * @param acknowledged its messages below this number are. It is the record's version, so the furthest note wins.
 */
record Note(Position parcel, String label, long acknowledged, Asker asker) {
    /** No UTF-8 has it. */
    private static final byte END_OF_LABEL = (byte) 0xff;

    static Note of(Item item) {
        byte[] body = item.body();
        int length = 0;
        while (length < body.length && body[length] != END_OF_LABEL) length++;
        Asker asker = body.length == length + 1 + Asker.SIZE ? Asker.of(body, length + 1) : Asker.UNKNOWN;
        return new Note(
                item.name().position(), new String(body, 0, length, StandardCharsets.UTF_8), item.version(), asker);
    }

    boolean covers(long seq) {
        return seq < acknowledged;
    }

    Item toItem() {
        var body = new WireWriter().bytes(label.getBytes(StandardCharsets.UTF_8));
        if (!asker.equals(Asker.UNKNOWN))
            body.u8(Byte.toUnsignedInt(END_OF_LABEL)).bytes(asker.toBytes());
        return new Item(new Name(Section.NOTES, parcel), acknowledged, body.toBytes());
    }
}
