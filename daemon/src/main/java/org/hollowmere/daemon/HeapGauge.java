package org.hollowmere.daemon;

import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/** Measures the live heap for the router, whose streams may have borrowed some. Only a full collection can tell. */
final class HeapGauge {
    private final long maxBytes;
    private final LongSupplier usedBytes;
    private final Runnable collector;
    private final LongConsumer onMeasured;
    private long liveBytes;

    HeapGauge(long maxBytes, LongSupplier usedBytes, Runnable collector, LongConsumer onMeasured) {
        this.maxBytes = maxBytes;
        this.usedBytes = usedBytes;
        this.collector = collector;
        this.onMeasured = onMeasured;
        measure();
    }

    /** Whether under a tenth is free, and enough has been added since the last collection to be worth another. */
    boolean isNearlyFull() {
        return usedBytes.getAsLong() > Math.max(maxBytes - maxBytes / 10, (liveBytes + maxBytes) / 2);
    }

    void collect() {
        collector.run();
        measure();
    }

    private void measure() {
        liveBytes = usedBytes.getAsLong();
        onMeasured.accept(liveBytes);
    }
}
