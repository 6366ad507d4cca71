package org.hollowmere.core.link;

import org.hollowmere.core.wire.Bytes;

/** Which of the newest 256 packets have arrived. It turns replays away, and is what an ack reports. */
final class ReplayWindow {
    private static final int WORDS = 4;
    private static final int SIZE = WORDS * Long.SIZE;
    static final int MAX_BITMAP_SIZE = WORDS * Long.BYTES;

    /** An ack reaches this far past the oldest packet that is news, in case the acks before it were lost. */
    private static final int OVERLAP = 32;

    /** Bit {@code i}, counted across the words, is packet {@code newest - i}. */
    private final long[] seen = new long[WORDS];

    private long newest = -1;
    private int unreported;
    private short stampOffset;

    long newest() {
        return newest;
    }

    boolean isNew(long number) {
        long age = newest - number;
        return number >= 0 && (age < 0 || (age < SIZE && (seen[(int) age / Long.SIZE] & 1L << age) == 0));
    }

    void add(long number, int stamp, long now) {
        if (number > newest) {
            int step = (int) Math.min(number - newest, SIZE);
            shift(step);
            if (unreported > 0) unreported = Math.min(unreported + step, SIZE);
            newest = number;
            stampOffset = (short) (stamp - now);
        }
        int age = (int) (newest - number);
        seen[age / Long.SIZE] |= 1L << age;
        unreported = Math.max(unreported, age + 1);
    }

    /** Whether so much is news that an ack cannot wait for the end of the turn. */
    boolean isCrowded() {
        return unreported >= SIZE / 2;
    }

    /** Writes an ack, and says where it ends. Its echo is moved on by the time that we sat on it. */
    int writeAck(byte[] packet, int at, long firstMissingFrame, long now) {
        int words = Math.min(WORDS, Math.ceilDiv(unreported + OVERLAP, Long.SIZE));
        Bytes.putU16(packet, at, (int) (now + stampOffset));
        Bytes.putI32(packet, at + Packets.ACK_FRAME_AT, (int) firstMissingFrame);
        Bytes.putI32(packet, at + Packets.ACK_PACKET_AT, (int) newest);
        packet[at + Packets.ACK_WORDS_AT] = (byte) words;
        for (int i = 0; i < words; i++) Bytes.putI64(packet, at + Packets.ACK_BITMAP_AT + i * Long.BYTES, seen[i]);
        unreported = 0;
        return at + Packets.ackSize(packet, at);
    }

    /** Whether the ack at {@code at} has the packet that is {@code age} older than its newest. */
    static boolean acknowledges(byte[] packet, int at, long age) {
        if (age < 0 || age / Long.SIZE >= Byte.toUnsignedInt(packet[at + Packets.ACK_WORDS_AT])) return false;
        return (Bytes.i64(packet, at + Packets.ACK_BITMAP_AT + (int) (age / Long.SIZE) * Long.BYTES) & 1L << age) != 0;
    }

    private void shift(int step) {
        int bits = step % Long.SIZE;
        for (int to = WORDS - 1, from = to - step / Long.SIZE; to >= 0; to--, from--) {
            long carried = from > 0 && bits > 0 ? seen[from - 1] >>> (Long.SIZE - bits) : 0;
            seen[to] = from >= 0 ? seen[from] << bits | carried : 0;
        }
    }
}
