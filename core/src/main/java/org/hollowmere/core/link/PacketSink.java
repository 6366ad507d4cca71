package org.hollowmere.core.link;

import org.hollowmere.core.wire.Endpoint;

/** Where a router's UDP packets go. The bytes are valid only during the call. */
@FunctionalInterface
public interface PacketSink {
    /** No packet is longer. */
    int MAX_PACKET = Packets.MAX_SIZE;

    /**
     * A packet of at most this length must leave after all that were sent before it, and before all later ones,
     * whatever their addresses. Pings measure the uplink by the time that the packets between them take.
     */
    int MAX_PING = Packets.BARE_SIZE + AckTracker.WINDOW / Byte.SIZE;

    /** On its way to the network, a {@link DialBack} must leave from a new port. */
    void send(Endpoint to, byte[] packet, int length);
}
