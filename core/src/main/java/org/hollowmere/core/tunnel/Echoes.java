package org.hollowmere.core.tunnel;

import org.hollowmere.core.time.Timer;
import org.hollowmere.core.time.Timers;

/**
 * Times a tunnel, and shows that its hops carry cells: the far end answers an empty cell, or is asked for one. Unlike a
 * loop, this needs no other tunnel and blames no other, but a hostile far end can tell it from real traffic.
 */
final class Echoes {
    private static final long SLACK_MILLIS = 900;
    /** In a crowded network a late echo means nothing, and a replacement would be no quicker. */
    private static final long CROWDED_SLACK_MILLIS = 10_000;

    private static final long REST_MILLIS = 5_000;
    private static final long CROWDED_REST_MILLIS = 60_000;
    /** The quicker of two, since a resend on one link makes a tunnel look slow. */
    private static final int TIMED = 2;

    private static final int MISSES_TO_CONDEMN = 2;

    private final Timers timers;
    private final OwnTunnel tunnel;
    private final Timer timeout;
    private long roundTrip;
    private long sentAt;
    private long aliveAt;
    private int heard;
    private int misses;

    /** {@code buildMillis} stands in for the round trip until there is one; it is too long by its handshakes. */
    Echoes(Timers timers, OwnTunnel tunnel, long buildMillis) {
        this.timers = timers;
        this.tunnel = tunnel;
        this.timeout = timers.timer(this::onMissed);
        this.roundTrip = buildMillis;
    }

    long roundTripMillis() {
        return roundTrip;
    }

    void start() {
        send();
    }

    void check() {
        if (!timeout.isSet()
                && timers.now() - aliveAt >= (tunnel.pool.excusesDelay() ? CROWDED_REST_MILLIS : REST_MILLIS)) {
            send();
        }
    }

    void onEcho() {
        if (!timeout.isSet()) return;
        if (misses == 0) roundTrip = Math.min(roundTrip, timers.now() - sentAt);
        heard++;
        onAlive();
        if (heard == 1) tunnel.pool.onProven(tunnel);
        else tunnel.pool.onTimed();
        if (heard < TIMED && tunnel.isInService()) send();
    }

    /** Cells are moving, so an echo that is late is only behind them. */
    void onAlive() {
        if (heard == 0) return;
        aliveAt = timers.now();
        misses = 0;
        timeout.cancel();
    }

    void close() {
        timeout.cancel();
    }

    private void send() {
        sentAt = timers.now();
        timeout.after(2 * roundTrip
                + (tunnel.pool.excusesDelay() ? CROWDED_SLACK_MILLIS : SLACK_MILLIS << tunnel.pool.slowness()));

        tunnel.askForEcho();
    }

    /** One that has never carried anything gets no second chance: a restart may be waiting for it. */
    private void onMissed() {
        if (heard > 0 && ++misses < MISSES_TO_CONDEMN) {
            send();
        } else {
            tunnel.pool.onSilentTunnel();
            tunnel.circuit.blame();
            tunnel.onLost();
        }
    }
}
