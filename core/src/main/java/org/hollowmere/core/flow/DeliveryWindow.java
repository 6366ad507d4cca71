package org.hollowmere.core.flow;

import org.hollowmere.core.time.Timers;

/**
 * Limits the bytes in flight to one peer, by all routes together, to what it takes in two round trips and a second. The rate is
 * sampled at each acknowledgement, as BBR's delivery rate is.
 *
 * <p>A {@link CongestionWindow} knows one gateway. If the peer's own line is the bottleneck, every new lease would bring a new
 * window, and all of them would fill the same queue.
 */
public final class DeliveryWindow {
    /** A message of 100 kB takes one round trip. */
    private static final int FIRST_BYTES = 128_000;
    /** About a second of a line of 128 kbit/s. */
    private static final int LEAST_BYTES = 12_000;

    private static final long QUEUE_MILLIS = 1_000;
    /** Delay alone shrinks nothing, since a longer path looks the same. */
    private static final long REPORT_LASTS_MILLIS = 30_000;

    /** What was sent at one time. It counts until it is acknowledged or given up. */
    public final class Flight {
        private final long sentAt = timers.now();
        private final long deliveredBefore = delivered;
        private final long bytesAhead = inFlight;
        private final int bytes;
        private boolean counts = true;

        private Flight(int bytes) {
            this.bytes = bytes;
        }

        public void onAcknowledged() {
            delivered += bytes;
            latestAt = timers.now();
            latestMillis = age();
            sample(delivered - deliveredBefore, age());
            release();
        }

        /** A large flight may still be in some queue, so no more is sent again than the peer has taken meanwhile. */
        public void onTimeout() {
            if (2 * inFlight >= size) size = Math.min(size, inTime(delivered - deliveredBefore, age()));
        }

        /**
         * The round trip of the last flight to arrive since this one left, or 0. While a burst drains from a queue it is
         * about as long as this one has been away.
         */
        public long othersMillis() {
            return latestAt > sentAt ? latestMillis : 0;
        }

        /** How long what was sent before it takes on the narrowest line. */
        public long slowestQueueMillis() {
            return bytesAhead * QUEUE_MILLIS / LEAST_BYTES;
        }

        private long age() {
            return Math.max(1, timers.now() - sentAt);
        }

        public void release() {
            if (counts) inFlight -= bytes;
            counts = false;
            if (!awaited || inFlight >= size) return;
            awaited = false;
            timers.defer(onRoom);
        }
    }

    private final Timers timers;
    private final Runnable onRoom;
    private long size = FIRST_BYTES;
    private long inFlight;
    private long delivered;
    private long shortestMillis = Integer.MAX_VALUE;
    private long latestAt = Long.MIN_VALUE;
    private long latestMillis;
    private long reportedUntil = Long.MIN_VALUE;
    private boolean awaited;

    /** @param onRoom runs once after {@link #hasRoom} was false, when it no longer is */
    public DeliveryWindow(Timers timers, Runnable onRoom) {
        this.timers = timers;
        this.onRoom = onRoom;
    }

    public boolean hasRoom() {
        awaited |= inFlight >= size;
        return inFlight < size;
    }

    public void carryAtLeast(double bytesPerSecond) {
        size = Math.max(size, (long) (bytesPerSecond * (double) latestMillis / 1000));
    }

    /** Whether little is in flight, and nothing has shown the path to be narrow. */
    public boolean isUnused() {
        return inFlight < LEAST_BYTES && size >= FIRST_BYTES && !isReported();
    }

    public Flight onSent(int bytes) {
        var flight = new Flight(bytes);
        inFlight += bytes;
        return flight;
    }

    /** One of the peer's gateways has reported a queue. */
    public void onQueue() {
        reportedUntil = timers.now() + REPORT_LASTS_MILLIS;
    }

    private void sample(long bytes, long millis) {
        shortestMillis = Math.min(shortestMillis, millis);
        // A few late bytes have waited behind those of others, and show no rate.
        boolean hasQueued = isReported() && millis > targetMillis() && bytes >= LEAST_BYTES;
        size = Math.max(hasQueued ? 0 : size, inTime(bytes, millis));
    }

    private long inTime(long bytes, long millis) {
        return Math.max(LEAST_BYTES, bytes * targetMillis() / millis);
    }

    /** Among queues, even the shortest round trip may have met one. */
    private long targetMillis() {
        return 2 * (isReported() ? Math.min(shortestMillis, QUEUE_MILLIS) : shortestMillis) + QUEUE_MILLIS;
    }

    /** Whether one has in the last half minute. */
    public boolean isReported() {
        return timers.now() < reportedUntil;
    }
}
