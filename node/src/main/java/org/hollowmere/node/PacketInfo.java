package org.hollowmere.node;

import java.nio.ByteBuffer;
import org.hollowmere.core.wire.Endpoint;

/**
 * The control message that names this machine's address for a packet: {@code IP_PKTINFO} in ip(7), or {@code
 * IPV6_PKTINFO} in ipv6(7), which on a socket of both families serves IPv4 too.
 */
enum PacketInfo {
    IPV4(0, 8, 8, 12),
    IPV6(41, 49, 50, 20);

    /** With its header and padding. */
    static final int MAX_SIZE = 40;

    private static final int SPECIFIC_DESTINATION = 4;

    private final int level;
    private final int option;
    private final int type;
    private final int dataSize;

    PacketInfo(int level, int option, int type, int dataSize) {
        this.level = level;
        this.option = option;
        this.type = type;
        this.dataSize = dataSize;
    }

    int type() {
        return type;
    }

    void askFor(int descriptor) {
        Libc.setOption(descriptor, level, option, Libc.intValue(1));
    }

    /** The address in the message's data, with port 0. It is {@code likely} itself if that is equal. */
    Endpoint read(ByteBuffer network, int data, Endpoint likely) {
        long high = this == IPV4 ? 0 : network.getLong(data);
        long low = this == IPV4
                ? MmsghdrArray.mapped(network.getInt(data + SPECIFIC_DESTINATION))
                : network.getLong(data + Long.BYTES);
        return likely.high() == high && likely.low() == low ? likely : new Endpoint(high, low, 0);
    }

    /** Writes a whole message, which names no interface, and returns the room that it takes. */
    int write(ByteBuffer memory, ByteBuffer network, int at, Endpoint source) {
        int data = at + SegmentedMmsghdrArray.DATA;
        memory.putLong(at, (long) SegmentedMmsghdrArray.DATA + dataSize)
                .putInt(at + SegmentedMmsghdrArray.LEVEL, level)
                .putInt(at + SegmentedMmsghdrArray.TYPE, type);
        if (this == IPV4) network.putLong(data, source.low() & 0xffffffffL);
        else network.putLong(data, source.high()).putLong(data + Long.BYTES, source.low());
        network.putInt(data + dataSize - Integer.BYTES, 0);
        return SegmentedMmsghdrArray.DATA + Math.ceilDiv(dataSize, Long.BYTES) * Long.BYTES;
    }
}
