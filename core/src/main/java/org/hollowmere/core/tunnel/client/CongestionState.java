package org.hollowmere.core.tunnel.client;

import java.util.Arrays;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.hollowmere.core.flow.CoDel;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.tunnel.cell.Onion;

/**
 * What a destination knows of the network as a whole, from all of its tunnels. It limits nothing: it says when hedging
 * pays, how long to wait for an answer, and whether a new path would be any better.
 */
public final class CongestionState {

    /** The queues go as soon as senders hold back, so their absence shows little. */
    private static final long CONGESTION_MEMORY_MILLIS = 24_000;

    /** Relays die together, and this is about as long as their tunnels and leases take to be replaced. */
    private static final long FAILURE_MEMORY_MILLIS = 60_000;

    /** Reports that come within this time are of one burst. */
    private static final long BURST_MILLIS = 1_000;

    private static final long STANDING_LOOKUPS_MILLIS = 3_000;

    private final Timers timers;
    private final LongSupplier lateness;
    private final BooleanSupplier overloaded;
    private long reportedAt = Long.MIN_VALUE;
    private long persistUntil = Long.MIN_VALUE;
    private long queueDelay;
    private long failedAt;
    private boolean hasEverFailed;
    private long lookupsQueueUntil = Long.MIN_VALUE;
    private long congestedAt = Long.MIN_VALUE;
    private long refusedAt = Long.MIN_VALUE;
    private long lateAnswerAt = Long.MIN_VALUE;

    public CongestionState(Timers timers) {
        this(timers, () -> 0, () -> false);
    }

    /** {@code lateness} is that of the router's links. */
    public CongestionState(Timers timers, LongSupplier lateness, BooleanSupplier overloaded) {
        this.overloaded = overloaded;
        this.lateness = lateness;
        this.timers = timers;
        this.failedAt = timers.now(); // A new destination has no evidence that its paths work.
    }

    /** The standing queue that at least half of the tunnels report, or 0. So no one relay decides it. Nobody reports the queue for a processor, so it is taken from the lateness of links. */
    public long queueDelayMillis() {
        return Math.max(queueDelay, Onion.HOPS * lateness.getAsLong() / 2);
    }

    /** Whether to stop hedging, and to retransmit less eagerly. */
    public boolean isCongested() {
        return queueDelayMillis() > 0;
    }

    /** Whether routers are seconds behind with their packets. No window shows that, since nobody reports it. */
    public boolean areRoutersOverloaded() {
        return overloaded.getAsBoolean();
    }

    /** A tunnel was lost, or a datagram went unanswered. */
    public void onFailure() {
        hasEverFailed = true;
        failedAt = timers.now();
        onOverdue();
    }

    /** An answer has not come in time. Behind the longest queues none comes at all, so none can be measured as late. */
    public void onOverdue() {
        lateAnswerAt = timers.now();
    }

    /** Whether a first try is likely enough to be lost that a hedged copy is worth its bytes. */
    public boolean hasFailedRecently() {
        return timers.now() - failedAt < FAILURE_MEMORY_MILLIS;
    }

    /** The same, but a start alone does not count. */
    public boolean hasSeenFailureRecently() {
        return hasEverFailed && hasFailedRecently();
    }

    /** Takes the queue that each tunnel in use has last reported. */
    public void setQueueDelays(long... delays) {
        Arrays.sort(delays);
        int half = Math.min(delays.length / 2, delays.length - 2);
        queueDelay = half < 0 ? 0 : delays[half];
        // Two tunnels may have one hostile relay in common, so two reports count only if answers are late as well.
        boolean hasThirdReport = delays.length >= 3 && delays[delays.length - 3] > 0;
        if (!hasThirdReport && timers.now() >= lateAnswerAt + TunnelHealth.REPORT_LIFETIME_MILLIS) queueDelay = 0;
    }

    /** An acknowledgement has come, this much later than it would have through empty tunnels. */
    public void onRoundTrip(long queuingMillis) {
        if (queuingMillis >= CoDel.TARGET_MILLIS) lateAnswerAt = timers.now();
    }

    /** A hop has just reported a queue. */
    public void onCongestion() {
        if (queueDelay > 0) congestedAt = timers.now();
        if (timers.now() < reportedAt + BURST_MILLIS) return;
        if (timers.now() < reportedAt + CONGESTION_MEMORY_MILLIS)
            persistUntil = timers.now() + CONGESTION_MEMORY_MILLIS;
        reportedAt = timers.now();
    }

    /** Whether reports have lately come in more than one burst, from any of the tunnels. One that is idle hears none, so its window shows nothing. */
    public boolean doQueuesPersist() {
        return timers.now() < persistUntil;
    }

    /** A lookup has waited so long for room in its window. It says so about twice a second. */
    public void onLookupWaiting(long millis) {
        if (millis >= STANDING_LOOKUPS_MILLIS) lookupsQueueUntil = timers.now() + STANDING_LOOKUPS_MILLIS / 3;
    }

    /** Whether lookups have a standing queue, which a new stream would probably have to join. */
    public boolean areLookupsQueuing() {
        return timers.now() < lookupsQueueUntil;
    }

    /** A relay has refused a build. */
    void onRefused() {
        refusedAt = timers.now();
    }

    /** Whether one has in the last half minute or so. */
    boolean wasRefused() {
        return timers.now() < refusedAt + CONGESTION_MEMORY_MILLIS;
    }

    /** Whether congestion has been widespread in the last half minute or so. */
    public boolean wasCongested() {
        return timers.now() < congestedAt + CONGESTION_MEMORY_MILLIS || lateness.getAsLong() > 0;
    }
}
