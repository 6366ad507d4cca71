package org.hollowmere.core.tunnel;

import org.hollowmere.core.time.Timer;

/**
 * Draws a destination's gateways again, a while after it has lost an inbound tunnel in a very small network. There the
 * first replacements are often the very relays that a peer has used as guards while it tried the dead lease, so that it
 * may not use them for that message. It cannot say so without naming its guards, and must not be able to make us
 * rebuild.
 */
final class Redraw {
    /** With more relays than this, new gateways are hardly ever all among a peer's few guards. */
    private static final int MOST_RELAYS = 32;
    /** The first comes after the peer has given up on the dead lease, and the last before its message fails. */
    private static final long EVERY_MILLIS = 15_000;

    private static final int DRAWS = 2;

    private final TunnelPool pool;
    private final Circuits circuits;
    private final Lane inbound;
    private final Timer timer;
    private int drawsLeft;

    Redraw(TunnelPool pool, Circuits circuits, Lane inbound) {
        this.pool = pool;
        this.circuits = circuits;
        this.inbound = inbound;
        this.timer = circuits.essentials().timers().timer(this::draw);
    }

    void onInboundLost() {
        if (circuits.knownRelays() > MOST_RELAYS) return;
        drawsLeft = DRAWS;
        if (!timer.isSet()) schedule();
    }

    void close() {
        timer.cancel();
    }

    private void draw() {
        if (--drawsLeft > 0) schedule();
        if (pool.isRationed() || circuits.areScarce()) return; // Others need the room more.
        inbound.inUse().stream().limit(Demand.LEAST_TUNNELS).forEach(inbound::replace);
    }

    private void schedule() {
        timer.after(circuits.essentials().jitter(EVERY_MILLIS));
    }
}
