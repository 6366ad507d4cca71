package org.hollowmere.core.tunnel;

import org.hollowmere.core.time.Timer;

/**
 * Draws a destination's gateways once more, a while after it has lost an inbound tunnel in a very small network. There the
 * first replacements are often the very relays that a peer has used as guards while it tried the dead lease, so that it may
 * not use them for that message. It cannot say so without naming its guards, and must not be able to make us rebuild.
 */
final class Redraw {
    /** With more relays than this, new gateways are hardly ever all among a peer's few guards. */
    private static final int MOST_RELAYS = 32;
    /** After the peer has given up on the dead lease, and well before its message fails. */
    private static final long AFTER_MILLIS = 15_000;

    private final Circuits circuits;
    private final Timer timer;

    Redraw(TunnelPool pool, Circuits circuits, Lane inbound) {
        this.circuits = circuits;
        this.timer = circuits.essentials().timers().timer(() -> {
            if (pool.isCrowded() || circuits.areScarce()) return; // Others need the room more.
            inbound.inUse().stream().limit(Demand.LEAST_TUNNELS).forEach(inbound::replace);
        });
    }

    void onInboundLost() {
        if (timer.isSet() || circuits.areScarce() || circuits.knownRelays() > MOST_RELAYS) return;
        timer.after(circuits.essentials().jitter(AFTER_MILLIS));
    }

    void close() {
        timer.cancel();
    }
}
