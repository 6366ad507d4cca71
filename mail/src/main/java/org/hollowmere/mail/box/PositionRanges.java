package org.hollowmere.mail.box;

import java.util.NavigableMap;
import java.util.TreeMap;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.mail.facts.Position;

/** A set of positions, as ranges of counts within writers' epochs. */
final class PositionRanges {
    /** So many fit one record. A range is an hour or a run that has left unread mail. */
    private static final int MAX_RANGES = 16_384;

    /** The last count of each, by its first position. No two touch. */
    private final NavigableMap<Position, Long> ranges = new TreeMap<>();

    private boolean hasOverflowed;

    static PositionRanges read(WireReader in) throws Malformed {
        var set = new PositionRanges();
        while (in.remaining() > 0) {
            Position first = Position.read(in);
            long last = in.i64();
            if (first.count() < 0 || last < first.count()) throw new Malformed("a range is empty");
            set.add(first, last);
            if (set.hasOverflowed) throw new Malformed("there are too many ranges");
        }
        return set;
    }

    WireWriter write(WireWriter out) {
        assert !hasOverflowed;
        ranges.forEach((first, last) -> out.bytes(first.toBytes()).i64(last));
        return out;
    }

    void add(Position first, long lastCount) {
        Position start = first;
        long last = lastCount;
        var before = ranges.floorEntry(first);
        if (before != null && isSameEpoch(before.getKey(), first) && before.getValue() >= first.count() - 1)
            start = before.getKey();
        for (var next = ranges.ceilingEntry(start);
                next != null
                        && isSameEpoch(next.getKey(), first)
                        && next.getKey().count() - 1 <= last;
                next = ranges.ceilingEntry(start)) {
            last = Math.max(last, next.getValue());
            ranges.remove(next.getKey());
        }
        if (ranges.size() < MAX_RANGES) ranges.put(start, last);
        else hasOverflowed = true;
    }

    void addAll(PositionRanges other) {
        other.ranges.forEach(this::add);
        hasOverflowed |= other.hasOverflowed;
    }

    /** Whether it lacks something that was added. */
    boolean hasOverflowed() {
        return hasOverflowed;
    }

    boolean contains(Position position) {
        var range = ranges.floorEntry(position);
        return range != null && isSameEpoch(range.getKey(), position) && position.count() <= range.getValue();
    }

    /** The last of the range that contains it. */
    Position endOf(Position position) {
        return position.withCount(ranges.floorEntry(position).getValue());
    }

    private static boolean isSameEpoch(Position a, Position b) {
        return a.began() == b.began() && a.writer() == b.writer() && b.count() >= 0;
    }
}
