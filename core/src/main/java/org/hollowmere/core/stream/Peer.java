package org.hollowmere.core.stream;

import java.util.LinkedHashMap;
import java.util.function.Consumer;
import org.hollowmere.core.time.Timer;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.tunnel.RateController;

/** What a destination's streams to one address share: one flow in the fair queue, and one rate (RFC 3124). */
final class Peer {
    /** In bytes a second: one parcel. */
    private static final double MIN_RATE = 1_000;

    /** A lively conversation. */
    private static final double FIRST_RATE = 8_000;

    /** About the time that a busy destination needs to build and publish more tunnels. */
    private static final long DOUBLING_MILLIS = 3_000;

    /** Answers the reports of the peer's gateways. */
    final RateController rate;

    /** Rings when the rate allows the next parcel. */
    final Timer paced;

    /** The streams that have pieces to send, the next to be served first, and since when each has waited. */
    final LinkedHashMap<Courier, Long> ready = new LinkedHashMap<>(2);

    private final Timers timers;
    private long nextReportAt = Long.MIN_VALUE;

    Peer(Timers timers, Consumer<Peer> onSendable) {
        this.timers = timers;
        this.rate = new RateController(timers, MIN_RATE, FIRST_RATE, DOUBLING_MILLIS);
        this.paced = timers.timer(() -> onSendable.accept(this));
    }

    /** Bounces come a tunnel's round trip after their parcels, so those within one are about the same traffic. */
    void onBusy(long waitMillis, long tunnelRoundTrip) {
        if (timers.now() < nextReportAt) return;
        nextReportAt = timers.now() + tunnelRoundTrip + Math.min(waitMillis, tunnelRoundTrip);
        rate.onCongestion(waitMillis);
    }

    /** How long another stream would wait behind those that are there. */
    long waitMillis() {
        return rate.delayMillis()
                + (ready.isEmpty() ? 0 : timers.now() - ready.firstEntry().getValue());
    }
}
