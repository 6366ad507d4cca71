package org.hollowmere.core.tunnel.client;

import org.hollowmere.core.flow.RateMeter;
import org.hollowmere.core.time.Timers;

/**
 * Limits how often a destination starts streams while congestion is harming it. The limit is its {@link UsualRate},
 * so load that the network was carrying goes on, and a surge waits. It applies only while the destination's own requests
 * are surging, and never to open streams.
 *
 * <p>The limit doubles with time once the harm stops, and is lifted when the reports of queues stop. A destination with
 * nothing to send may always start one stream, as a TCP sender may always have one segment in flight.
 */
public final class StreamRateLimiter {
    /** Credit keeps relays' queues short, so harm is measured by what queuing adds to a round trip. */
    private static final long MAX_QUEUING_MILLIS = 1_000;

    /** Slow, because a conversation that is admitted adds its load over half a minute. */
    private static final long DOUBLING_MILLIS = 8_000;

    private static final int MAX_DOUBLINGS = 6;
    private static final long LIFT_AFTER_LAST_REPORT_MILLIS = 20_000;

    /** A destination that requests streams at up to this multiple of its usual rate is no part of a surge. */
    private static final double SURGE_FACTOR = 2;

    /** Requests are averaged over this time. A surge then repays the streams that it started before it showed. */
    private static final long REQUESTS_SPAN_MILLIS = 10_000;

    /** With under two streams in that time, a surge cannot be told from chance, so one is assumed. */
    private static final double MIN_PER_SECOND_TO_JUDGE = 2 * 1000.0 / REQUESTS_SPAN_MILLIS;

    /** The burst size, as a time at the limited rate, since even steady load arrives unevenly. */
    private static final long BURST_MILLIS = 3_000;

    /** A destination that has had to refuse a stream is part of the surge, and halves its limit for this long. */
    private static final long REFUSING_MILLIS = 15_000;

    /** A shorter silence is taken for a pause in a conversation. */
    private static final long IDLE_AFTER_MILLIS = 8_000;

    /** Keeps the gap finite for a destination that has started no stream. */
    private static final double MIN_STREAMS_PER_SECOND = 0.005;

    private final Timers timers;
    private final UsualRate usual;
    private final RateMeter requested = new RateMeter(REQUESTS_SPAN_MILLIS);
    private final RateMeter peersRequested = new RateMeter(REQUESTS_SPAN_MILLIS);
    private long limitedAt;
    private long liftedAt = Long.MIN_VALUE;
    private long refusingUntil = Long.MIN_VALUE;
    private long idleAt = Long.MIN_VALUE;
    private long heldAt = Long.MIN_VALUE;

    /** The time up to which the rate has been used: the virtual scheduling form of a token bucket (GCRA). */
    private long usedUntil;

    private long lastStartAt = Long.MIN_VALUE;
    private long previousStartAt = Long.MIN_VALUE;
    private boolean hasQueue;
    private boolean surging;
    private boolean peersSurging;

    StreamRateLimiter(Timers timers) {
        this.timers = timers;
        this.usual = new UsualRate(timers.now());
        this.usedUntil = timers.now() - BURST_MILLIS;
        this.limitedAt = timers.now() - MAX_DOUBLINGS * DOUBLING_MILLIS;
    }

    /** The mean gap to keep between new streams, or 0. */
    public long gapMillis() {
        long now = timers.now();
        double doublings = (now - limitedAt) / (double) DOUBLING_MILLIS;
        if (doublings >= MAX_DOUBLINGS || now >= liftedAt) return 0;
        double perSecond = Math.max(MIN_STREAMS_PER_SECOND, usual.perSecond(now) / (isRefusing() ? 2 : 1));
        return (long) (1000 / (perSecond * StrictMath.pow(2, doublings)));
    }

    /** The application has asked for a stream. {@code again}: it has just asked for one to the same peer. */
    public void onRequested(boolean again) {
        long now = timers.now();
        requested.add(1, now);
        if (!again) peersRequested.add(1, now);
        surging = isSurge(requested, now);
        peersSurging = isSurge(peersRequested, now);
    }

    /**
     * Starts a stream if the limit allows. {@code sending}: some message awaits its outcome. {@code persistent}: the
     * application keeps asking for this peer. A surge of those, such as retries, does not hold up streams to other peers.
     */
    public boolean tryStart(boolean sending, boolean persistent) {
        long now = timers.now();
        boolean allowed = (!sending && now >= idleAt) || !(persistent ? surging : peersSurging) || isWithinLimit(now);
        if (allowed) start();
        else heldAt = now;
        return allowed;
    }

    /** Counts a stream that starts whatever the limit. It may put the bucket in debt. */
    public void start() {
        long now = timers.now();
        long gap = gapMillis();
        usedUntil = Math.clamp(usedUntil + gap, now - BURST_MILLIS, gap == 0 ? now : now + REQUESTS_SPAN_MILLIS);
        previousStartAt = lastStartAt;
        lastStartAt = now;
        usual.onStarted(now);
        onMessageAccepted();
    }

    public void onMessageAccepted() {
        idleAt = timers.now() + IDLE_AFTER_MILLIS;
    }

    /** An acknowledgement has come, this much later than it would have through empty tunnels. */
    void onRoundTrip(long queuingMillis) {
        if (queuingMillis > MAX_QUEUING_MILLIS && hasQueue) limit();
    }

    /** Whether at least half of the tunnels have reported a queue in the last 20 s. */
    public boolean hadQueueLately() {
        return timers.now() < liftedAt;
    }

    public void onRefused() {
        refusingUntil = timers.now() + REFUSING_MILLIS;
    }

    public boolean isRefusing() {
        return timers.now() < refusingUntil && hasQueue;
    }

    /** Whether at least half of the tunnels have a standing queue. */
    void setHasQueue(boolean widespread) {
        hasQueue = widespread;
    }

    /** A hop has just reported a queue, and at least half of the tunnels have one. */
    void onCongestion(boolean onMostTunnels) {
        long now = timers.now();
        liftedAt = now + LIFT_AFTER_LAST_REPORT_MILLIS;
        // Waiting streams would fill any room at once, so the limit does not grow while most tunnels have a queue.
        boolean holding = now < heldAt + MAX_QUEUING_MILLIS;
        if (isRefusing() || (holding && onMostTunnels)) limit();
    }

    private boolean isSurge(RateMeter requests, long now) {
        double usualPerSecond = usual.perSecond(now);
        return usualPerSecond < MIN_PER_SECOND_TO_JUDGE || requests.perSecond(now) > SURGE_FACTOR * usualPerSecond;
    }

    private void limit() {
        limitedAt = timers.now();
        usual.onHarm(limitedAt, limitedAt + DOUBLING_MILLIS);
    }

    /**
     * Frequent streams draw on a token bucket. Rare ones are held to two in any two gaps, which is stricter, because
     * most destinations are of that kind and each one's burst adds to a surge.
     */
    private boolean isWithinLimit(long now) {
        long gap = gapMillis();
        return gap == 0 || now >= (gap <= BURST_MILLIS ? usedUntil + gap : previousStartAt + 2 * gap);
    }
}
