package org.hollowmere.core.tunnel;

/**
 * The sizes that a cell may have in each direction. A cell has the smallest that holds its payload, and keeps it from
 * hop to hop.
 */
enum CellFormat {
    OUTWARD(HopCipher.OUTWARD_OVERHEAD),
    INWARD(HopCipher.INWARD_OVERHEAD);

    /** The largest cell in either direction. */
    static final int MAX_SIZE = OUTWARD.maxSize();

    final int overhead;

    @SuppressWarnings("ImmutableEnumChecker") // Never changed, and never handed out.
    private final int[] sizes;

    CellFormat(int overhead) {
        this.overhead = overhead;
        this.sizes = new int[] {1132};
    }

    int maxSize() {
        return sizes[sizes.length - 1];
    }

    int maxPayload() {
        return maxSize() - overhead;
    }

    /** The length to which so many bytes are padded. */
    int payloadFor(int bytes) {
        for (int size : sizes) if (overhead + bytes <= size) return size - overhead;
        throw new IllegalArgumentException("too long for a cell");
    }

    boolean isSize(int length) {
        for (int size : sizes) if (size == length) return true;
        return false;
    }
}
