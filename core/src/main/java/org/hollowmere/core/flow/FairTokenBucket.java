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

    private final Timers timers;
    private final double perSecond;
    private final double burst;
    private final TokenBucket whole;
    private final ExpiringMap<Long, TokenBucket> shares;

    public FairTokenBucket(Timers timers, double perSecond, double burst) {
        this.timers = timers;
        this.perSecond = perSecond;
        this.burst = burst;
        whole = new TokenBucket(timers, perSecond, burst);
        long refillMillis = (long) Math.ceil(1000 * SHARES * shareBurst() / perSecond);
        shares = new ExpiringMap<>(timers, refillMillis, MAX_ASKERS);
    }

    public boolean take(long asker) {
        return whole.has() && (whole.has(burst / 2 + 1) || takeShare(asker)) && whole.take();
    }

    /** For work that another limit keeps well below the rate. It may use all of the reserve. */
    public boolean takeUnshared() {
        return whole.take();
    }

    private boolean takeShare(long asker) {
        TokenBucket share = shares.get(asker);
        if (share == null) share = new TokenBucket(timers, perSecond / SHARES, shareBurst());
        shares.put(asker, share);
        return share.take();
    }

    private double shareBurst() {
        return Math.max(1, burst / SHARES);
    }
}
