package org.hollowmere.daemon.traffic;

import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;

/**
 * How much a relay may send and receive in a month, together. It is a token bucket: the cap is released evenly through
 * the month, and the relay offers the rate that would spend its balance in an hour. So it is fast while it is under
 * budget, and no load can make it slower than the cap's even rate. See journal/decisions/monthly-cap.md.
 *
 * @param firstDay the day on which each month begins, at midnight UTC
 */
public record MonthlyCap(long bytes, int firstDay) {
    /** A relay that carries nothing takes about a third of this. */
    public static final long MIN_BYTES = 30_000_000_000L;

    /** A floodfill cannot refuse its work, and only a cap of this size covers the slowest rate that links are paced at. */
    public static final long MIN_FLOODFILL_BYTES = 200_000_000_000L;

    public static final int LAST_FIRST_DAY = 28;

    private static final long HOUR_MILLIS = 3_600_000;

    /** The balance with which a month begins, as time at the even rate. */
    private static final long ADVANCE_MILLIS = 24 * HOUR_MILLIS;

    /** The rest is for the tunnels that were accepted just before the balance ran out. */
    private static final double RELEASED = 0.99;

    /** The day on which the month that holds this Unix time began. */
    static LocalDate monthOf(long time, int firstDay) {
        return LocalDate.ofInstant(Instant.ofEpochMilli(time), ZoneOffset.UTC)
                .minusDays(firstDay - 1L)
                .withDayOfMonth(firstDay);
    }

    public boolean allowsFloodfill() {
        return bytes >= MIN_FLOODFILL_BYTES;
    }

    /** How much may have been used by this time of the month. */
    long releasedBy(long time) {
        return (long) (bytesPerMilli(time) * (time - startOf(monthOf(time, firstDay)) + ADVANCE_MILLIS));
    }

    /**
     * The sending rate to offer; a relay receives as much again. Savings beyond the advance make it last longer and not
     * higher, or tunnels from the end of one month could spend days of the next.
     */
    int uplinkKbit(long time, long usedBytes) {
        double balance = Math.clamp((double) (releasedBy(time) - usedBytes), 0, bytesPerMilli(time) * ADVANCE_MILLIS);
        return (int) (8 * balance / 2 / HOUR_MILLIS);
    }

    private double bytesPerMilli(long time) {
        LocalDate month = monthOf(time, firstDay);
        return RELEASED * bytes / (startOf(month.plusMonths(1)) - startOf(month) + ADVANCE_MILLIS);
    }

    private static long startOf(LocalDate day) {
        return day.atStartOfDay(ZoneOffset.UTC).toInstant().toEpochMilli();
    }
}
