package org.hollowmere.core.tunnel;

import java.util.Arrays;
import org.hollowmere.core.time.RateMeter;
import org.hollowmere.core.time.Timers;

/**
 * How a destination gives way when congestion is widespread. Transfers slow down at once, which is enough if they are
 * the cause. New streams are refused once all that it sends has been cut to a trickle, unless they come no faster than they did
 * before. Conversations that have begun go on.
 */
public final class LoadState {
    /** Slowly, because a conversation that is let in adds its load over half a minute. */
    private static final long DOUBLING_MILLIS = 14_000;

    /** In bytes a second. Above this, the lookup and the opening of one more stream do not matter. */
    private static final double AMPLE_RATE = 4_000;

    /** About what the smallest tunnels have reserved, in cells of the usual mix of sizes. */
    private static final double MIN_RATE = 600;

    /** Every second in which a surge is let in costs ten of queues, so the first report must already bite. */
    private static final double FIRST_RATE = 1_200;

    /** A stream's later messages wait behind a long one, so even that should take only seconds. */
    private static final double MIN_TRANSFER_RATE = 2_000;

    private static final double FIRST_TRANSFER_RATE = 64_000;
    private static final long TRANSFER_DOUBLING_MILLIS = 4_000;

    private static final double SURGE_FACTOR = 2;
    private static final double MIN_SURGE_PER_SECOND = 0.03;
    private static final double SURGE_BURST = 2;

    private static final long USUAL_SPAN_MILLIS = 60_000;
    private static final long USUAL_BURST_MILLIS = 10_000;
    private static final double MIN_USUAL_STREAMS = 0.01;

    /** The network may have shrunk, so that what it carried before is now too much. */
    private static final double USUAL_RATE_HALF_LIFE_MILLIS = 240_000;

    /** Relays die together, and this is about as long as their tunnels and leases take to be replaced. */
    private static final long FAILURE_MEMORY_MILLIS = 60_000;

    private final Timers timers;
    private final long createdAt;
    private final RateMeter streams = new RateMeter(USUAL_SPAN_MILLIS);
    private final RateController transfers;
    private final RateController total;
    private final RateMeter sent = new RateMeter(10_000);
    private final RetryBudget retries;
    private double requestTokens = SURGE_BURST;
    private long requestedAt;
    private double usualStreams;
    private double nextUsualStreamAt;
    private long limitedSince;
    private long queueDelay;
    private long failedAt;

    public LoadState(Timers timers) {
        this.timers = timers;
        this.createdAt = timers.now();
        this.requestedAt = createdAt;
        this.failedAt = createdAt; // A new destination has no evidence that its paths work.
        this.transfers = new RateController(timers, MIN_TRANSFER_RATE, FIRST_TRANSFER_RATE, TRANSFER_DOUBLING_MILLIS);
        this.total = new RateController(timers, MIN_RATE, FIRST_RATE, DOUBLING_MILLIS);
        this.retries = new RetryBudget(timers);
    }

    /** The standing queue that at least half of the tunnels report, or 0. So no one relay decides it. */
    public long queueDelayMillis() {
        return queueDelay;
    }

    /** Whether nothing should be sent twice, nor sent again in a hurry. */
    public boolean isCongested() {
        return queueDelay > 0 || retries.isHalfSpent();
    }

    /** A tunnel was lost, or a parcel went unanswered. */
    public void onFailure() {
        failedAt = timers.now();
    }

    /** Whether a first try is likely enough to be lost that a hedged copy is worth its bytes. */
    public boolean hasFailedRecently() {
        return timers.now() - failedAt < FAILURE_MEMORY_MILLIS;
    }

    /** Admits one more stream, if the rate has room for it or it is no more than the network carried before. */
    public boolean takeStream() {
        long now = timers.now();
        double fade = total.isLimiting() ? StrictMath.pow(0.5, (now - limitedSince) / USUAL_RATE_HALF_LIFE_MILLIS) : 1;
        boolean surging = isSurging(total.isLimiting() ? usualStreams : streams.perSecond(now), fade);
        if (surging && total.bytesPerSecond() <= Math.min(AMPLE_RATE, sent.perSecond(now))) {
            if (now < nextUsualStreamAt) return false;
            double gap = 1000 / (usualStreams * fade);
            if (queueDelay == 0) gap /= 2; // The rate recovers slowly, and need not once the reports have stopped.
            nextUsualStreamAt = Math.max(nextUsualStreamAt, now - Math.max(gap, USUAL_BURST_MILLIS) - gap) + gap;
        }
        streams.add(1, now);
        return true;
    }

    /** Paces the streams that have more than a few parcels waiting. */
    public RateController transfers() {
        return transfers;
    }

    public RetryBudget retries() {
        return retries;
    }

    /** Whether congestion has been widespread in the last half minute or so. */
    boolean wasCongested() {
        return transfers.isLimiting();
    }

    void onCellSent(int bytes) {
        sent.add(bytes, timers.now());
        total.onSent(bytes);
    }

    /** Takes the queue that each tunnel in use has last reported. */
    void setQueueDelays(long... delays) {
        Arrays.sort(delays);
        queueDelay = delays.length < 2 ? 0 : delays[Math.min(delays.length / 2, delays.length - 2)];
    }

    /** A hop has just reported a queue. */
    void onCongestion(long queueMillis) {
        long delay = Math.min(queueMillis, queueDelay);
        if (delay == 0) return;
        transfers.onCongestion(delay);
        if (!total.isLimiting()) rememberUsualRate();
        total.onCongestion(delay);
    }

    /**
     * Whether streams are asked for much faster than usual. If not, the congestion is someone else's surge, or a failure,
     * and refusing would only add to the harm. A token bucket, which refused requests drain too.
     */
    private boolean isSurging(double usual, double fade) {
        double perSecond = fade * (SURGE_FACTOR * usual + MIN_SURGE_PER_SECOND);
        requestTokens =
                Math.clamp(requestTokens + (timers.now() - requestedAt) * perSecond / 1000, -SURGE_BURST, SURGE_BURST)
                        - 1;
        requestedAt = timers.now();
        return requestTokens < 0;
    }

    private void rememberUsualRate() {
        limitedSince = timers.now();
        // The average starts at zero, which a young destination is not held to. A newcomer's first burst is not usual.
        double age = (double) Math.max(limitedSince - createdAt, USUAL_SPAN_MILLIS / 2);
        usualStreams = Math.max(
                MIN_USUAL_STREAMS, streams.perSecond(limitedSince) / -StrictMath.expm1(-age / USUAL_SPAN_MILLIS));
        nextUsualStreamAt = limitedSince - USUAL_BURST_MILLIS + 1000 / usualStreams;
    }
}
