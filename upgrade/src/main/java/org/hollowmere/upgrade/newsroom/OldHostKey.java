package org.hollowmere.upgrade.newsroom;

import java.util.Locale;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.newsroom.protocol.NewsroomRecord;
import org.hollowmere.store.group.GroupId;
import org.hollowmere.store.group.SeatKey;
import org.hollowmere.store.group.View;
import org.hollowmere.store.wire.Encoding;

/** A host's key file of 179b17f6 or earlier. The host keeps it, and learns its seat when the migration is published. */
public final class OldHostKey {
    private static final String PREFIX = "hollowmere:host-secret:";

    /** Its roster had no version, and a sealed signature. */
    private static final int OF_ADDED_HOST = 3;

    private OldHostKey() {}

    /** Reads a key of today too. An earlier one names no seat. */
    public static SeatKey parseAny(String text) throws Malformed {
        if (!isOld(text)) return SeatKey.parse(text);
        var in = new WireReader(Encoding.unarmour(PREFIX, text));
        int version = Encoding.version(in, 1, OF_ADDED_HOST);
        var seed = new Seed(in.bytes(Seed.SIZE));
        if (version != OF_ADDED_HOST) in.u8();
        return new SeatKey(NewsroomRecord.PURPOSE, seed, View.empty(GroupId.read(in)));
    }

    private static boolean isOld(String text) {
        return text.toLowerCase(Locale.ROOT).contains(PREFIX);
    }
}
