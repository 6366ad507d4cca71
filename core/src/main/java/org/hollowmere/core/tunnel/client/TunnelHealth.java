package org.hollowmere.core.tunnel.client;

import org.hollowmere.core.flow.AdaptiveTimeout;
import org.hollowmere.core.flow.RateMeter;
import org.hollowmere.core.time.Timer;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.tunnel.cell.CrowdNotice;

/**
 * The owner's view of one tunnel: its round-trip time, and whether it is congested, stalled or dead.
 *
 *
 * <p>Hops report congestion and stalls. Those reports mainly steer traffic to other tunnels, so they are trusted at
 * once. A tunnel is declared dead only after several missed echoes. An echo is a probe that the far end answers.
 */
final class TunnelHealth {
    private static final long ECHO_MARGIN_MILLIS = 900;
    private static final long MIN_ECHO_GAP_MILLIS = 5_000;

    /** The round trip is the minimum of this many echoes, since a resend on one link makes a tunnel look slow. */
    private static final int TIMED_ECHOES = 2;

    /** After one missed echo the tunnel is avoided, after these it is replaced, and after twice as many given up. */
    private static final int MISSES_TO_REPLACE = 2;

    /** After this a replacement is built, long before the link gives up. Relays' lines seldom stall and recover. */
    private static final long MAX_STALL_MILLIS = 300;

    /** Our own line may be Wi-Fi or cellular, so its stalls get longer to end, or to show on all tunnels. */
    static final long MAX_OWN_STALL_MILLIS = 1_200;

    /**
     * How long a congestion report counts. A published destination sends about this often, so a lasting queue is
     * reported again.
     */
    static final long REPORT_LIFETIME_MILLIS = 8_000;

    /** A hop repeats its report several times in this time, while its queue stands. */
    private static final long RECENT_REPORT_MILLIS = 1_000;

    /** Reports that add up to this within about their lifetime are more than a burst. */
    private static final double MAX_TOTAL_DELAY_MILLIS = 1_500;

    /**
     * A queue this long is not caused by a sender's load, since gateways and owners apply backpressure much earlier.
     */
    static final long LONG_QUEUE_MILLIS = 2_000;
    /**
     * A tunnel with a queue this long is closed. Its datagrams have been resent by other routes, and only delay new
     * ones.
     */
    static final long MAX_QUEUE_MILLIS = 6_000;

    private final Timers timers;
    private final OwnedTunnel tunnel;
    private final AdaptiveTimeout echoTimeout;
    private final Timer stallTimeout;
    private final Timer reportExpiry;
    private final RateMeter cells = new RateMeter(2_000);
    private final RateMeter reportedDelay = new RateMeter(REPORT_LIFETIME_MILLIS);
    private long roundTrip;
    private long queueDelay;
    private boolean stalled;
    private boolean echoWasRepeated;
    private long echoSentAt;
    private long aliveAt;
    private long reportedAt = Long.MIN_VALUE;
    private int echoesHeard;
    private int echoesMissed;

    /** {@code buildMillis} stands in for the round trip until there is one; it is too long by its handshakes. */
    TunnelHealth(Timers timers, OwnedTunnel tunnel, long buildMillis) {
        this.timers = timers;
        this.tunnel = tunnel;
        this.echoTimeout = tunnel.pool.timeout(this::onEchoMissed);

        this.stallTimeout = timers.timer(() -> tunnel.pool.onLongStall(tunnel));
        this.reportExpiry = timers.timer(() -> setQueueDelay(0));
        this.roundTrip = buildMillis;
    }

    long roundTripMillis() {
        return roundTrip + tunnel.pool.restsMillis();
    }

    long queueDelayMillis() {
        return queueDelay;
    }

    boolean hasJustReportedQueue() {
        return timers.now()
                < reportedAt
                        + Math.max(
                                RECENT_REPORT_MILLIS,
                                tunnel.pool.hasAnnouncedCrowd() ? 2 * CrowdNotice.reportGapMillis(queueDelay) : 0);
    }

    boolean isProven() {
        return echoesHeard > 0;
    }

    boolean isStalled() {
        return stalled;
    }

    /** Whether it has been congested for a long time, although it carries too little to be the cause. */
    boolean isSlow() {
        double total = reportedDelay.perSecond(timers.now()) * REPORT_LIFETIME_MILLIS / 1000;
        return total >= MAX_TOTAL_DELAY_MILLIS && !isBusy();
    }

