package org.hollowmere.core.tunnel;

import java.util.Arrays;

/**
 * The sizes that a cell may have in each direction. A cell has the smallest that holds its payload, and keeps it from
 * hop to hop. Every further size saves bytes and tells relays more: journal/cell-sizes.md has both figures.
 */
enum CellFormat {
    OUTWARD(HopCipher.OUTWARD_OVERHEAD, Delivery.MAX_HEADER),
    INWARD(HopCipher.INWARD_OVERHEAD, Short.BYTES);

    /** The largest cell in either direction. */
    static final int MAX_SIZE = OUTWARD.maxSize();

    final int overhead;

    @SuppressWarnings("ImmutableEnumChecker") // Never changed, and never handed out.
    private final int[] sizes;

    CellFormat(int overhead, int parcelHeader) {
        this.overhead = overhead;
        // Each size holds one parcel. The steps say about as much of a message's length as a count of Tor's cells does.
        int[] parcels = {Tunnel.Outbound.SMALL_PARCEL, 512, Tunnel.Outbound.MAX_PARCEL};
        this.sizes = Arrays.stream(parcels)
                .map(parcel -> overhead + parcelHeader + parcel)
                .toArray();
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
