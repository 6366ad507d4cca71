package org.hollowmere.store.protocol;

import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;

/**
 * A place in a host's log.
 *
 * @param log drawn afresh whenever the host opens its disk, since an old disk gives its positions out again
 */
public record Place(long log, long position) {
    public static final Place START = new Place(0, 0);

    public static Place read(WireReader in) throws Malformed {
        return new Place(in.i64(), in.i64());
    }

    public void write(WireWriter out) {
        out.i64(log).i64(position);
    }
}
