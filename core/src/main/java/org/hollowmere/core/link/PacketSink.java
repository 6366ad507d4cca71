package org.hollowmere.core.link;

import org.hollowmere.core.wire.Endpoint;

/** Where a router's UDP packets go. The bytes are valid only during the call. */
@FunctionalInterface
public interface PacketSink {
    /** On its way to the network, a {@link DialBack} must leave from a new port. */
    void send(Endpoint to, byte[] packet, int length);
}
