package org.hollowmere.core.tunnel;

import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;

/** A hop's word to the tunnel's owner. Notices have one size, and travel inward as cells do. */
record Notice(Kind kind, long target) {
    static final int SIZE = HopCipher.INWARD_OVERHEAD + 1 + Long.BYTES;

    enum Kind {
        /** The three bounces, in {@link Bounce}'s order. */
        TARGET_UNREACHABLE,
        TARGET_UNKNOWN,
        TARGET_BUSY,
        /** The next hop out is gone. */
        BROKEN,
        /** This hop is about to shut down. */
        LEAVING,
        ECHO,
        /** This hop has had more to send than its line can carry for a while. */
        CROWDED,
        /** The gateway has long had more than the tunnel takes, though it takes little. */
        CRAWLING,
        /** Crowded, and by more than a burst. */
        OVERLOADED
    }

    Notice(Kind kind) {
        this(kind, 0);
    }

    static Notice of(Bounce bounce, long target) {
        return new Notice(Kind.values()[bounce.ordinal()], target);
    }

    static Notice read(WireReader in) throws Malformed {
        return new Notice(in.oneOf(Kind.values()), in.i64());
    }

    boolean isForAnyHop() {
        return kind == Kind.LEAVING || kind == Kind.CROWDED || kind == Kind.OVERLOADED;
    }

    Bounce bounce() {
        return Bounce.values()[kind.ordinal()];
    }

    byte[] frame(long hopId, HopCipher cipher) {
        byte[] frame = TunnelFrame.start(TunnelFrame.NOTICE, hopId)
                .zeros(HopCipher.INWARD_PAYLOAD_AT)
                .u8(kind.ordinal())
                .i64(target)
                .zeros(Crypto.TAG)
                .toBytes();
        cipher.startInward(frame, TunnelFrame.HEADER, SIZE);
        return frame;
    }
}
