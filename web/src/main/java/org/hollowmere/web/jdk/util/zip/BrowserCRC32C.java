package org.hollowmere.web.jdk.util.zip;

import java.util.stream.IntStream;

/** Castagnoli's CRC (RFC 3720, appendix B.4), a byte at a time. */
public final class BrowserCRC32C {
    private static final int REVERSED_POLYNOMIAL = 0x82f63b78;
    private static final int[] TABLE =
            IntStream.range(0, 256).map(BrowserCRC32C::remainderOf).toArray();

    private int crc = -1;

    public void update(byte[] bytes, int offset, int length) {
        for (int i = offset; i < offset + length; i++) crc = TABLE[(crc ^ bytes[i]) & 0xff] ^ crc >>> 8;
    }

    public long getValue() {
        return ~crc & 0xffffffffL;
    }

    private static int remainderOf(int value) {
        int remainder = value;
        for (int bit = 0; bit < 8; bit++) remainder = remainder >>> 1 ^ (remainder & 1) * REVERSED_POLYNOMIAL;
        return remainder;
    }
}
