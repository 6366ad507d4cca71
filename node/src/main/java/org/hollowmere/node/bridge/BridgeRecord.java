package org.hollowmere.node.bridge;

import java.util.ArrayList;
import java.util.List;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;

/**
 * The plain text of one WebSocket message.
 *
 * @param received the low 16 bits of the number of records that its sender has received and was to acknowledge
 */
record BridgeRecord(int received, boolean wantsAck, List<Parcel> parcels) {
    /** For a whole message. */
    static final int MAX_SIZE = 8_192;

    static final int MAX_PARCELS = 64;

    /** Whatever follows the parcels is padding. */
    static BridgeRecord read(WireReader in) throws Malformed {
        int received = in.u16();
        boolean wantsAck = in.flag();
        int count = in.u8();
        if (count > MAX_PARCELS) throw new Malformed("too many packets in a record");
        var parcels = new ArrayList<Parcel>(count);
        while (parcels.size() < count) parcels.add(Parcel.read(in));
        return new BridgeRecord(received, wantsAck, parcels);
    }

    byte[] toBytes(int padding) {
        var out = new WireWriter().u16(received).flag(wantsAck).u8(parcels.size());
        for (Parcel parcel : parcels) parcel.write(out);
        return out.zeros(padding).toBytes();
    }
}
