package org.hollowmere.newsroom.rpc;

import java.time.Duration;
import org.hollowmere.store.rpc.Timeouts;

/**
 * How long a host may acknowledge no byte of an upload before the upload moves to another host. It does not depend on
 * how long a whole chunk takes, so it is as short on a slow line as on a fast one. Like TCP's retransmission timeout
 * (RFC 6298) it doubles after each failure, so that a path with longer pauses still completes a chunk in the end.
 */
final class StallTimeout {
    private final long leastNanos;
    private final long mostNanos;
    private long nanos;

    StallTimeout(Timeouts timeouts) {
        leastNanos = timeouts.straggler().toNanos() / 2;
        mostNanos = timeouts.response().toNanos();
        nanos = leastNanos;
    }

    synchronized void onChunk() {
        nanos = leastNanos;
    }

    synchronized void onFailure() {
        nanos = Math.min(2 * nanos, mostNanos);
    }

    synchronized Duration current() {
        return Duration.ofNanos(nanos);
    }
}
