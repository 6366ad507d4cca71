package org.hollowmere.core.stream.schedule;

import java.util.LinkedHashSet;
import java.util.List;
import org.hollowmere.core.flow.TokenBucket;
import org.hollowmere.core.time.Timer;
import org.hollowmere.core.time.Timers;

/**
 * The one budget for all retries to a peer: retransmissions, hedged copies and repeated lookups. Only acknowledgements refill it,
 * apart from a trickle, so retries cannot multiply the load (as in gRPC). The longer the peer is silent, the more it stops.
 *
 * <ol>
 *   <li>Half spent, it allows no hedging.
 *   <li>Empty, it makes each retry wait for the longest pause that promise 4 allows.
 *   <li>After hundreds of failures, a stream that fails again rests. A few at a time then try for all, and the first answer wakes
 *       the others. That bounds the work, however many streams there are.
 * </ol>
 *
 * <p>A session init that is turned away spends none of it, or a lying gateway could slow the peer's open streams. It waits for a
 * pause that all new streams to the peer share, and that any one's success ends.
 */
public final class RetryQueue {
    private static final double RETRIES_PER_SUCCESS = 0.2;
    /** So that a destination that sends little can still find a route that works. */
    private static final double RETRIES_PER_SECOND = 0.2;
    /** Enough to try every route of a few streams when many relays die at once. */
    private static final double MAX_SAVED = 20;
    /** Enough for dozens of streams to try every route. */
    private static final int FAILURES_BEFORE_RESTING = 512;

    private static final long TRY_EVERY_MILLIS = 50;

    public static final long MAX_OPENING_PAUSE_MILLIS = 4_000;

    private final Timers timers;
    private final LinkedHashSet<Sender> resting = new LinkedHashSet<>(0);
    private final TokenBucket saved;
    private final Timer nextTry;
    private int failures;
    private long openingPause;
    private long doublesFrom = Long.MIN_VALUE;

    RetryQueue(Timers timers) {
        this.timers = timers;
        this.nextTry = timers.timer(this::wakeOldest);
        this.saved = new TokenBucket(timers, RETRIES_PER_SECOND, MAX_SAVED);
    }

    public boolean take() {
        return saved.take();
    }

    /** Charges extra for a large retry. The balance may become negative, down to minus its maximum. */
    public void spend(int retries) {
        saved.spend(Math.min(retries, saved.tokens() + MAX_SAVED));
    }

    public boolean isHalfSpent() {
        return !saved.has(MAX_SAVED / 2);
    }

    /** A stream has timed out, or found no route. Returns whether it must rest until {@link Sender#onRested}. */
    public boolean onFailed(Sender stream) {
        if (failures < FAILURES_BEFORE_RESTING) {
            failures++;
            return false;
        }
        resting.add(stream);
        if (!nextTry.isSet()) nextTry.after(TRY_EVERY_MILLIS);
        return true;
    }

    /** The peer has turned a session init away. Returns the mean pause before the next, which doubles once in each pause. */
    public long onTurnedAway(long leastMillis) {
        if (timers.now() < doublesFrom) return openingPause;
        openingPause = Math.clamp(2 * openingPause, leastMillis, MAX_OPENING_PAUSE_MILLIS);
        doublesFrom = timers.now() + openingPause / 2;
        return openingPause;
    }

    /** It has taken one, or has added leases. */
    public void onRoomToOpen() {
        openingPause = 0;
        doublesFrom = Long.MIN_VALUE;
    }

    public void remove(Sender stream) {
        resting.remove(stream);
    }

    void onAnswered() {
        saved.deposit(RETRIES_PER_SUCCESS);
        failures = 0;
        if (resting.isEmpty()) return;
        List<Sender> woken = List.copyOf(resting);
        resting.clear();
        Slices.visit(timers, woken, Sender::onRested);
    }

    private void wakeOldest() {
        if (resting.isEmpty()) return;
        nextTry.after(TRY_EVERY_MILLIS);
        resting.removeFirst().onRested();
    }
}
