package org.hollowmere.core.flow;

import org.hollowmere.core.time.ExpiringMap;
import org.hollowmere.core.time.Timers;

/**
 * A token bucket that many askers share. Half of its burst goes to whoever asks first. The other half is a reserve, of
 * which each asker has a small share. So one asker may use the whole rate, but only what the others leave of it.
 */
public final class FairTokenBucket {
    private static final int SHARES = 16;
    private static final int MAX_ASKERS = 256;

    private final double burst;
    private final TokenBucket whole;
    private final Shares shares;
    private final Shares membersShares;

    public FairTokenBucket(Timers timers, double perSecond, double burst) {
        this.burst = burst;
        whole = new TokenBucket(timers, perSecond, burst);
        shares = new Shares(timers, perSecond / SHARES, burst / SHARES);
        membersShares = new Shares(timers, perSecond / SHARES / SHARES, burst / SHARES / SHARES);
    }

    public boolean take(long asker) {
        return whole.has() && (isAboveReserve() || shares.take(asker)) && whole.take();
    }

    /** A group has one share, however many members it has, and each of those has a small share of that. */
    public boolean take(long group, long member) {
        return whole.has() && (isAboveReserve() || membersShares.take(member)) && take(group);
    }

    /** For work that another limit keeps well below the rate. It may use all of the reserve. */
    public boolean takeUnshared() {
        return whole.take();
    }

    private boolean isAboveReserve() {
        return whole.has(burst / 2 + 1);
    }

    private static final class Shares {
        private final Timers timers;
        private final double perSecond;
        private final double burst;
        private final ExpiringMap<Long, TokenBucket> buckets;

        Shares(Timers timers, double perSecond, double burst) {
            this.timers = timers;
            this.perSecond = perSecond;
            this.burst = Math.max(1, burst);
            long refillMillis = (long) Math.ceil(1000 * this.burst / perSecond);
            buckets = new ExpiringMap<>(timers, refillMillis, MAX_ASKERS);
        }

        boolean take(long asker) {
            TokenBucket share = buckets.get(asker);
            if (share == null) share = new TokenBucket(timers, perSecond, burst);
            buckets.put(asker, share);
            return share.take();
        }
    }
}
