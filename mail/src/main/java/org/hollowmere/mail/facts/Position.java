package org.hollowmere.mail.facts;

import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;

/**
 * Where a record stands in its mailbox. Each run of a mailbox is a <i>writer</i> that numbers its own records, so no disk
 * is trusted for the next number, and two routers with the same keys never give out the same. Positions are ordered as
 * their bytes are.
 *
 * @param began the network's time, in seconds, at the first record of the writer's epoch, which lasts an hour
 */
public record Position(long began, long writer, long count) implements Comparable<Position> {
    public static final int SIZE = 20;

    /** Before every record. */
    public static final Position START = new Position(0, 0, 0);

    private static final long FLAGS = 3L << 62;
    private static final long MOVED = 1L << 62;

    /** That which names a move. Its records have this position {@linkplain #withNumber with other numbers}. */
    public static Position ofMove(long seconds, long writer) {
        return new Position(seconds, writer, MOVED);
    }

    /** Of a letter in the drop, which has its time and its hash there. No writer's count is negative. */
    public static Position inDrop(long seconds, long high, long low) {
        return new Position(seconds, high, low | Long.MIN_VALUE);
    }

    public static Position read(WireReader in) throws Malformed {
        return new Position(in.u32(), in.i64(), in.i64());
    }

    public boolean isInDrop() {
        return count < 0;
    }

    /** Of a record that a {@link Move} has brought. It counts only once that move, which is its writer, has ended. */
    public boolean isMoved() {
        return (count & FLAGS) == MOVED;
    }

    /** Another position of the same epoch, and of the same move if it is of one. */
    public Position withNumber(long number) {
        return withCount((count & FLAGS) | (number & ~FLAGS));
    }

    public byte[] toBytes() {
        return new WireWriter(SIZE).u32(began).i64(writer).i64(count).toBytes();
    }

    @Override
    public int compareTo(Position other) {
        if (began != other.began) return Long.compare(began, other.began);
        return writer != other.writer
                ? Long.compareUnsigned(writer, other.writer)
                : Long.compareUnsigned(count, other.count);
    }

    public Position withCount(long other) {
        return new Position(began, writer, other);
    }
}
