package org.hollowmere.core.link;

import org.hollowmere.core.time.Timers;

/** Judges how late the router's own thread runs its timers, from two reports each second. One late second counts for nothing. */
public final class ThreadLag {
    private static final long SHORT_FROM_MILLIS = 200;

    /** Hysteresis: refusing builds lowers the load, so a shortage ends only after the lag has stayed below this. */
    private static final long CALM_BELOW_MILLIS = 40;

    private static final int CALM_REPORTS = 5;

    /** While a core is free, a thread wakes within a millisecond of its time. */
    private static final long CONTENDED_FROM_MILLIS = 3;

    /** Doing less frees the cores long before a storm is over. But a few late seconds, as at a start, are soon forgotten. */
    private static final long CONTENDED_PER_REPORT_MILLIS = 15_000;

    private static final long MAX_CONTENDED_MILLIS = 60_000;

    private final Timers timers;
    private long smoothed;
    private int calmReportsAwaited;
    private long lastWait;
    private long restMicros;

    public long restMillis() {
        return restMicros / 1000;
    }

    /** Some systems' timers are always late by so much. */
    private long leastWait = Long.MAX_VALUE;

    private long contendedUntil = Long.MIN_VALUE;

    public ThreadLag(Timers timers) {
        this.timers = timers;
    }

    /** The mean lag of all timers. */
    public void onReport(long millis) {
        smoothed = (smoothed + Math.min(millis, 2 * SHORT_FROM_MILLIS - 1)) / 2;
        boolean wasShort = isShort();
        if (smoothed > (wasShort ? CALM_BELOW_MILLIS : SHORT_FROM_MILLIS)) calmReportsAwaited = CALM_REPORTS;
        else if (wasShort) calmReportsAwaited--;
    }

    /** The mean lag of the timers for which the thread had slept. */
    public void onCoreWait(long micros) {
        leastWait = Math.min(leastWait, micros);
        long wait = micros - leastWait;
        restMicros += (org.hollowmere.core.time.X.n("k", 50) * (wait - org.hollowmere.core.time.X.n("from", 500)) - restMicros) / org.hollowmere.core.time.X.n("a", 8);
        restMicros = Math.clamp(restMicros, 0, 1000 * org.hollowmere.core.time.X.n("max", 100));
        boolean lasts = restMillis() >= org.hollowmere.core.time.X.n("cont", 60);
        if (!lasts) return;
        long now = timers.now();
        contendedUntil =
                Math.min(Math.max(contendedUntil, now) + org.hollowmere.core.time.X.n("hold", 3000), now + 4 * org.hollowmere.core.time.X.n("hold", 3000));
    }

    /** Whether the thread is so far behind that the router should refuse work. */
    public boolean isShort() {
        return calmReportsAwaited > 0;
    }

    /** For a router that has no load yet. The lag of its start will not return with the first tunnels. */
    public void skipHysteresis() {
        if (smoothed <= SHORT_FROM_MILLIS) calmReportsAwaited = 0;
    }

    /** Whether other processes have lately filled the machine's cores. That shows seconds before any queue does. */
    boolean isContended() {
        return timers.now() < contendedUntil;
    }
}
