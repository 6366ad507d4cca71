package org.hollowmere.core.stream.send;

import java.util.List;
import org.hollowmere.core.stream.schedule.SendScheduler;
import org.hollowmere.core.stream.schedule.StreamEnvironment;
import org.hollowmere.core.time.OutcomeDeadline;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.tunnel.client.Tunnel;

/**
 * Decides when a stream with no fragment to send still requests an ACK: to recover a lost receipt, to confirm that the
 * peer has new reply leases, or as a keepalive.
 */
final class ProbeTimer {
    /**
     * The keepalive interval. It is well under a tunnel's lifetime, so each end always holds a live lease of the other.
     */
    private static final long IDLE_MILLIS = 180_000;

    private static final long PEER_GONE_MILLIS = 300_000;

    /**
     * Replaces both timeouts above for a stream accepted while the stream table was filling, until it answers a probe.
     */
    private static final long SHORT_IDLE_MILLIS = 20_000;

    private static final long MAX_PROBE_GAP_MILLIS = 3_000;
    private static final long ACTIVE_MILLIS = 20_000;

    /**
     * A tunnel that leaves service this close to its lease's expiry was retired, not lost, and works a little longer.
     */
    private static final long RETIREMENT_MILLIS = 90_000;

    private static final long UNHURRIED_PUSH_MILLIS = 10_000;
    private static final long PROMPT_PUSH_MILLIS = 500;

    private final StreamEnvironment env;
    private final long usualIdleMillis;
    private boolean shortIdle;
    private long lastHeard;
    private long activeUntil = Long.MIN_VALUE;
    private long probeAt = Timers.NEVER;
    private long pushAt = Timers.NEVER;
    private long peerGoneAt = Timers.NEVER;
    private int probes;
    private boolean due;
    private boolean unanswered;

    ProbeTimer(StreamEnvironment env) {
        this.env = env;
        this.usualIdleMillis = IDLE_MILLIS + env.random().nextLong(IDLE_MILLIS / 3);
        this.lastHeard = env.now();
    }

    /** Shortens the idle timeouts. A busy gateway may drop the peer's END, which is not retransmitted. */
    void expectSilentEnd() {
        shortIdle = true;
    }

    /** Probes at once, and gives the peer as long to answer as a message would. */
    void checkPeer() {
        pushAt = Math.min(pushAt, env.now());
        peerGoneAt = Math.min(peerGoneAt, env.now() + OutcomeDeadline.FAIL_AFTER_MILLIS);
    }

    boolean isDue() {
        return due;
    }

    long silentMillis() {
        return env.now() - lastHeard;
    }

    boolean isIdle() {
        return !due && silentMillis() >= SendScheduler.NACK_MILLIS;
    }

    /** Whether it has lately carried a message. */
    boolean isActive() {
        return env.now() < activeUntil;
    }

    long peerGoneAt() {
        return peerGoneAt;
    }

    long nextTimeout() {
        return env.sooner(env.sooner(env.sooner(peerGoneAt, probeAt), pushAt), lastHeard + idleMillis());
    }

    /** {@code quiet} means that nothing in flight or queued would elicit an ACK anyway. */
    void onTimeout(boolean quiet, boolean awaitsReceipt, long timeout) {
        long now = env.now();
        if (!quiet || !awaitsReceipt) {
            probeAt = Timers.NEVER;
        } else if (probeAt == Timers.NEVER) {
            probeAt = now + Math.max(timeout, Math.min(MAX_PROBE_GAP_MILLIS, timeout << Math.min(probes, 4)));
        }
        due |= now >= pushAt || (quiet && (unanswered || now >= probeAt || now >= lastHeard + idleMillis()));
        if (due && peerGoneAt == Timers.NEVER) peerGoneAt = now + (shortIdle ? SHORT_IDLE_MILLIS : PEER_GONE_MILLIS);
    }

    void onAsked(boolean withFragments) {
        if (withFragments) activeUntil = env.now() + ACTIVE_MILLIS;
        else probes++;
        due = false;
        unanswered = true;
        probeAt = Timers.NEVER;
        pushAt = Timers.NEVER;
    }

    void onAnswered() {
        shortIdle = false;
        unanswered = false;
    }

    void onHeard(boolean withFragments) {
        lastHeard = env.now();
        peerGoneAt = Timers.NEVER;
        if (withFragments) activeUntil = env.now() + ACTIVE_MILLIS;
    }

    void onDelivered() {
        probes = 0;
        probeAt = Timers.NEVER;
    }

    /** The peer has the current leases, so no push is needed. */
    void onLeasesConfirmed() {
        pushAt = Timers.NEVER;
    }

    /**
     * Schedules sending new reply leases if the stream is active, or the peer {@code mayLackAll}. Returns whether it did.
     */
    boolean onLeasesGone(List<Tunnel.Inbound> gone, boolean mayLackAll, boolean awaitsReceipt) {
        boolean active = awaitsReceipt || isActive();
        if (gone.isEmpty() || !(active || mayLackAll)) return false;
        long retiredBy = env.time().now() + RETIREMENT_MILLIS;
        boolean died = gone.stream().anyMatch(tunnel -> tunnel.lease().expiresAt() > retiredBy);
        long delay = active && died
                ? env.random().nextLong(awaitsReceipt ? 1 : PROMPT_PUSH_MILLIS)
                : (died ? 0 : UNHURRIED_PUSH_MILLIS) + env.random().nextLong(UNHURRIED_PUSH_MILLIS);
        pushAt = Math.min(pushAt, env.now() + delay);
        return true;
    }

    private long idleMillis() {
        return shortIdle ? SHORT_IDLE_MILLIS : usualIdleMillis;
    }
}
