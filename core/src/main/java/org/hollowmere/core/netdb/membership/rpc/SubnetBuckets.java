package org.hollowmere.core.netdb.membership.rpc;

import org.hollowmere.core.flow.TokenBucket;
import org.hollowmere.core.link.Link;
import org.hollowmere.core.time.ExpiringMap;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.wire.Internet;

/** A token bucket for each subnet that has lately spent. A link counts where it began, because it can migrate. */
public final class SubnetBuckets {
    /** Long enough to repay the largest debt. */
    private static final long REMEMBER_MILLIS = 1_800_000;

    private static final int MAX_SUBNETS = 256;

    private final Timers timers;
    private final Internet internet;
    private final double perSecond;
    private final double burst;
    private final ExpiringMap<Long, TokenBucket> buckets;

    public SubnetBuckets(Timers timers, Internet internet, double perSecond, double burst) {
        this.timers = timers;
        this.internet = internet;
        this.perSecond = perSecond;
        this.burst = burst;
        buckets = new ExpiringMap<>(timers, REMEMBER_MILLIS, MAX_SUBNETS);
    }

    public boolean has(Link asker) {
        TokenBucket bucket = buckets.get(internet.subnet(asker.origin()));
        return bucket == null || bucket.has();
    }

    public boolean take(Link asker) {
        if (!has(asker)) return false;
        spend(asker, 1);
        return true;
    }

    /** The bucket may go into debt. */
    public void spend(Link asker, double amount) {
        long subnet = internet.subnet(asker.origin());
        TokenBucket bucket = buckets.get(subnet);
        if (bucket == null) bucket = new TokenBucket(timers, perSecond, burst);
        bucket.spend(amount);
        buckets.put(subnet, bucket);
    }
}
