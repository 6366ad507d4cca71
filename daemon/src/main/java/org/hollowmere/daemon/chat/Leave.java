package org.hollowmere.daemon.chat;

import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.store.wire.Encoding;

/** Ends its sender's {@code invitation} to a group. It has gone to the founder, and to those on the {@code list}. */
record Leave(long invitation, long list) {
    static Leave parse(byte[] data) throws Malformed {
        if (data.length == 0) return new Leave(MemberList.NO_ID, MemberList.NO_ID);
        return Encoding.whole(data, in -> new Leave(in.i64(), in.i64()));
    }

    byte[] toBytes() {
        return new WireWriter().i64(invitation).i64(list).toBytes();
    }
}
