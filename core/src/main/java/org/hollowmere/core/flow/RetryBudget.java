package org.hollowmere.core.flow;

import org.hollowmere.core.time.Timers;

/**
 * Limits the retries to one peer to a fraction of what has arrived, so that they cannot multiply its load (as in
 * gRPC). Hedged requests are optional, and stop as soon as half of the budget is spent.
 */
public final class RetryBudget {
    private static final double RETRIES_PER_SUCCESS = 0.2;

    /** So that a destination that sends little can still find a route that works. */
    private static final double RETRIES_PER_SECOND = 0.2;

    /** Enough to try every route of a few streams when many relays die at once. */
    private static final double MAX_SAVED = 20;

    private final TokenBucket saved;

    public RetryBudget(Timers timers) {
        saved = new TokenBucket(timers, RETRIES_PER_SECOND, MAX_SAVED);
    }

    public void onSuccess() {
        saved.deposit(RETRIES_PER_SUCCESS);
    }

    /** Charges extra for a large retry. The balance may become negative, down to minus its maximum. */
    public void spend(int retries) {
        saved.spend(Math.min(retries, saved.tokens() + MAX_SAVED));
    }

    public boolean takeRetry() {
        return saved.take();
    }

    public boolean isHalfSpent() {
        return !saved.has(MAX_SAVED / 2);
    }
}
