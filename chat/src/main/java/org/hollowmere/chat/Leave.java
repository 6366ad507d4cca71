package org.hollowmere.chat;

import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.store.wire.Encoding;

/**
 * Ends an {@code invitation} to a group. Its member has told the founder, and those on the {@code list}.
 *
 * @param isFinal false in version 1, where a member who came back had the same invitation again
 * @param member the address of whoever left, if the founder passes it on, and otherwise empty
 */
record Leave(long invitation, long list, boolean isFinal, String member) {
    Leave(long invitation, long list) {
        this(invitation, list, true, "");
    }

    static Leave parse(byte[] data) throws Malformed {
        if (data.length == 0) return new Leave(MemberList.NO_ID, MemberList.NO_ID, false, "");
        return Encoding.whole(data, in -> {
            var own = new Leave(in.i64(), in.i64());
            return in.remaining() == 0 ? own : new Leave(own.invitation, own.list, in.u8() != 0, Encoding.text(in));
        });
    }

    Leave of(Contact leaver) {
        return new Leave(invitation, list, isFinal, leaver.key());
    }

    boolean isPassedOn() {
        return !member.isEmpty();
    }

    byte[] toBytes() {
        var out = new WireWriter().i64(invitation).i64(list);
        if (isPassedOn()) Encoding.writeText(out.u8(isFinal ? 1 : 0), member);
        return out.toBytes();
    }
}
