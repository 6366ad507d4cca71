package org.hollowmere.core.tunnel.cell;

import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;

/** A hop's report to the tunnel's owner. Notices have one size, and are encrypted and relayed like inward cells. */
public record Notice(Kind kind, long target, long waitMillis) {
    public static final int PAYLOAD = 1 + Long.BYTES + Short.BYTES;
    public static final int SIZE = HopCipher.INWARD_OVERHEAD + PAYLOAD;
    static final int MAX_WAIT_MILLIS = 0xffff;

    public enum Kind {
        TARGET_UNREACHABLE,
        TARGET_UNKNOWN,
        TARGET_BUSY,
        /** The next hop out is gone. */
        BROKEN,
        /** This hop is shutting down or shedding load, and asks the owner to replace the tunnel. */
        LEAVING,
        ECHO,
        /** This tunnel's cells have a standing queue of {@code waitMillis} at this hop. */
        CONGESTED,
        /** The next hop out has stopped answering, perhaps only for a moment. */
        STALLED,
        TARGET_DELAYED,
        TARGET_STALLED,
        TARGET_OWNER_BEHIND,
        TARGET_OWNER_FULL,
        /** This hop has refused a tunnel for want of room, and asks for this one back if it is a spare. */
        FULL
    }

    public Notice(Kind kind) {
        this(kind, 0, 0);
    }

    public static Notice of(Nack nack, long target, long waitMillis) {
        Kind kind = switch (nack) {
            case UNREACHABLE -> Kind.TARGET_UNREACHABLE;
            case UNKNOWN -> Kind.TARGET_UNKNOWN;
            case BUSY -> Kind.TARGET_BUSY;
            case DELAYED -> Kind.TARGET_DELAYED;
            case STALLED -> Kind.TARGET_STALLED;
            case OWNER_BEHIND -> Kind.TARGET_OWNER_BEHIND;
            case OWNER_FULL -> Kind.TARGET_OWNER_FULL;
        };
        return new Notice(kind, target, waitMillis);
    }

    public static Notice congested(long waitMillis) {
        return new Notice(Kind.CONGESTED, 0, waitMillis);
    }

    public static Notice read(WireReader in) throws Malformed {
        return new Notice(in.oneOf(Kind.values()), in.i64(), in.u16());
    }

    public boolean isForAnyHop() {
        return kind == Kind.LEAVING || kind == Kind.FULL || kind == Kind.CONGESTED || kind == Kind.STALLED;
    }

    public Nack nack() {
        return switch (kind) {
            case TARGET_DELAYED -> Nack.DELAYED;
            case TARGET_STALLED -> Nack.STALLED;
            case TARGET_OWNER_BEHIND -> Nack.OWNER_BEHIND;
            case TARGET_OWNER_FULL -> Nack.OWNER_FULL;
            default -> Nack.values()[kind.ordinal()];
        };
    }

    public byte[] frame(long hopId, HopCipher cipher) {
        byte[] frame = TunnelFrame.start(TunnelFrame.NOTICE, hopId)
                .zeros(HopCipher.INWARD_PAYLOAD_AT)
                .u8(kind.ordinal())
                .i64(target)
                .u16((int) Math.min(waitMillis, MAX_WAIT_MILLIS))
                .zeros(Crypto.TAG)
                .toBytes();
        cipher.startInward(frame, TunnelFrame.HEADER, SIZE);
        return frame;
    }
}
