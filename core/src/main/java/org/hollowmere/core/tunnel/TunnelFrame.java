package org.hollowmere.core.tunnel;

import org.hollowmere.core.wire.WireWriter;

/** The first byte of the link frames that tunnels use. Eight bytes follow in each, which name a hop or a parcel. */
public final class TunnelFrame {
    /** Inward and empty, a request; outward, the padding that answers it. For no tunnel, it makes a link prove itself. */
    static final int KEEPALIVE = 0;

    static final int BUILD = 1;
    static final int ANSWER = 2;
    /** A refusal that cost no cryptography. */
    static final int DECLINE = 3;

    static final int CELL = 4;
    static final int CREDIT = 5;
    /** A hop's word to the owner. Outward, and empty, it says that the link on from its sender has stalled. */
    static final int NOTICE = 6;
    /** Asks a gateway for an empty cell. */
    static final int ECHO = 7;

    static final int CLOSE = 8;
    /** From an endpoint to a gateway. */
    static final int PARCEL = 9;

    static final int BOUNCE = 10;
    /** From an endpoint to a floodfill. This and all higher types belong to the network database. */
    public static final int POST = 11;

    static final int HEADER = 9;

    private TunnelFrame() {}

    /** For a type below {@link #POST}. */
    public static FrameKind kindOf(int type) {
        return switch (type) {
            case CELL -> FrameKind.CELL;
            case PARCEL -> FrameKind.PARCEL;
            case CREDIT -> FrameKind.CREDIT;
            case ECHO, KEEPALIVE -> FrameKind.PROBE;
            case NOTICE, BOUNCE -> FrameKind.NOTICE;
            default -> FrameKind.BUILD;
        };
    }

    static WireWriter start(int type, long id) {
        return new WireWriter().u8(type).i64(id);
    }

    static byte[] bare(int type, long id) {
        return start(type, id).toBytes();
    }

    static byte[] keepalive(long hopId) {
        return start(KEEPALIVE, hopId).zeros(CellFormat.MAX_SIZE).toBytes();
    }

    /** Sends back the parcel or post that began with {@code reference}. */
    public static byte[] bounce(long reference, Bounce why) {
        return bounce(reference, why, 0);
    }

    /** {@code waitMillis} is how long parcels from that sender wait at the gateway. */
    static byte[] bounce(long reference, Bounce why, long waitMillis) {
        return start(BOUNCE, reference)
                .u8(why.ordinal())
                .u16((int) Math.min(waitMillis, Notice.MAX_WAIT_MILLIS))
                .toBytes();
    }
}
