package org.hollowmere.core.stream;

import java.util.LinkedHashMap;

/**
 * Spaces out the parcels that all of a destination's streams send to a lease whose gateway says that it is busy. No
 * window can do that: a small one is still too much when many streams share the lease.
 */
final class BusyLeases {
    /** Beyond this, the lease that was busy longest ago is forgotten. */
    private static final int MAX_LEASES = 64;

    private static final double FIRST_GAP_MILLIS = 3;
    private static final double MOST_GAP_MILLIS = 2_000;
    private static final double WIDENING = 1.3;
    private static final double FADES_MILLIS = 10_000;

    /** Bounces this close together come from one burst. */
    private static final long SPELL_MILLIS = 250;

    private final LinkedHashMap<Long, Pace> paces = new LinkedHashMap<>(2);

    private static final class Pace {
        double gap;
        long widenedAt;
        double freeAt;

        double gap(long now) {
            return gap * StrictMath.exp((widenedAt - now) / FADES_MILLIS);
        }
    }

    void onBusy(long leaseId, long now) {
        Pace pace = paces.getOrDefault(leaseId, new Pace());
        if (pace.gap > 0 && now - pace.widenedAt < SPELL_MILLIS) return;
        pace.gap = Math.clamp(pace.gap == 0 ? 0 : WIDENING * pace.gap(now), FIRST_GAP_MILLIS, MOST_GAP_MILLIS);
        pace.widenedAt = now;
        paces.putLast(leaseId, pace);
        if (paces.size() > MAX_LEASES) paces.pollFirstEntry();
    }

    void onSent(long leaseId, long now) {
        Pace pace = paces.isEmpty() ? null : paces.get(leaseId);
        if (pace == null) return;
        double gap = pace.gap(now);
        if (gap < 1) paces.remove(leaseId);
        else pace.freeAt = Math.max(pace.freeAt, (double) now) + gap;
    }

    boolean isPaced(long leaseId) {
        return paces.containsKey(leaseId);
    }

    /** When the next parcel may go to this lease. */
    long freeAt(long leaseId) {
        Pace pace = paces.isEmpty() ? null : paces.get(leaseId);
        return pace == null ? Long.MIN_VALUE : (long) pace.freeAt;
    }
}
