package org.hollowmere.core.stream.wire;

import org.hollowmere.core.stream.Receipt;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;

/**
 * A selective acknowledgement of datagrams, and a cumulative one of messages.
 *
 * @param top one more than the highest counter received
 * @param latest the counter that arrived last, {@code delayMillis} ago
 * @param receipts how many messages the application has acknowledged
 * @param full whether a fragment was refused for lack of memory
 * @param loan by how many MiB the sender may exceed a stream's own window
 * @param window how many messages may be without a receipt, as a power of two; or 0; or {@link #PAUSE} or {@link #CROWDED}. It takes the place of a loan
 * @param bitmap a multiple of four bytes; bit i stands for the counter {@code top - 1 - i}
 */
public record Ack(
        int top,
        int latest,
        int delayMillis,
        long receipts,
        Receipt kind,
        boolean full,
        int loan,
        int window,
        byte[] bitmap) {
    public static final int WORD = 4;
    static final int SHORTEST = 15 + WORD;
    public static final int MAX_DELAY = 0xffff;

    /** In place of a window: the sender is to accept no further message until an ACK without this grants it one. */
    public static final int PAUSE = 1 << 15;

    /** In place of a window: a crowd takes most of the responder's thread, so a missing answer is more likely late than lost. */
    public static final int CROWDED = 1 << 14;

    /** From this value on, the field for a loan has the exponent of a window. */
    private static final int WINDOW = 16;

    public Ack(int top, int latest, int delayMillis, long receipts, boolean full, byte[] bitmap) {
        this(top, latest, delayMillis, receipts, Receipt.ACKNOWLEDGED, full, 0, 0, bitmap);
    }

    static Ack read(WireReader in) throws Malformed {
        long top = in.u32();
        if (top > Integer.MAX_VALUE) throw new Malformed("no such counter");
        int latest = (int) top - in.u16();
        int delay = in.u16();
        long receipts = in.u32();
        int flags = in.u8();
        int rest = Receipt.beside(flags, 1 << 6);
        int offer = rest >> 1;
        return new Ack(
                (int) top,
                latest,
                delay,
                receipts,
                Receipt.in(flags),
                (rest & 1) == 1,
                offer < WINDOW ? offer : 0,
                offer < WINDOW ? 0 : 1 << (offer - WINDOW),
                in.bytes(WORD * in.u8()));
    }

    void write(WireWriter out) {
        assert loan < WINDOW && (window == 0 || loan == 0);
        int offer = window == 0 ? loan : WINDOW + Integer.numberOfTrailingZeros(window);
        out.u32(top).u16(top - latest).u16(delayMillis).u32(receipts).u8(kind.with(offer << 1 | (full ? 1 : 0)));
        out.u8(bitmap.length / WORD).bytes(bitmap);
    }

    public int size() {
        return SHORTEST - WORD + bitmap.length;
    }

    public boolean covers(int counter) {
        int bit = top - 1 - counter;
        return bit >= 0 && reaches(counter) && (bitmap[bit / 8] >> (bit % 8) & 1) != 0;
    }

    /** Whether the counter is not older than the bitmap's range. */
    public boolean reaches(int counter) {
        return top - 1 - counter < 8 * bitmap.length;
    }
}