    /** Whether it carries enough to explain a queue by itself. */
    boolean isBusy() {
        return cellsPerSecond() >= TunnelDemand.BUSY_FROM;
    }

    double cellsPerSecond() {
        return cells.perSecond(timers.now());
    }

    /** What to add to a timeout for something that goes this way. The queue may have grown since it was reported. */
    long timeoutMarginMillis() {
        return 4 * Math.max(queueDelay, tunnel.pool.load().queueDelayMillis());
    }

    void start() {
        sendEcho();
    }

    void onCell() {

        cells.add(1, timers.now());
    }

    void onCongestion(long queueMillis) {
        reportedDelay.add((double) queueMillis, timers.now());
        reportedAt = timers.now();
        reportExpiry.after(REPORT_LIFETIME_MILLIS);
        setQueueDelay(queueMillis);
    }

    /** A link on the path has stopped answering. The tunnel is stalled until something gets through. */
    void onStall() {
        if (!echoTimeout.isSet()) sendEcho();
        if (stalled) return;
        setStalled(true);
        stallTimeout.after(
                tunnel.circuit.link.isSuspected()
                        ? MAX_OWN_STALL_MILLIS
                        : MAX_STALL_MILLIS + tunnel.pool.restsMillis());
        tunnel.pool.onStall(tunnel);
    }

    /** Sends an echo, unless the tunnel was seen to work a moment ago. */
    void probe() {
        if (!echoTimeout.isSet() && timers.now() - aliveAt >= MIN_ECHO_GAP_MILLIS + 4 * timeoutMarginMillis())
            sendEcho();
    }

    void onEcho() {
        if (!echoTimeout.isSet()) return;
        if (!echoWasRepeated) roundTrip = Math.min(roundTrip, timers.now() - echoSentAt);
        echoesHeard++;
        onAlive();
        if (echoesHeard == 1) tunnel.pool.onProven(tunnel);
        else tunnel.pool.onTimed();
        // In an outage the first echo's time will do.
        if (echoesHeard < TIMED_ECHOES
                && tunnel.isInService()
                && !tunnel.pool.load().hasSeenFailureRecently()) sendEcho();
    }

    /** Called when traffic shows that the tunnel works. An outstanding echo is then assumed to be queued behind it. */
    void onAlive() {
        if (echoesHeard == 0) return;
        aliveAt = timers.now();
        echoesMissed = 0;
        echoWasRepeated = false;
        echoTimeout.cancel();
        stallTimeout.cancel();
        if (!stalled) return;
        tunnel.pool.onStallEnding();
        setStalled(false);
        tunnel.pool.onStallEnded(tunnel);
    }

    void close() {
        echoTimeout.cancel();

        stallTimeout.cancel();
        reportExpiry.cancel();
    }

    private void setQueueDelay(long millis) {
        queueDelay = millis;
        tunnel.pool.onTimed();
    }

    private void setStalled(boolean now) {
        if (stalled == now) return;
        stalled = now;
        if (tunnel.isInService()) tunnel.pool.onChanged();
    }

    private void sendEcho() {
        org.hollowmere.core.time.K.n("X echo "+(tunnel.circuit.inbound?"in ":"out ")+(stalled?"stalled":Math.min(2,echoesHeard))); echoSentAt = timers.now();
        echoTimeout.after(2 * roundTrip + (ECHO_MARGIN_MILLIS << tunnel.pool.echoBackoff()) + timeoutMarginMillis());
        tunnel.askForEcho();
    }

    /**
     * A tunnel that misses its first echo is dropped at once, because a restarted destination may be waiting for a
     * working one.
     */
    private void onEchoMissed() {
        if (!tunnel.pool.isUplinkBacklogged()) echoesMissed++;
        if (echoesHeard == 0 || echoesMissed == 2 * MISSES_TO_REPLACE) {

            tunnel.pool.onSilentTunnel();
            tunnel.circuit.penaliseHops();
            tunnel.onLost();
            return;
        }
        if (echoesMissed == MISSES_TO_REPLACE) tunnel.pool.replaceNow(tunnel);
        onStall();
        echoWasRepeated = true;
    }
}
