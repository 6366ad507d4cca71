package org.hollowmere.daemon.mail.box;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.Set;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.daemon.mail.box.Storage.Item;
import org.hollowmere.daemon.mail.box.Storage.Name;
import org.hollowmere.daemon.mail.box.Storage.Section;

/**
 * What a reader must know of a parcel before it has fetched it. A parcel has one if a part of it is acknowledged, or if a
 * reader chose its stream's label.
 *
 * @param acknowledged its messages below this number are. It is the record's version, so the furthest note wins.
 * @param spared but for these: repeats that the ack passed over, and that stay until a copy of theirs is acknowledged
 */
record Note(Position parcel, String label, long acknowledged, Set<Long> spared) {
    /** No UTF-8 has it. */
    private static final byte END_OF_LABEL = (byte) 0xff;

    Note(Position parcel, String label) {
        this(parcel, label, 0, Set.of());
    }

    static Note of(Item item) {
        byte[] body = item.body();
        int length = 0;
        while (length < body.length && body[length] != END_OF_LABEL) length++;
        var spared = new HashSet<Long>();
        for (int at = length + 1; at + Long.BYTES <= body.length; at += Long.BYTES)
            spared.add(ByteBuffer.wrap(body).getLong(at));
        return new Note(
                item.name().position(), new String(body, 0, length, StandardCharsets.UTF_8), item.version(), spared);
    }

    boolean covers(long seq) {
        return seq < acknowledged && !spared.contains(seq);
    }

    Item toItem() {
        var body = new WireWriter().bytes(label.getBytes(StandardCharsets.UTF_8));
        if (!spared.isEmpty()) body.u8(Byte.toUnsignedInt(END_OF_LABEL));
        spared.stream().sorted().forEach(body::i64);
        return new Item(new Name(Section.NOTES, parcel), acknowledged, body.toBytes());
    }
}
