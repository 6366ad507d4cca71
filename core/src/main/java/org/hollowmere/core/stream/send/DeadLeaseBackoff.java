package org.hollowmere.core.stream.send;

import java.util.random.RandomGenerator;
import org.hollowmere.core.stream.wire.Cloves;
import org.hollowmere.core.time.RestartTimers;

/**
 * Slows one stream down while every lease that it tries is dead. A NACK comes in half a round trip and is no timeout, so
 * nothing else would keep it from sending all its messages to one lease after another. Once as many tries have bounced as a
 * peer names leases, it sends one datagram at a time, with exponential backoff and jitter.
 */
final class DeadLeaseBackoff {
    private static final int FREE_TRIES = Cloves.MAX_LEASES;
    private static final long FIRST_PAUSE_MILLIS = 250;
    private static final int MOST_DOUBLINGS = 5;

    private int bounces;
    private long notBefore = Long.MIN_VALUE;

    /** Datagrams were sent to a lease that is dead. */
    void onBounced(long now) {
        if (now >= notBefore) bounces++;
    }

    /** Begins a pause, unless it is too early for one or one has begun. Returns whether it did. */
    boolean pause(long now, RandomGenerator random) {
        if (now < notBefore || bounces <= FREE_TRIES) return false;
        int doublings = Math.min(bounces - FREE_TRIES - 1, MOST_DOUBLINGS);
        long pause = Math.min(FIRST_PAUSE_MILLIS << doublings, RestartTimers.MAX_RESEND_DELAY);
        notBefore = now + random.nextLong(pause / 2, pause);
        return true;
    }

    /** The peer has been heard, or has published other leases. */
    void reset() {
        bounces = 0;
        notBefore = Long.MIN_VALUE;
    }

    boolean maySend(long now, int awaited) {
        return bounces < FREE_TRIES || (awaited == 0 && now >= notBefore);
    }

    long endsAt() {
        return notBefore;
    }
}
