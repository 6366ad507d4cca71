package org.hollowmere.core.link;

/** Judges how late the router's own thread runs its timers, from a report each second. One late second counts for nothing. */
public final class ThreadLag {
    private static final long SHORT_FROM_MILLIS = 200;

    /** Hysteresis: refusing builds lowers the load, so a shortage ends only after the lag has stayed below this. */
    private static final long CALM_BELOW_MILLIS = 40;

    private static final int CALM_REPORTS = 5;

    private long latest;
    private long smoothed;
    private int calmReportsAwaited;

    /** The mean lag of all timers. */
    public void onReport(long millis) {
        latest = millis;
        smoothed = (smoothed + Math.min(millis, 2 * SHORT_FROM_MILLIS - 1)) / 2;
        boolean wasShort = isShort();
        if (smoothed > (wasShort ? CALM_BELOW_MILLIS : SHORT_FROM_MILLIS)) calmReportsAwaited = CALM_REPORTS;
        else if (wasShort) calmReportsAwaited--;
    }

    /** Whether the thread is so far behind that the router should refuse work. */
    public boolean isShort() {
        return calmReportsAwaited > 0;
    }

    /** How late it was in the last second, or 0 if that is too little to matter. */
    public long latestMillis() {
        return latest < SHORT_FROM_MILLIS ? 0 : latest;
    }

    /** For a router that has no load yet. The lag of its start will not return with the first tunnels. */
    public void skipHysteresis() {
        if (smoothed <= SHORT_FROM_MILLIS) calmReportsAwaited = 0;
    }
}
