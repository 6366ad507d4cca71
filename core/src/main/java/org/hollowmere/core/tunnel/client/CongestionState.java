package org.hollowmere.core.tunnel.client;

import java.util.Arrays;
import org.hollowmere.core.flow.CoDel;
import org.hollowmere.core.flow.RateController;
import org.hollowmere.core.flow.RetryBudget;
import org.hollowmere.core.time.Timers;

/**
 * A destination's view of congestion on its own tunnels, and the three controls that it drives. Bulk transfers slow
 * down at once, which is enough if they are the cause. Retries are limited by a budget. New streams are limited last.
 * If all that is not enough, the destination is {@linkplain #isOverloaded overloaded}.
 */
public final class CongestionState {
    /** A stream's later messages wait behind a long one, so even that should take only seconds. */
    private static final double MIN_TRANSFER_RATE = 2_000;

    /** A crowd's transfers must be able to give way altogether: its floors add up, whatever the lines carry. */
    private static final double MIN_BULK_RATE = 250;

    /** Near the floor, since a crowd that was idle at the first report starts at this rate all together. */
    private static final double FIRST_BULK_RATE = 2 * MIN_BULK_RATE;

    private static final double FIRST_TRANSFER_RATE = 64_000;
    private static final long TRANSFER_DOUBLING_MILLIS = 4_000;

    /** Its application may give up and come back. What was accepted has time left to go at {@link #MIN_TRANSFER_RATE}. */
    private static final long HELD_BACK_MILLIS = 20_000;

    /** Relays die together, and this is about as long as their tunnels and leases take to be replaced. */
    private static final long FAILURE_MEMORY_MILLIS = 60_000;

    private final Timers timers;
    private final RateController transfers;
    private final RateController bulk;
    private final RetryBudget retries;
    private final StreamRateLimiter newStreams;
    private final OverloadDetector overload;
    private long queueDelay;
    private boolean mostHaveQueue;
    private long failedAt;
    private long heldBackUntil = Long.MIN_VALUE;
    private long lateAnswerAt = Long.MIN_VALUE;

    public CongestionState(Timers timers) {
        this.timers = timers;
        this.failedAt = timers.now(); // A new destination has no evidence that its paths work.
        this.transfers = new RateController(timers, MIN_TRANSFER_RATE, FIRST_TRANSFER_RATE, TRANSFER_DOUBLING_MILLIS);
        this.bulk = new RateController(timers, MIN_BULK_RATE, FIRST_BULK_RATE, TRANSFER_DOUBLING_MILLIS);
        this.retries = new RetryBudget(timers);
        this.newStreams = new StreamRateLimiter(timers);
        this.overload = new OverloadDetector(timers);
    }

    /** The standing queue that at least half of the tunnels report, or 0. So no one relay decides it. */
    public long queueDelayMillis() {
        return queueDelay;
    }

    /** Whether to stop hedging, and to retransmit less eagerly. */
    public boolean isCongested() {
        return queueDelay > 0 || retries.isHalfSpent();
    }

    /**
     * Whether its relays carry little more than they have reserved. Outbound tunnels then keep to about that, so that the
     * queue stands here, where what a restart needs can go first.
     */
    public boolean isOverloaded() {
        return overload.isOverloaded();
    }

    /** A tunnel was lost, or a datagram went unanswered. */
    public void onFailure() {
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

    /**
     * Paces an occasional long message. Only repeated reports slow it much: its bytes will be sent anyway, and holding
     * them back would only let more streams in, and make it time out.
     */
    public RateController transfers() {
        return transfers;
    }

    /**
     * Paces transfers while the destination has much to send. They yield to conversations at the first report, as a
     * scavenger transport does (RFC 6297), and start from a low rate if they were idle then.
     */
    public RateController bulk() {
        return bulk;
    }

    /** A long message has found no room. */
    public void onTransferHeldBack() {
        heldBackUntil = timers.now() + HELD_BACK_MILLIS;
    }

    /** If so, the destination has much to send, however little it has accepted. */
    public boolean holdsBackTransfers() {
        return timers.now() < heldBackUntil;
    }

    public RetryBudget retries() {
        return retries;
    }

    public StreamRateLimiter newStreams() {
        return newStreams;
    }

    /** Takes the queue that each tunnel in use has last reported. */
    public void setQueueDelays(long... delays) {
        Arrays.sort(delays);
        mostHaveQueue = delays.length >= 2 && delays[delays.length / 4] > 0;
        int half = Math.min(delays.length / 2, delays.length - 2);
        queueDelay = half < 0 ? 0 : delays[half];
        // Two tunnels may have one hostile relay in common, so two reports count only if answers are late as well.
        boolean hasThirdReport = delays.length >= 3 && delays[delays.length - 3] > 0;
        if (!hasThirdReport && timers.now() >= lateAnswerAt + TunnelHealth.REPORT_LIFETIME_MILLIS) queueDelay = 0;
        newStreams.setHasQueue(queueDelay > 0);
    }

    /** An acknowledgement has come, this much later than it would have through empty tunnels. */
    public void onRoundTrip(long queuingMillis) {
        if (queuingMillis >= CoDel.TARGET_MILLIS) lateAnswerAt = timers.now();
        newStreams.onRoundTrip(queuingMillis);
    }

    /** A hop has just reported a queue. */
    public void onCongestion(long queueMillis) {
        long delay = Math.min(queueMillis, queueDelay);
        if (delay == 0) return;
        transfers.onCongestion(delay);
        bulk.onCongestion(delay);
        newStreams.onCongestion(mostHaveQueue);
    }

    /** A relay has reported a queue in a tunnel that carries too little to be its cause. */
    public void onQueueOfOthers(boolean inbound, long queueMillis) {
        overload.onQueue(inbound, Math.min(queueMillis, queueDelay));
    }

    /** A whole lookup has timed out, or a round of a publication has had no answer at all. */
    public void onRequestsFailed() {
        overload.onRequestsFailed();
    }

    /** Whether congestion has been widespread in the last half minute or so. */
    boolean wasCongested() {
        return transfers.isLimiting();
    }
}
