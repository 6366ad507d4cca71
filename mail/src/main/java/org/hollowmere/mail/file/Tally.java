package org.hollowmere.mail.file;

import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.mail.box.Storage.Item;
import org.hollowmere.mail.box.Storage.Name;
import org.hollowmere.mail.box.Storage.Section;
import org.hollowmere.mail.facts.Position;
import org.hollowmere.store.record.RecordId;
import org.hollowmere.store.wire.Suite;

/**
 * Which parcels a file ought to have. A parcel that is missing from a file which has lost none was acknowledged, even if its ack is gone.
 *
 * @param sum the XOR of a hash of each one's id
 * @param hasLoss whether some were found missing since the file was last empty
 */
record Tally(long sum, boolean hasLoss) {
    static final Name NAME = new Name(Section.OWN, Position.START.withCount(3));
    static final Tally EMPTY = new Tally(0, false);

    static Tally of(Item item) throws Malformed {
        var in = new WireReader(item.body());
        return new Tally(in.i64(), in.flag());
    }

    /** Once that parcel has come, or gone. */
    Tally toggling(RecordId parcel) {
        return new Tally(sum ^ Bytes.i64(Suite.hash("mail tally", parcel.reveal()), 0), hasLoss);
    }

    Tally withLoss() {
        return new Tally(sum, true);
    }

    Item toItem() {
        return new Item(NAME, 0, new WireWriter().i64(sum).flag(hasLoss).toBytes());
    }
}
