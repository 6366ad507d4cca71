package org.hollowmere.core.time;

/** The worst lag of the last 10 to 20 s that two reports in a row have shown. One alone may be a pause. */
public final class LastingLag {
    private static final long PERIOD_MILLIS = 10_000;

    private long lastReport;
    private long worst;
    private long worstBefore;
    private long periodEndsAt = Long.MIN_VALUE;

    public void onReport(long millis, long now) {
        if (now >= periodEndsAt) {
            worstBefore = worst;
            worst = 0;
            periodEndsAt = now + PERIOD_MILLIS;
        }
        worst = Math.max(worst, Math.min(lastReport, millis));
        lastReport = millis;
    }

    public long millis() {
        return Math.max(worst, worstBefore);
    }
}
