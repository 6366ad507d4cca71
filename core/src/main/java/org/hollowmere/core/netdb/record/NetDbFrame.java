package org.hollowmere.core.netdb.record;

import org.hollowmere.core.tunnel.cell.FrameKind;
import org.hollowmere.core.tunnel.cell.TunnelFrame;
import org.hollowmere.core.wire.WireWriter;

/** The first byte of the link frames that the network database uses. */
public final class NetDbFrame {
    /** Part of an encrypted request that came through a tunnel. */
    public static final int POST = TunnelFrame.POST;
    /** A lookup that a cache node forwards to a replica. */
    public static final int FETCH = 12;
    /** Part of a popular record or of its renewal, from a replica to a subscribed cache node. */
    public static final int PUSH = 13;

    public static final int PING = 14;
    public static final int SYNC = 15;
    /** Part of the answer to a ping or a sync. */
    public static final int RETURN = 16;
    /** A relay's router info. */
    public static final int REGISTER = 17;
    /** Asks the receiver to send a dial-back to a router that is testing whether it is reachable. */
    public static final int PROBE = 18;
    /** Tells a cache node that this replica has no recent renewal of a popular key. */
    public static final int QUIET = 19;
    /** Subscribes to a key: the replica pushes its record now, or when one arrives. */
    public static final int WATCH = 20;
    /** Tells a cache node that this replica will not answer a {@link #FETCH}. */
    public static final int DECLINED = 23;
    /** Asks the receiver to make a {@link #SIGNED_CALL} to another router, and to pass the answer back. */
    public static final int FORWARD = 24;
    /** A call on behalf of another router, whose answer must be signed. */
    public static final int SIGNED_CALL = 25;
    /** The type of a {@link #SIGNED_CALL} for the peer lists that the receiver signs. It is no frame of its own. */
    public static final int PEER_LISTS = 26;
    /** The type of a {@link #SIGNED_CALL} that asks a contact card whether to dial it. It is no frame of its own. */
    public static final int REFERRAL = 27;

    /** A call that names the caller's edition of the network file. The answer is a newer file, or empty. */
    public static final int NETWORK_FILE = 27;

    private NetDbFrame() {}

    public static FrameKind kindOf(int type) {
        return switch (type) {
            case POST -> FrameKind.DATAGRAM;
            case FETCH, PUSH, QUIET, WATCH, DECLINED -> FrameKind.LOOKUP;
            default -> FrameKind.DIRECTORY;
        };
    }

    public static byte[] of(int type, byte[] body) {
        return new WireWriter(body.length + 1).u8(type).bytes(body).toBytes();
    }
}
