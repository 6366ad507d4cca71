package org.hollowmere.core.stream;

import java.util.function.Consumer;
import org.hollowmere.core.flow.FairQueue;
import org.hollowmere.core.flow.RateController;
import org.hollowmere.core.time.RestartTimers;
import org.hollowmere.core.time.Timer;
import org.hollowmere.core.tunnel.cell.Lease;
import org.jspecify.annotations.Nullable;

/** What a destination's streams to one address share: one flow in the fair queue, and one rate, as in RFC 3124. */
final class PeerFlow {
    /** In bytes a second. About one datagram. */
    private static final double MIN_RATE = 1_000;

    /** In bytes a second. Enough for interactive use. */
    private static final double FIRST_RATE = 8_000;

    /** About the time that a busy destination needs to build and publish more tunnels. */
    private static final long DOUBLING_MILLIS = 3_000;

    private static final long OVERFLOW_MEMORY_MILLIS = 10_000;

    final FairQueue.Flow<PeerFlow> flow = new FairQueue.Flow<>(this);

    /** Reduced when the peer's gateways send BUSY to an established stream. */
    final RateController rate;

    final AdmissionWindow window;

    /** Fires when the rate allows the next datagram. */
    final Timer paced;

    final ReadyQueue ready;

    /** When it last had a turn at a rate that the transfers to all peers share. */
    long lastTransferAt = Long.MIN_VALUE;

    /** Where the last fragments went. */
    @Nullable
    Lease lastLease;

    private final StreamEnvironment env;
    private long overflowedAt = Long.MIN_VALUE;
    private long lookupTurnAt = Long.MIN_VALUE;
    private long foundAt = Long.MIN_VALUE;
    private long foundVersion;
    private long nextReportAt = Long.MIN_VALUE;

    PeerFlow(StreamEnvironment env, StreamRtt roundTrips, Consumer<PeerFlow> onSendable) {
        this.env = env;
        this.ready = new ReadyQueue(env.timers(), roundTrips);
        this.rate = new RateController(env.timers(), MIN_RATE, FIRST_RATE, DOUBLING_MILLIS);
        this.window = new AdmissionWindow(env.timers());
        this.paced = env.timers().timer(() -> onSendable.accept(this));
    }

    /** Reacts at most once a round trip, since NACKs within one concern the same burst. A transfer's window handles its own. */
    void onBusy(long waitMillis, long tunnelRoundTrip) {
        if (env.now() < nextReportAt || isOverflowing()) return;
        nextReportAt = env.now() + tunnelRoundTrip + Math.min(waitMillis, tunnelRoundTrip);
        rate.onCongestion(waitMillis);
    }

    /** A gateway was busy for a stream with much in flight. */
    void onOverflow() {
        overflowedAt = env.now();
    }

    /** Whether a transfer to this peer is filling its gateways. Its window overflows them every few round trips. */
    boolean isOverflowing() {
        return env.now() < overflowedAt + OVERFLOW_MEMORY_MILLIS;
    }

    /** Allows an occasional lookup of this peer even when the retry budget is empty. */
    boolean takeLookupTurn() {
        if (env.now() < lookupTurnAt) return false;
        lookupTurnAt = env.now() + RestartTimers.MAX_LOOKUP_PAUSE;
        return true;
    }

    void onFound(long version) {
        foundVersion = version;
        foundAt = env.now();
    }

    /** Whether a lookup has found a version above {@code newerThan} after that time, so that the cache has it. */
    boolean wasFoundAfter(long time, long newerThan) {
        return foundAt > time && foundVersion > newerThan;
    }

    long lookupTurnAt() {
        return lookupTurnAt;
    }
}
