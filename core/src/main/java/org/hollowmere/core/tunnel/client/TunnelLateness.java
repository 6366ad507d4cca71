package org.hollowmere.core.tunnel.client;

import java.util.Arrays;
import org.hollowmere.core.link.Links;

/**
 * How late the relays are that a router's tunnels pass. Most tunnels pass one of the busiest few, so they can all be late
 * while most neighbours are not. Slow neighbours count only as far as most answers through tunnels bear them out, so
 * neither a few relays nor a few floodfills can cause it.
 */
final class TunnelLateness {
    private static final int SAMPLES = 7;
    /** More than handshakes and a resend add to a round trip. */
    private static final long BEGINS_AT_MILLIS = 1_000;

    private final Links links;
    private final long[] samples = new long[SAMPLES];
    private int next;
    private long median;

    TunnelLateness(Links links) {
        this.links = links;
    }

    /** An answer to a build or a request has come, so much later than through idle relays. */
    void onAnswer(long lateMillis) {
        samples[next] = lateMillis;
        next = (next + 1) % SAMPLES;
        long[] sorted = samples.clone();
        Arrays.sort(sorted);
        median = sorted[SAMPLES / 2];
    }

    /** For each link, or 0. */
    long millis() {
        long borneOut = median < BEGINS_AT_MILLIS ? 0 : Math.min(median, links.worstDelayMillis());
        return Math.max(links.latenessMillis(), borneOut);
    }
}
