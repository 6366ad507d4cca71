package org.hollowmere.node;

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

    /** The address in the message's data, with port 0. For IPv4 it follows the index of an interface. */
    Endpoint read(NativeMemory memory, int data) {
        long first = Long.reverseBytes(memory.get(data));
        return this == IPV4
                ? Endpoint.ipv4((int) first, 0)
                : new Endpoint(first, Long.reverseBytes(memory.get(data + Long.BYTES)), 0);
    }

    /** Writes a whole message, which names no interface, and returns the room that it takes. */
    int write(NativeMemory memory, int at, Endpoint source) {
        int data = at + MmsghdrArray.DATA;
        int lastWord = data + (dataSize & -Long.BYTES);
        memory.put(at, (long) MmsghdrArray.DATA + dataSize);
        memory.put(at + MmsghdrArray.LEVEL_AND_TYPE, NativeMemory.pair(level, type));
        memory.put(data, Long.reverseBytes(this == IPV4 ? source.low() & 0xffffffffL : source.high()));
        if (this == IPV6) memory.put(data + Long.BYTES, Long.reverseBytes(source.low()));
        memory.put(lastWord, 0);
        return lastWord + Long.BYTES - at;
    }
}
