package org.hollowmere.node;

import org.hollowmere.core.link.PacketSink;
import org.hollowmere.core.router.Instruments;

/**
 * Lets the lab inject faults into a real router, by interposing between the router and its socket and wall clock. A
 * shipped router runs with {@link #NONE}, and any other harness is refused outside a testnet. The sinks are called on
 * the router's thread, and must call the ones that they wrap on it too; {@link RouterLoop#after} delays a packet.
 */
public interface Harness {
    Harness NONE = new Harness() {};

    default Instruments instruments() {
        return Instruments.NONE;
    }

    /** Whether to run as a router with no options does on a real network. On a testnet it would be a relay. */
    default boolean isUnlisted() {
        return false;
    }

    /** Unix milliseconds, as this machine believes them. Called from any thread. */
    default long wallClock() {
        return System.currentTimeMillis();
    }

    /** Wraps the sink for outgoing packets; the endpoint is the receiver's. */
    default PacketSink outgoing(PacketSink socket, RouterLoop loop) {
        return socket;
    }

    /** Wraps the sink for incoming packets; the endpoint is the sender's. */
    default PacketSink incoming(PacketSink router, RouterLoop loop) {
        return router;
    }
}
