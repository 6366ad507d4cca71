package org.hollowmere.mail;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.mail.facts.Series;

/**
 * The messages that senders have lately withdrawn. One may still be on its way, or wait for its batch, and must not be stored behind the
 * stream that has withdrawn it. For the router's thread.
 */
final class WithdrawnMail {
    /** Twice as long as any message may take. */
    private static final long KEPT_MILLIS = 120_000;

    private static final int MAX_SERIES = 16_384;

    private record Name(Address sender, long series) {}

    /** The numbers between two withdrawals have had their receipts, so one range stands for both. */
    private record Range(long from, long below, long toldAt) {}

    /** The oldest first. */
    private final SequencedMap<Name, Range> ranges = new LinkedHashMap<>();

    void onStream(Address sender, Series series, long now) {
        while (!ranges.isEmpty() && now - ranges.firstEntry().getValue().toldAt > KEPT_MILLIS) ranges.pollFirstEntry();
        if (series.failed() == 0) return;

        var name = new Name(sender, series.id());
        var told = new Range(series.first() - series.failed(), series.first(), now);
        Range known = ranges.getOrDefault(name, told);
        ranges.putLast(name, new Range(Math.min(known.from, told.from), Math.max(known.below, told.below), now));
        if (ranges.size() > MAX_SERIES) ranges.pollFirstEntry();
    }

    /** Of a message on a stream in that series. */
    boolean has(Address sender, Series series, long seq) {
        Range range = ranges.get(new Name(sender, series.id()));
        return range != null && range.from <= series.first() + seq && series.first() + seq < range.below;
    }
}
