package org.hollowmere.daemon.chat;

import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.store.wire.Encoding;

/**
 * Ends its sender's {@code invitation} to a group. It has gone to the founder, and to those on the {@code list}.
 *
 * @param isFinal false in version 1, where a member who came back had the same invitation again
 */
record Leave(long invitation, long list, boolean isFinal) {
    Leave(long invitation, long list) {
        this(invitation, list, true);
    }

    static Leave parse(byte[] data) throws Malformed {
        if (data.length == 0) return new Leave(MemberList.NO_ID, MemberList.NO_ID, false);
        return Encoding.whole(data, in -> new Leave(in.i64(), in.i64()));
    }

    byte[] toBytes() {
        return new WireWriter().i64(invitation).i64(list).toBytes();
    }
}
