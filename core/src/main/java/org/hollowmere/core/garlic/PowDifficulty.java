package org.hollowmere.core.garlic;

import org.hollowmere.core.flow.TokenBucket;
import org.hollowmere.core.time.Timer;
import org.hollowmere.core.time.Timers;

/**
 * Sets the proof of work that a destination requires of each session init, as Tor's onion services do. None is required
 * until session inits arrive faster than honest senders would send them, or the stream table is nearly full. The effort
 * then rises while valid session inits are still being dropped, and falls when the flood ends.
 */
final class PowDifficulty {
    /** About as many session inits as 16 tunnels can carry, and as {@link PreKeys} can remember. */
    static final int PER_SECOND = 8_000;

    /**
     * The rate when the stream table is nearly full. Each then ends the idlest stream, and at this rate a flood of
     * ordinary streams takes over a minute to replace them all.
     */
    private static final int PER_SECOND_WHEN_CROWDED = 50;

    private static final int RESERVED_FOR_PAID = 1_000;
    private static final int MIN_EFFORT = 10;
    /** Long enough for a new effort to be published, and for senders to look it up. */
    private static final long REVIEW_MILLIS = 10_000;

    private static final int UNPAID_IN_A_QUIET_PERIOD = 500;

    private final PreKeys keys;
    private final TokenBucket usual;
    private final TokenBucket whenCrowded;
    private final Timer review;
    private boolean crowded;
    private boolean shareIgnored;
    private long admitted;
    private long turnedAway;
    private int unpaid;

    PowDifficulty(Timers timers, PreKeys keys) {
        this.keys = keys;
        usual = new TokenBucket(timers, PER_SECOND, 2 * PER_SECOND);
        whenCrowded = new TokenBucket(timers, PER_SECOND_WHEN_CROWDED, 4 * PER_SECOND_WHEN_CROWDED);
        review = timers.timer(this::review);
    }

    boolean isPaid(int work) {
        return work >= effort();
    }

    boolean isDue() {
        return effort() > 0;
    }

    /**
     * Whether to spend key agreements on a session init whose proof of work has {@code work} bits. {@code queued} is
     * how full the workers' queue is, from 0 to 1.
     */
    boolean admits(int work, boolean isCrowded, double queued) {
        crowded |= isCrowded;
        if (!isPaid(work)) {
            unpaid++;
            // Honest senders learn the effort only at their next lookup, so spare capacity goes to those without a
            // proof.
            return !isCrowded && queued < 0.5 && usual.has(RESERVED_FOR_PAID) && usual.take();
        }
        if (queued < 1 && (isCrowded ? whenCrowded : usual).take()) {
            admitted++;
            return true;
        }
        if (isDue()) turnedAway++;
        else ask(MIN_EFFORT);
        return false;
    }

    /** Called when senders ignore the published share, so that only proof of work can slow them. */
    void onShareIgnored() {
        if (isDue()) shareIgnored = true;
        else ask(MIN_EFFORT);
    }

    private void review() {
        // Honest senders respect the share, so few of them are dropped, and a higher effort would only slow them.
        if (shareIgnored || turnedAway > (crowded ? 0 : admitted / 4)) ask(Math.min(effort() + 2, PreKey.MAX_EFFORT));
        else if (turnedAway > 0) ask(effort());
        else if (crowded || unpaid > UNPAID_IN_A_QUIET_PERIOD) ask(Math.max(effort() - 1, MIN_EFFORT));
        else ask(effort() - 2 < MIN_EFFORT ? 0 : effort() - 2);
    }

    private void ask(int effort) {
        keys.ask(effort);
        crowded = false;
        shareIgnored = false;
        admitted = 0;
        turnedAway = 0;
        unpaid = 0;
        if (effort > 0) review.after(REVIEW_MILLIS);
    }

    private int effort() {
        return keys.current().effort();
    }
}
