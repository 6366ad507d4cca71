package org.hollowmere.core.stream.schedule;

import java.util.HashMap;
import java.util.Map;
import org.hollowmere.core.flow.TokenBucket;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.time.Timer;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.tunnel.cell.Lease;
import org.hollowmere.core.tunnel.client.Tunnel;
import org.jspecify.annotations.Nullable;

/**
 * A transfer's first flight to a peer, which is paced and does not wait for the peer's windows to open (Jump Start, by Liu,
 * Allman, Jin and Wang). A round trip crosses fourteen links, so slow start would take longer than the longest message does.
 *
 * <p>Each tunnel and each lease has its own pace. That stripes the flight evenly over them, before anything is known of
 * their relays. See journal/decisions/long-messages.md.
 */
final class JumpStart {
    /** The longest message, with its headers and parity. */
    private static final int BYTES = Message.MAX_DATA / 4 * 5;

    /** A little over what an ordinary relay of 8 Mbit/s passes, so that it never stands idle, and its queue stays short. */
    private static final int DATAGRAMS_PER_SECOND = 1_200;

    /** On two routes, a message of 100 kB. */
    private static final int BURST = 60;

    private static final long PACE_MILLIS = 5;

    /** By then the windows have their measurements. */
    private static final long LASTS_MILLIS = 1_500;

    /** A path that was too narrow probably still is, for about so long. */
    private static final long PAUSE_MILLIS = 60_000;

    private final Timers timers;
    private final Timer wake;
    private final long endsAt;
    private final Map<Tunnel.Outbound, TokenBucket> byTunnel = new HashMap<>();
    private final Map<Long, TokenBucket> byLease = new HashMap<>();
    private int bytesLeft = BYTES;
    private long sentAt;
    private boolean answered;
    private long failedAt = Long.MIN_VALUE;

    /** @param onRoom runs soon after {@link #allows} was false for the pace */
    JumpStart(Timers timers, Runnable onRoom) {
        this.timers = timers;
        wake = timers.timer(onRoom);
        endsAt = timers.now() + LASTS_MILLIS;
        sentAt = timers.now();
    }

    /** Whether its datagrams may still be on their way, and nothing has gone wrong. */
    boolean isUnderWay() {
        return timers.now() < endsAt && failedAt == Long.MIN_VALUE;
    }

    /** Until the first answer, the windows know less than it does, and would let a burst take one route. */
    boolean overrulesWindows() {
        return !answered && bytesLeft > 0 && isUnderWay();
    }

    boolean allows(Tunnel.Outbound tunnel, Lease lease) {
        if (bytesLeft <= 0 || !isUnderWay()) return false;
        if (lease.wide() || (isDue(byTunnel.get(tunnel)) && isDue(byLease.get(lease.id())))) return true;
        wake.noLaterThan(timers.now() + PACE_MILLIS);
        return false;
    }

    void onSent(Tunnel.Outbound tunnel, Lease lease, int bytes) {
        sentAt = timers.now();
        if (!isUnderWay()) return;
        bytesLeft -= bytes;
        byTunnel.computeIfAbsent(tunnel, _ -> newPace()).take();
        byLease.computeIfAbsent(lease.id(), _ -> newPace()).take();
    }

    void onAnswered() {
        answered = true;
    }

    /** A gateway has had a long queue, or no room. */
    void onTooFast() {
        failedAt = timers.now();
        wake.noLaterThan(timers.now());
    }

    /** Only after a pause, since the windows of a transfer that goes on are ahead of any pace. */
    boolean mayBeRepeated() {
        return timers.now() >= sentAt + LASTS_MILLIS && timers.now() >= failedAt + PAUSE_MILLIS;
    }

    private TokenBucket newPace() {
        return new TokenBucket(timers, DATAGRAMS_PER_SECOND, BURST);
    }

    private static boolean isDue(@Nullable TokenBucket pace) {
        return pace == null || pace.has();
    }
}
