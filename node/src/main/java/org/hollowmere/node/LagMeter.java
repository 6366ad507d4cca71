package org.hollowmere.node;

/**
 * Measures event-loop lag: how late the router's thread runs its timers. It reports a mean, because one garbage
 * collection pause is not a shortage of CPU, while a starved thread is late for everything. A packet flood leaves
 * timers on time while packets queue in the kernel, so time during which the socket cannot be drained counts too.
 */
public final class LagMeter {
    private static final long PERIOD_MILLIS = 1000;

    private long periodStart;
    private long totalLateness;
    private int appointments;
    public long cap = Long.MAX_VALUE;
    private boolean packetsLeft;
    private long behindSince = Long.MAX_VALUE;

    public LagMeter(long now) {
        periodStart = now;
    }

    public void onPacketsLeft() {
        packetsLeft = true;
    }

    /** Records a loop iteration that was due at {@code due} and began at {@code now}. True if a report is ready. */
    public boolean sample(long due, long now) {
        behindSince = packetsLeft ? Math.min(behindSince, now) : Long.MAX_VALUE;
        packetsLeft = false;
        long appointment = Math.min(due, behindSince);
        if (now >= appointment) {
            totalLateness += Math.min(cap, now - appointment);
            appointments++;
        }
        return now - periodStart >= PERIOD_MILLIS;
    }

    public long take(long now) {
        return takeMicros(now) / 1000;
    }

    public long takeMicros(long now) {
        long mean = 1000 * totalLateness / Math.max(1, appointments);
        periodStart = now;
        totalLateness = 0;
        appointments = 0;
        return mean;
    }
}
