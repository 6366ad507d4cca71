package org.hollowmere.core.stream.send;

import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.stream.Resolver;
import org.hollowmere.core.stream.schedule.PeerFlow;
import org.hollowmere.core.stream.schedule.SendScheduler;
import org.hollowmere.core.stream.schedule.StreamEnvironment;
import org.hollowmere.core.time.RestartTimers;
import org.hollowmere.core.time.Timers;

/** Paces one stream's lookups: one at a time, with exponential backoff until the peer is heard from. */
public final class LookupPacer {
    /** A peer that has lost its tunnels publishes new ones within the first few tries. */
    private static final long MIN_GAP_MILLIS = 62;

    private static final long MIN_IDLE_GAP_MILLIS = 4_000;
    private static final long OVER_BUDGET_GAP_MILLIS = 10_000;
    private static final long IDLE_GAP_MILLIS = 60_000;

    /** Well under the 45 s of a message that waits at the peer for our leases. */
    private static final long OWED_LEASES_GAP_MILLIS = 15_000;

    private final StreamEnvironment env;
    private final Resolver resolver;
    private final SendScheduler scheduler;
    private boolean asking;
    private long notBefore = Long.MIN_VALUE;
    private long answeredAt;
    private int lookupsSincePeerHeard;

    public LookupPacer(StreamEnvironment env, Resolver resolver, SendScheduler scheduler) {
        this.scheduler = scheduler;
        this.env = env;
        this.resolver = resolver;
    }

    /** Starts a lookup, unless it is too soon. {@code urgent} means that messages are waiting. */
    public void ask(Address peer, long newerThan, boolean urgent, boolean owesLeases, Resolver.Answer answer) {
        int doublings = Math.min(lookupsSincePeerHeard, 8);
        long idleGap = owesLeases ? OWED_LEASES_GAP_MILLIS : IDLE_GAP_MILLIS;
        long firstGap = env.load().wasCongested() ? 4 * MIN_GAP_MILLIS : MIN_GAP_MILLIS;
        long gap = urgent
                ? Math.min(firstGap << doublings, RestartTimers.MAX_LOOKUP_PAUSE)
                : Math.min(MIN_IDLE_GAP_MILLIS << doublings, idleGap);
        notBefore = lookupsSincePeerHeard == 0 ? Long.MIN_VALUE : answeredAt + gap;
        if (asking || env.now() < notBefore) return;
        // The first lookup does not use the retry budget.
        if ((newerThan >= 0 || lookupsSincePeerHeard > 0) && !mayRetry(peer)) return;
        askNow(peer, newerThan, answer);
    }

    /** Bypasses the backoff and the retry budget, for a caller that does its own pacing. */
    public void askNow(Address peer, long newerThan, Resolver.Answer answer) {
        if (asking) return;
        asking = true;
        resolver.resolve(peer, newerThan, answer);
    }

    /**
     * Without retry budget a lookup waits up to 10 s, but one of each peer's streams may go sooner to detect a restart.
     */
    private boolean mayRetry(Address peer) {
        PeerFlow flow = scheduler.flowTo(peer);
        long overdueAt = answeredAt + OVER_BUDGET_GAP_MILLIS;
        if (env.now() >= overdueAt || flow.retries.takeRetry()) return true;
        if (flow.takeLookupTurn()) return true;
        notBefore = Math.min(overdueAt, flow.lookupTurnAt());
        return false;
    }

    /** Whether the last request is waiting out a pause. */
    public boolean isPutOff() {
        return !asking && env.now() < notBefore;
    }

    public void onAnswer() {
        asking = false;
        answeredAt = env.now();
        lookupsSincePeerHeard++;
    }

    public void onPeerHeard() {
        lookupsSincePeerHeard = 0;
        notBefore = Long.MIN_VALUE;
    }

    public long nextTimeout() {
        return env.sooner(Timers.NEVER, notBefore);
    }
}
