package org.hollowmere.core.link;

/**
 * Identifies the packets that are not worth waking a router for: keepalives, and acks and frames that nobody is waiting for. A
 * driver may leave them unread until its next turn. It then delivers them first, each with the router's clock advanced
 * only to its arrival time, so that the wait does not inflate round-trip samples. Their frames reach the layers above
 * only as the turn ends, when the clock is right.
 */
public final class Deferrable {
    /** A packet is deferrable if these bits of its first byte are those of {@link #TYPE}. */
    public static final int MASK = 0xff & ~(Packets.ODD_EPOCH | Packets.FROM_DIALLER);

    public static final int TYPE = Packets.TRANSPORT | Packets.DEFERRABLE;

    private Deferrable() {}

    public static boolean is(byte[] packet, int length) {
        return length > 0 && (packet[0] & MASK) == TYPE;
    }
}
