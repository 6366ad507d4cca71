package org.hollowmere.daemon.node;

/**
 * How late the router's thread keeps its appointments. A mean, since one pause of the collector is not a shortage of
 * CPU, while a thread that is short of it is late for everything.
 */
final class LagMeter {
    private static final long PERIOD_MILLIS = 1000;

    private long periodStart;
    private long totalLateness;
    private int appointments;

    LagMeter(long now) {
        periodStart = now;
    }

    /** Notes a turn that began at {@code now} and had to by {@code due}, and says whether a report is ready. */
    boolean sample(long due, long now) {
        if (now >= due) {
            totalLateness += now - due;
            appointments++;
        }
        return now - periodStart >= PERIOD_MILLIS;
    }

    long take(long now) {
        long mean = totalLateness / Math.max(1, appointments);
        periodStart = now;
        totalLateness = 0;
        appointments = 0;
        return mean;
    }
}
