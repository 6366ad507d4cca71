package org.hollowmere.core.stream.wire;

import org.hollowmere.core.garlic.GarlicSession;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;

/** A slice of a message's {@link MessageFrame}, or {@link Parity} for it if the index is beyond the last. */
public record Fragment(long seq, int frameSize, int index, byte[] bytes) {
    public static final int HEADER = 11;

    /** Leaves room in the datagram for the shortest ACK and an ACK request. */
    public static final int MAX_BYTES = GarlicSession.ROOM - Ack.SHORTEST - Cloves.ASK_SIZE - HEADER;

    public static int count(int frameSize) {
        return Math.ceilDiv(frameSize, MAX_BYTES);
    }

    public static int length(int frameSize, int index) {
        return index >= count(frameSize) ? MAX_BYTES : Math.min(MAX_BYTES, frameSize - index * MAX_BYTES);
    }

    public boolean isParity() {
        return index >= count(frameSize);
    }

    static Fragment read(WireReader in) throws Malformed {
        long seq = in.u32();
        long size = in.u32();
        int index = in.u16();
        if (size < MessageFrame.HEADER
                || size > MessageFrame.MAX_SIZE
                || index >= count((int) size) + Parity.most(count((int) size))) {
            throw new Malformed("no such fragment");
        }
        return new Fragment(seq, (int) size, index, in.bytes(length((int) size, index)));
    }

    void write(WireWriter out) {
        out.u32(seq).u32(frameSize).u16(index).bytes(bytes);
    }
}
