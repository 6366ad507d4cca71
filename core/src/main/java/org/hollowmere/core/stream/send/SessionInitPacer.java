package org.hollowmere.core.stream.send;

import org.hollowmere.core.garlic.LeaseSet;
import org.hollowmere.core.garlic.PreKey;
import org.hollowmere.core.stream.schedule.StreamEnvironment;
import org.hollowmere.core.time.Timers;

/**
 * Decides when one stream may send its session init to a busy peer, as in LTE's access class barring.
 *
 * <p>The stream draws a random rank, and is <i>barred</i> while that is not below the share in the peer's lease set. It
 * keeps the rank, so that retries add no load. A barred stream sends nothing, looks up the lease set once more, and
 * then fails. A flood ignores the share, so a barred stream may pay the peer's effort instead, and waits longer if it can
 * afford that. A stream that is not barred, but whose session init is dropped, backs off exponentially with jitter,
 * and fails too if for as long every try has met a busy gateway.
 */
final class SessionInitPacer {
    /** For every four leases of the peer. A peer with few leases is about to add more, and one with many cannot. */
    private static final long FIRST_BACKOFF_MILLIS = 250;

    private static final long MAX_BACKOFF_MILLIS = 4_000;

    /** Counted from the first message, so that the application has an outcome within 10 s. */
    private static final long REFUSE_AFTER_MILLIS = 9_000;

    /** For a stream that is paying. It leaves time to send the message. */
    private static final long PAY_WITHIN_MILLIS = 35_000;

    /** The time allowed for the second lookup. A stream that is barred late still gets that lookup. */
    private static final long LOOKUP_MILLIS = 1_500;

    private static final int FEW_LEASES = 4;

    /** A destination that is going to add leases for a crowd has published them by then. */
    private static final long GROWTH_MILLIS = 2_000;

    private static final int NOT_DRAWN = -1;

    private final StreamEnvironment env;
    private int rank = NOT_DRAWN;
    private int leases;
    private boolean peerLimits;
    private long backoff;
    private long busySince = Timers.NEVER;
    private long busyAt = Long.MIN_VALUE;
    private long notBefore = Long.MIN_VALUE;
    private long recheckAt = Timers.NEVER;
    private long refusedAt = Timers.NEVER;

    SessionInitPacer(StreamEnvironment env) {
        this.env = env;
    }

    boolean maySend() {
        return !isBarred() && env.now() >= notBefore;
    }

    boolean isBarred() {
        return refusedAt != Timers.NEVER;
    }

    /** Whether the peer is known to be short of room for new streams. */
    boolean isPeerBusy() {
        return peerLimits || backoff > 0;
    }

    /** Whether a peer that has few leases has just begun to turn it away. */
    boolean awaitsMoreLeases() {
        return backoff > 0
                && leases <= FEW_LEASES
                && env.now() - GROWTH_MILLIS < busySince
                && busySince != Timers.NEVER;
    }

    /** True once, when the stream should look up the lease set again. */
    boolean takeRecheck() {
        if (env.now() < recheckAt) return false;
        recheckAt = Timers.NEVER;
        return true;
    }

    long nextTimeout() {
        return env.sooner(recheckAt, notBefore);
    }

    long refusedAt() {
        return refusedAt;
    }

    /**
     * Returns whether the peer has added leases, which ends a backoff. A session init that {@code isQueued} at the peer will be
     * read, so failing its stream would only waste that work.
     */
    boolean onLookedUp(LeaseSet found, long waitingSince, int work, boolean isQueued) {
        PreKey terms = found.preKey();
        peerLimits = terms.effort() > 0 || terms.share() < PreKey.FULL_SHARE;
        if (peerLimits && rank == NOT_DRAWN) rank = env.random().nextInt(PreKey.FULL_SHARE);
        if (isAdmitted(terms, work) || (isQueued && terms.effort() == 0)) unbar();
        else bar(waitingSince, terms.effort() > 0 && terms.effort() <= PreKey.AFFORDABLE_EFFORT);
        boolean grown = leases > 0 && found.leases().size() > leases;
        leases = found.leases().size();
        if (grown) endBackoff();
        return grown;
    }

    /**
     * A gateway has dropped the session init. If that goes on, retries would only crowd out the peer's open streams. But while our
     * other new streams get through, this one only waits behind them.
     */
    void onGatewayBusy(long otherOpenedAt) {
        // A longer pause than any backoff was spent behind our other streams, and was no try.
        if (env.now() > busyAt + 2 * MAX_BACKOFF_MILLIS) busySince = Timers.NEVER;
        busyAt = env.now();
        busySince = Math.min(busySince, env.now());
        if (env.now() - Math.max(busySince, otherOpenedAt) >= REFUSE_AFTER_MILLIS)
            refusedAt = Math.min(refusedAt, env.now());
        onTurnedAway();
    }

    /** A try was not turned away, only lost. So one hostile relay, which says "busy" to all, cannot fail the stream. */
    void onSilence() {
        busySince = Timers.NEVER;
    }

    void onTurnedAway() {
        if (!maySend()) return; // Each datagram of one attempt may cause its own NACK.
        backoff = Math.clamp(2 * backoff, FIRST_BACKOFF_MILLIS * Math.max(1, leases / 4), MAX_BACKOFF_MILLIS);
        notBefore = env.now() + env.random().nextLong(backoff / 2, backoff + backoff / 2);
        // The share may have fallen since. A busy peer's lease set is cached only briefly, so a lookup gets a recent
        // one.
        if (peerLimits || leases == LeaseSet.MAX_LEASES) recheckAt = env.now();
    }

    /** The session init has the effort of the last lease set. */
    void onPaid() {
        if (env.now() < refusedAt) unbar();
    }

    void onEstablished() {
        unbar();
        endBackoff();
    }

    /** A peer that asks for work and bars nobody is short of places, and so drops what is not paid for. */
    private boolean isAdmitted(PreKey terms, int work) {
        if (terms.effort() == 0) return rank < terms.share();
        return work >= terms.effort() || (rank < terms.share() && terms.share() < PreKey.FULL_SHARE);
    }

    private void bar(long waitingSince, boolean paying) {
        if (!isBarred()) {
            refusedAt = Math.max(waitingSince + REFUSE_AFTER_MILLIS, env.now() + 2 * LOOKUP_MILLIS);
            recheckWithin(refusedAt - LOOKUP_MILLIS - env.now());
        }
        if (!paying) return;
        refusedAt = Math.max(refusedAt, waitingSince + PAY_WITHIN_MILLIS);
        if (recheckAt == Timers.NEVER) recheckWithin(REFUSE_AFTER_MILLIS - LOOKUP_MILLIS);
    }

    private void recheckWithin(long millis) {
        recheckAt = env.now() + env.random().nextLong(millis / 2, millis);
    }

    private void unbar() {
        refusedAt = Timers.NEVER;
        recheckAt = Timers.NEVER;
    }

    private void endBackoff() {
        backoff = 0;
        notBefore = Long.MIN_VALUE;
    }
}
