package org.hollowmere.node.bridge;

import org.hollowmere.core.link.PacketSink;
import org.hollowmere.core.link.RouterId;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Id;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * A UDP packet on its way between a client and its bridge.
 *
 * @param relay where it is going, or where it came from
 * @param id lets the bridge check that this router is there; it is left out once that has been done
 */
record Parcel(Endpoint relay, @Nullable RouterId id, byte[] packet) {
    static Parcel read(WireReader in) throws Malformed {
        var parcel = new Parcel(Endpoint.read(in), in.flag() ? new RouterId(in.bytes(Id.SIZE)) : null, in.blob());
        if (!fits(parcel.packet.length)) throw new Malformed("a packet of a length that none has");
        return parcel;
    }

    static boolean fits(int packetLength) {
        return packetLength > 0 && packetLength <= PacketSink.MAX_PACKET;
    }

    void write(WireWriter out) {
        relay.write(out).flag(id != null);
        if (id != null) out.bytes(id.reveal());
        out.blob(packet);
    }

    /** As written. */
    int size() {
        return (relay.isIpv4() ? 7 : 19) + 1 + (id == null ? 0 : Id.SIZE) + Short.BYTES + packet.length;
    }
}
