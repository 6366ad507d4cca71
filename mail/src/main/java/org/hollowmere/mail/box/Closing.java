package org.hollowmere.mail.box;

import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.mail.box.Storage.Item;
import org.hollowmere.store.wire.Encoding;

/**
 * The record that ends a {@link LogRecovery}: of the parcels with deadlines from {@code from} to {@code upTo}, only these exist.
 *
 * @param from the group's last break. Older mail may have had its receipt and yet be missing, until a disk comes back.
 * @param upTo it is the record's version, so the latest wins
 */
record Closing(long from, long upTo, PositionRanges parcels) {
    private static final int VERSION = 1;

    static Closing of(Item item) throws Malformed {
        var in = new WireReader(item.body());
        Encoding.version(in, VERSION, VERSION);
        return new Closing(in.i64(), item.version(), PositionRanges.read(in));
    }

    byte[] body() {
        return parcels.write(new WireWriter().u8(VERSION).i64(from)).toBytes();
    }

    boolean excludes(Parcel parcel) {
        Parcel.Attempt attempt = parcel.attempt();
        return attempt != null
                && attempt.deadline() >= from
                && attempt.deadline() <= upTo
                && !parcels.contains(parcel.position());
    }
}
