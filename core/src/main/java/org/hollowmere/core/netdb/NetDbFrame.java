package org.hollowmere.core.netdb;

import org.hollowmere.core.tunnel.FrameKind;
import org.hollowmere.core.tunnel.TunnelFrame;
import org.hollowmere.core.wire.WireWriter;

/** The first byte of the link frames that the network database uses. */
public final class NetDbFrame {
    /** Part of a sealed request that came through a tunnel. */
    static final int POST = TunnelFrame.POST;
    /** A lookup that one floodfill passes to another. */
    static final int FETCH = 12;
    /** Part of a hot record, for a floodfill that has been fetching it. */
    static final int PUSH = 13;

    static final int PING = 14;
    static final int SYNC = 15;
    /** Part of the answer to a ping or a sync. */
    static final int RETURN = 16;
    /** A relay's card. */
    static final int REGISTER = 17;
    /** Asks us to dial a router that wants to know whether strangers can. */
    static final int PROBE = 18;
    /** Tells a front that a popular key is not being renewed here. */
    static final int QUIET = 19;
    /** Asks a home to push a key's record, now or whenever it comes. */
    static final int WATCH = 20;
    /** Asks a home to sign that it has no record for a key. */
    static final int ATTEST = 21;
    /** One home's answer to that, or all that a home has collected, for a front. */
    static final int DENIALS = 22;

    private NetDbFrame() {}

    public static FrameKind kindOf(int type) {
        return switch (type) {
            case POST -> FrameKind.PARCEL;
            case FETCH, PUSH, QUIET, WATCH, ATTEST, DENIALS -> FrameKind.LOOKUP;
            default -> FrameKind.DIRECTORY;
        };
    }

    static byte[] of(int type, byte[] body) {
        return new WireWriter(body.length + 1).u8(type).bytes(body).toBytes();
    }
}
