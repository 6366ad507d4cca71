package org.hollowmere.daemon.traffic;

import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;

/**
 * Bytes on the wire, headers included, in the month of {@code at} and in all.
 *
 * @param at the latest network time that is known, in Unix milliseconds
 */
public record Totals(long at, long monthSent, long monthReceived, long sent, long received) {
    private static final long SMALL_STEP_MILLIS = 86_400_000;

    static Totals none(long at) {
        return new Totals(at, 0, 0, 0, 0);
    }

    static Totals read(byte[] saved) throws Malformed {
        var in = new WireReader(saved);
        return in.end(new Totals(in.i64(), in.i64(), in.i64(), in.i64(), in.i64()));
    }

    public long month() {
        return monthSent + monthReceived;
    }

    public long all() {
        return sent + received;
    }

    Totals plus(long moreSent, long moreReceived) {
        return new Totals(
                at, monthSent + moreSent, monthReceived + moreReceived, sent + moreSent, received + moreReceived);
    }

    /** Only a later month starts the count again, so a clock that goes back frees nothing. */
    Totals movedTo(long time, int firstDay) {
        // Or a small step back over the start of a month would start that month twice.
        if (time < at && at - time < SMALL_STEP_MILLIS) return this;
        return MonthlyCap.monthOf(time, firstDay).isAfter(MonthlyCap.monthOf(at, firstDay))
                ? new Totals(time, 0, 0, sent, received)
                : new Totals(time, monthSent, monthReceived, sent, received);
    }

    byte[] toBytes() {
        return new WireWriter()
                .i64(at)
                .i64(monthSent)
                .i64(monthReceived)
                .i64(sent)
                .i64(received)
                .toBytes();
    }
}
