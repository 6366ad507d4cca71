package org.hollowmere.core.link;

import java.nio.ByteBuffer;

/**
 * The one packet that a driver must not send from the router's port, but from a new one, which it then closes. It tests
 * whether its receiver is reachable, and no NAT has a mapping that admits a port which nobody has used.
 */
public final class DialBack {
    private static final byte TYPE = 0x1b;
    private static final int SIZE = 1 + Long.BYTES;

    private DialBack() {}

    public static byte[] packet(long token) {
        return ByteBuffer.allocate(SIZE).put(TYPE).putLong(token).array();
    }

    public static boolean is(byte[] packet, int length) {
        return length == SIZE && packet[0] == TYPE;
    }

    public static long token(byte[] packet) {
        return ByteBuffer.wrap(packet).getLong(1);
    }
}
