package org.hollowmere.core.link;

import org.hollowmere.core.time.ExpiringMap;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Internet;

/**
 * Remembers which neighbours have lately answered late, and by how much, beyond the life of their links. Silence is no
 * sign of death while live routers take as long to answer, so late answers lengthen timeouts, as in Chandra and Toueg's
 * eventually perfect failure detector. On shared cores only the busiest few are late, which {@link Lateness} cannot see.
 */
final class SlowNeighbours {
    /** Whatever neighbours do, a build is answered within 20 s. */
    private static final int MAX_MILLIS = 4_000;

    /** A first message's lookup and delivery cross 22 links. If most of them are this late, it cannot be in time. */
    private static final int SEVERE_FROM_MILLIS = 3_000;

    private static final long REMEMBER_MILLIS = 20_000;
    private static final long RECOUNT_MILLIS = 250;
    private static final int MAX_REMEMBERED = 64;

    private record Delay(long subnet, int latest, int peak, long peakAt) {
        /** A queue that has drained for a moment is likely to return. */
        int fadedPeak(long now) {
            return (int) Math.max(0, peak - peak * (now - peakAt) / REMEMBER_MILLIS);
        }
    }

    private final Timers timers;
    private final Internet internet;
    private final ExpiringMap<Endpoint, Delay> delays;
    private final ExpiringMap<Endpoint, Delay> margins;
    int marginMillis(Endpoint e) { Delay d = margins.get(e); return d == null ? 0 : d.fadedPeak(timers.now()); }
    private long countedAt = Long.MIN_VALUE;
    private int commonMillis;
    private long severeAt = Long.MIN_VALUE;

    SlowNeighbours(Timers timers, Internet internet) {
        this.timers = timers;
        this.internet = internet;
        margins = new ExpiringMap<>(timers, REMEMBER_MILLIS, 256);
        delays = new ExpiringMap<>(timers, REMEMBER_MILLIS, MAX_REMEMBERED);
    }

    void onAnswer(Endpoint from, long lateMillis) {
        if (org.hollowmere.core.time.X.own) { int m = marginMillis(from); if (lateMillis >= 50 && 2 * lateMillis > m) margins.put(from, new Delay(0, 0, (int) Math.min(1000, 2 * lateMillis), timers.now())); }
        int late = ifLate(lateMillis);
        Delay known = delays.get(from);
        if (late == 0 && (known == null || known.latest == 0)) return;
        long now = timers.now();
        delays.put(
                from,
                known == null || late >= known.fadedPeak(now)
                        ? new Delay(internet.subnet(from), late, late, now)
                        : new Delay(known.subnet, late, known.peak, known.peakAt));
    }

    /** By how much its last answer was late, or 0. */
    int latestMillis(Endpoint neighbour) {
        Delay known = delays.get(neighbour);
        return known == null ? 0 : known.latest;
    }

    /** By how much an answer of this neighbour may be late, to judge by it and by the others. */
    int worstMillis(Endpoint neighbour) {
        Delay known = delays.get(neighbour);
        return Math.max(worstMillis(), known == null ? 0 : ifLate(known.fadedPeak(timers.now())));
    }

    /** By how much anyone's may be. That takes late answers from two subnets, so one neighbour cannot decide it. */
    int worstMillis() {
        long now = timers.now();
        if (now < countedAt + RECOUNT_MILLIS) return commonMillis;
        countedAt = now;
        int first = 0;
        int second = 0;
        long slowest = 0;
        for (Delay delay : delays.values()) {
            int peak = delay.fadedPeak(now);
            if (delay.subnet != slowest) second = Math.max(second, Math.min(first, peak));
            if (peak > first) slowest = delay.subnet;
            first = Math.max(first, peak);
        }
        commonMillis = ifLate(second);
        if (commonMillis >= SEVERE_FROM_MILLIS) severeAt = now;
        return commonMillis;
    }

    /** Whether that has lately been enough to make messages time out. */
    boolean wasSevere() {
        return timers.now() < severeAt + Lateness.RECENT_MILLIS;
    }

    private static int ifLate(long millis) {
        return millis < Lateness.BEGINS_AT_MILLIS ? 0 : (int) Math.min(millis, MAX_MILLIS);
    }
}
