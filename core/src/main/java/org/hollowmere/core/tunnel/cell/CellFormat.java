package org.hollowmere.core.tunnel.cell;

/**
 * The sizes that a cell may have in each direction. A cell has the smallest that holds its payload, and keeps it from
 * hop to hop. More sizes would save bandwidth but leak more to relays: see journal/decisions/cell-sizes.md.
 */
public enum CellFormat {
    /** Each size holds one datagram with its longest instruction. */
    OUTWARD(
            HopCipher.OUTWARD_OVERHEAD,
            DeliveryInstruction.MAX_HEADER + CellFormat.SMALL_DATAGRAM,
            DeliveryInstruction.MAX_HEADER + CellFormat.MEDIUM_DATAGRAM,
            DeliveryInstruction.MAX_HEADER + CellFormat.MAX_DATAGRAM),
    /**
     * Each of the first three sizes holds one datagram and its length. The last is for a busy gateway, whose credit is
     * counted in cells: it holds eight small datagrams, or two of medium size.
     */
    INWARD(
            HopCipher.INWARD_OVERHEAD,
            Short.BYTES + CellFormat.SMALL_DATAGRAM,
            Short.BYTES + CellFormat.MEDIUM_DATAGRAM,
            Short.BYTES + CellFormat.MAX_DATAGRAM,
            CellFormat.MAX_SIZE - HopCipher.INWARD_OVERHEAD);

    /** The longest datagram. Shorter ones that are sent in the same turn share a cell. */
    public static final int MAX_DATAGRAM = 976;
    /** The longest datagram that is sure to fit the smallest cell. */
    public static final int SMALL_DATAGRAM = 128;

    /** The largest cell in either direction. */
    public static final int MAX_SIZE =
            HopCipher.OUTWARD_OVERHEAD + DeliveryInstruction.MAX_HEADER + CellFormat.MAX_DATAGRAM;

    /** With this step, cell sizes leak about as much of a message's length as a count of Tor's cells does. */
    private static final int MEDIUM_DATAGRAM = 512;

    private final int overhead;

    @SuppressWarnings("ImmutableEnumChecker") // Never changed, and never handed out.
    private final int[] payloads;

    CellFormat(int overhead, int... payloads) {
        this.overhead = overhead;
        this.payloads = payloads;
    }

    /** Whether a cell, its frame or its payload has one of the two smaller sizes, or a datagram fits those. */
    public static boolean isShort(int length) {
        return length < (MEDIUM_DATAGRAM + MAX_DATAGRAM) / 2;
    }

    public int maxPayload() {
        return MAX_SIZE - overhead;
    }

    /** The length to which so many bytes are padded. */
    public int payloadFor(int bytes) {
        for (int payload : payloads) if (bytes <= payload) return payload;
        throw new IllegalArgumentException("too long for a cell");
    }

    public boolean isSize(int length) {
        for (int payload : payloads) if (overhead + payload == length) return true;
        return false;
    }
}
