package org.hollowmere.core.link;

import java.util.Arrays;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Id;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** What is needed to dial a router. Without a current 0-RTT key, the first frame waits one round trip. */
public record Contact(
        RouterId id, Endpoint endpoint, @Nullable ZeroRttKey zeroRttKey) implements Comparable<Contact> {

    public static final int MAX_SIZE = Id.SIZE + 19 + 1 + Id.SIZE;

    public static Contact read(WireReader in) throws Malformed {
        return new Contact(
                new RouterId(in.bytes(Id.SIZE)),
                Endpoint.read(in),
                in.flag() ? new ZeroRttKey(in.bytes(Id.SIZE)) : null);
    }

    public WireWriter write(WireWriter out) {
        endpoint.write(out.bytes(id.reveal())).flag(zeroRttKey != null);
        return zeroRttKey == null ? out : out.bytes(zeroRttKey.reveal());
    }

    public Contact withoutZeroRttKey() {
        return new Contact(id, endpoint, null);
    }

    /** For hash tables, as with an {@link Id}. */
    @Override
    public int compareTo(Contact other) {
        return Arrays.compare(
                write(new WireWriter()).toBytes(), other.write(new WireWriter()).toBytes());
    }
}
