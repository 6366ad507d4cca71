package org.hollowmere.core.tunnel.client;

import java.util.Arrays;
import org.hollowmere.core.time.RestartTimers;

/**
 * How late the relays are that some tunnels pass. Most tunnels pass one of the busiest few, so they can all be late
 * while most neighbours are not. Slow neighbours count only as far as most answers through tunnels bear them out, so
 * that a router's neighbours cannot change how its destinations behave. Each destination has its own, and no peer can
 * prompt what it measures, or that would show which destinations share a router.
 */
final class TunnelLateness {
    private static final int SAMPLES = 3;
    /** More than handshakes and a resend add to a round trip. */
    private static final long BEGINS_AT_MILLIS = 1_000;

    private final CircuitManager circuits;
    private final long[] samples = new long[SAMPLES];
    private int next;
    private long median;

    TunnelLateness(CircuitManager circuits) {
        this.circuits = circuits;
    }

    void onBuildEnded(Circuit circuit, TunnelObserver.BuildResult result) {
        if (result == TunnelObserver.BuildResult.BUILT || result == TunnelObserver.BuildResult.REFUSED)
            onAnswer(circuits.env().now() - circuit.startedAt - RestartTimers.BUILD_HEDGE_DELAY);
    }

    /** An answer to a build or a publication has come, so much later than through idle relays. */
    void onAnswer(long lateMillis) {
        samples[next] = lateMillis;
        next = (next + 1) % SAMPLES;
        long[] sorted = samples.clone();
        Arrays.sort(sorted);
        median = sorted[SAMPLES / 2];
    }

    /** For each link, or 0. */
    long millis() {
        long borneOut = median < BEGINS_AT_MILLIS ? 0 : Math.min(median, circuits.worstDelayMillis());
        return Math.max(circuits.latenessMillis(), borneOut);
    }
}
