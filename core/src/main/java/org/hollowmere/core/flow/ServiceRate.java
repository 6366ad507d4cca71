package org.hollowmere.core.flow;

import org.hollowmere.core.time.Timers;

/**
 * The rate at which something works off a backlog. It is a moving average over the time for which there was one, so a pause
 * neither lowers it nor lets it be forgotten.
 */
public final class ServiceRate {
    private static final double SPAN_MILLIS = 10_000;

    private double served;
    private double busyMillis;
    private long agedAt = Timers.NEVER;

    public boolean isBusy() {
        return agedAt != Timers.NEVER;
    }

    public void setBusy(boolean busy, long now) {
        age(now);
        agedAt = busy ? now : Timers.NEVER;
    }

    /** It counts only while there is a backlog. */
    public void onServed(long amount, long now) {
        age(now);
        if (isBusy()) served += (double) amount;
    }

    /** How much it serves in that time. It is 0 until some has been served, and some time has passed. */
    public double within(long millis, long now) {
        age(now);
        return busyMillis == 0 ? 0 : served * (double) millis / busyMillis;
    }

    private void age(long now) {
        if (now <= agedAt) return;
        double kept = StrictMath.exp((double) (agedAt - now) / SPAN_MILLIS);
        served *= kept;
        busyMillis = busyMillis * kept + SPAN_MILLIS * (1 - kept);
        agedAt = now;
    }
}
