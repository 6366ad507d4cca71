package org.hollowmere.daemon;

import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.hollowmere.core.time.Timer;
import org.hollowmere.node.Reactor;

/**
 * Forces garbage collections. The serial collector would otherwise let old garbage fill the whole heap first, and that
 * is sized for every budget being full at once.
 */
final class HeapTrimmer {
    /** With the JVM's own memory, this is what the guide tells an operator to have. */
    static final long USUAL_HEAP_BYTES = 192 << 20;

    /**
     * Only a full collection enlarges the young generation. Until then a router that has become busy keeps the 2 MB of an idle
     * one, and collects them every few hundred messages.
     */
    private static final long BUSY_HEAP_BYTES = 32 << 20;

    private static final long LOOK_MILLIS = 1_000;
    /** A busy router can add 100 MB a second. */
    private static final long CLOSE_LOOK_MILLIS = 200;

    /** A small heap that has grown can wait this long. */
    private static final long SHORTEST_INTERVAL_MILLIS = 120_000;
    /** A quiet router makes under a megabyte of old garbage in this time, and a collection takes some 20 ms. */
    private static final long LONGEST_INTERVAL_MILLIS = 240_000;

    /** A collection visits every stream, and for 100,000 it stops the router for a second or two. */
    private static final long LARGE_HEAP_INTERVAL_MILLIS = 3_600_000;

    private final Reactor reactor;
    private final LongSupplier heapBytes;
    private final BooleanSupplier nearlyFull;
    private final Runnable collect;
    private final Timer timer;
    private long trimmedBytes;
    private long trimmedAt;

    HeapTrimmer(Reactor reactor, LongSupplier heapBytes, BooleanSupplier nearlyFull, Runnable collect) {
        this.reactor = reactor;
        this.heapBytes = heapBytes;
        this.nearlyFull = nearlyFull;
        this.collect = collect;
        trimmedBytes = heapBytes.getAsLong();
        trimmedAt = reactor.now();
        timer = reactor.timer(this::look);
    }

    void start() {
        timer.after(LOOK_MILLIS);
    }

    private void look() {
        long heap = heapBytes.getAsLong();
        long waited = reactor.now() - trimmedAt;
        boolean grown = heap >= trimmedBytes + trimmedBytes / 4;
        if (waited >= (trimmedBytes > USUAL_HEAP_BYTES ? LARGE_HEAP_INTERVAL_MILLIS : LONGEST_INTERVAL_MILLIS)
                || nearlyFull.getAsBoolean()
                || heap >= Math.max(2 * trimmedBytes, BUSY_HEAP_BYTES)
                || (grown && (heap > USUAL_HEAP_BYTES || waited >= SHORTEST_INTERVAL_MILLIS))) {
            collect.run();
            trimmedBytes = heapBytes.getAsLong();
            trimmedAt = reactor.now();
        }
        timer.after(heap > USUAL_HEAP_BYTES / 4 ? CLOSE_LOOK_MILLIS : LOOK_MILLIS);
    }
}
