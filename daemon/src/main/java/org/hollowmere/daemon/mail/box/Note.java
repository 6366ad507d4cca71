package org.hollowmere.daemon.mail.box;

import java.nio.charset.StandardCharsets;
import org.hollowmere.daemon.mail.box.Storage.Item;
import org.hollowmere.daemon.mail.box.Storage.Name;
import org.hollowmere.daemon.mail.box.Storage.Section;

/**
 * What a reader must know of a parcel before it has fetched it. A parcel has one if a part of it is acknowledged, or if a
 * reader chose its stream's label.
 *
 * @param acknowledged its messages below this number are. It is the record's version, so the furthest note wins.
 */
record Note(Position parcel, String label, long acknowledged) {
    static Note of(Item item) {
        return new Note(item.name().position(), new String(item.body(), StandardCharsets.UTF_8), item.version());
    }

    Item toItem() {
        return new Item(new Name(Section.NOTES, parcel), acknowledged, label.getBytes(StandardCharsets.UTF_8));
    }
}
