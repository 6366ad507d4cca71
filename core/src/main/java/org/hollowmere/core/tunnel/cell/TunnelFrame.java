package org.hollowmere.core.tunnel.cell;

import org.hollowmere.core.wire.WireWriter;

/** The first byte of the link frames that tunnels use. Eight bytes follow in each, which name a hop or a datagram. */
public final class TunnelFrame {
    /** With hop id 0 and nothing more. It only tests that a link works. */
    public static final int KEEPALIVE = 0;

    public static final int BUILD = 1;
    public static final int ANSWER = 2;
    /** A refusal that cost no cryptography. */
    public static final int DECLINE = 3;

    /** The hop id with which a {@link #DECLINE} answers every build on its link that has no answer yet. */
    public static final long ALL_BUILDS = 0;

    public static final int CELL = 4;
    public static final int CREDIT = 5;
    /** A {@link Notice}. Outward and empty, it says that its sender's link toward the owner has stalled. */
    public static final int NOTICE = 6;
    /** Asks a gateway for an empty cell. With a body it is a {@link CrowdNotice} instead. */
    public static final int ECHO = 7;

    public static final int CLOSE = 8;
    /** From an endpoint to a gateway. */
    public static final int DATAGRAM = 9;

    public static final int NACK = 10;
    /** From an endpoint to a floodfill. This and all higher types belong to the network database. */
    public static final int POST = 11;

    public static final int HEADER = 9;

    private TunnelFrame() {}

    /** For a type below {@link #POST}. */
    public static FrameKind kindOf(int type) {
        return switch (type) {
            case CELL -> FrameKind.CELL;
            case DATAGRAM -> FrameKind.DATAGRAM;
            case CREDIT -> FrameKind.CREDIT;
            case ECHO, KEEPALIVE -> FrameKind.PROBE;
            case NOTICE, NACK -> FrameKind.NOTICE;
            default -> FrameKind.BUILD;
        };
    }

    public static WireWriter start(int type, long id) {
        return new WireWriter().u8(type).i64(id);
    }

    /** Whether it is a request that is too short to name a lease for a reply, such as most renewals. */
    public static boolean expectsNoReply(byte[] frame) {
        return frame[0] == POST && frame.length <= 1 + CellFormat.SMALL_DATAGRAM;
    }

    public static byte[] bare(int type, long id) {
        return start(type, id).toBytes();
    }

    /** A NACK for the datagram or post that began with {@code reference}. */
    public static byte[] nack(long reference, Nack why) {
        return nack(reference, why, 0);
    }

    /** {@code waitMillis} is how long datagrams from that sender wait at the gateway. */
    public static byte[] nack(long reference, Nack why, long waitMillis) {
        return start(NACK, reference)
                .u8(why.ordinal())
                .u16((int) Math.min(waitMillis, Notice.MAX_WAIT_MILLIS))
                .toBytes();
    }
}
