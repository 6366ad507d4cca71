package org.hollowmere.store.disk;

import java.io.IOException;
import java.util.Arrays;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.store.group.GroupId;
import org.hollowmere.store.wire.Encoding;

/** Whose a disk is. A disk in a folder of its own, with no group, has zeros for both. */
record Label(GroupId group, Address host, Trust trust) {
    /** Nothing is read from it, changed or erased. */
    static final class OtherGroup extends IOException {
        private static final long serialVersionUID = 1;

        OtherGroup() {
            super("it belongs to another group of hosts");
        }
    }

    static Label parse(byte[] bytes) throws Malformed {
        var in = new WireReader(bytes);
        var label = new Label(GroupId.read(in), Encoding.address(in), in.oneOf(Trust.values()));
        if (!Arrays.equals(bytes, label.toBytes())) throw new Malformed("the label's checksum is wrong");
        return label;
    }

    byte[] toBytes() {
        var out = new WireWriter().bytes(group.reveal()).bytes(host.reveal()).u8(trust.ordinal());
        return out.u32(Row.crc(out.toBytes())).toBytes();
    }

    Label with(Trust other) {
        return new Label(group, host, other);
    }

    /** Another host's records are kept, but they are no reason to think that this one has caught up. */
    Label after(Label found) throws OtherGroup {
        if (!found.group.equals(group)) throw new OtherGroup();
        return with(found.host.equals(host) ? found.trust : Trust.EMPTY);
    }
}
