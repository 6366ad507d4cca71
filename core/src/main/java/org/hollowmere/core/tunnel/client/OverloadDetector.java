package org.hollowmere.core.tunnel.client;

import org.hollowmere.core.time.Timers;

/**
 * Decides when a destination's relays are overloaded: half of its tunnels have long queues that it has not caused, and
 * even its lookups or publications fail. That is congestion collapse, in which retries alone fill the lines.
 */
final class OverloadDetector {
    private static final long LONG_QUEUE_MILLIS = 500;

    /** The queues go as soon as senders hold back, so their absence shows little. */
    private static final long MEMORY_MILLIS = 30_000;

    private final Timers timers;
    private long inboundQueueUntil = Long.MIN_VALUE;
    private long outboundQueueUntil = Long.MIN_VALUE;
    private long requestsFailUntil = Long.MIN_VALUE;
    private long overloadedUntil = Long.MIN_VALUE;

    OverloadDetector(Timers timers) {
        this.timers = timers;
    }

    /**
     * A relay has reported a queue in a tunnel that carries little, and half of the tunnels have as long a one. A transfer
     * of our own over a narrow line can do that too, but only in one direction.
     */
    void onQueue(boolean inbound, long queueMillis) {
        long now = timers.now();
        if (inbound) inboundQueueUntil = now + TunnelHealth.REPORT_LIFETIME_MILLIS;
        else outboundQueueUntil = now + TunnelHealth.REPORT_LIFETIME_MILLIS;
        boolean bothWays = now < inboundQueueUntil && now < outboundQueueUntil;
        if (queueMillis >= LONG_QUEUE_MILLIS && bothWays && now < requestsFailUntil)
            overloadedUntil = now + MEMORY_MILLIS;
    }

    /** A surge leaves queues as long, but short requests still pass them, and milder controls end it. */
    void onRequestsFailed() {
        requestsFailUntil = timers.now() + MEMORY_MILLIS;
    }

    boolean isOverloaded() {
        return timers.now() < overloadedUntil;
    }
}
