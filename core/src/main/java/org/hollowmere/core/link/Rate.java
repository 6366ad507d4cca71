package org.hollowmere.core.link;

import java.util.Arrays;

/** Token buckets of one rate, each kept as the time at which it will be full again. */
final class Rate {
    private final long[] fullAtMicros;
    private final long costMicros;
    private final long burstMicros;

    Rate(int buckets, int perSecond, int burst) {
        fullAtMicros = new long[buckets];
        Arrays.fill(fullAtMicros, Long.MIN_VALUE);
        costMicros = 1_000_000 / perSecond;
        burstMicros = costMicros * burst;
    }

    boolean take(long now) {
        return take(0, now);
    }

    boolean take(int bucket, long now) {
        long after = Math.max(fullAtMicros[bucket], now * 1000) + costMicros;
        if (after - now * 1000 > burstMicros) return false;
        fullAtMicros[bucket] = after;
        return true;
    }
}
