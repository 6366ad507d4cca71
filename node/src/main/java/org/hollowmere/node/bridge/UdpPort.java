package org.hollowmere.node.bridge;

import java.io.IOException;
import java.util.function.BiConsumer;
import org.hollowmere.core.link.PacketSink;
import org.hollowmere.core.wire.Endpoint;

/** The port from which a bridge sends one client's packets. */
interface UdpPort extends PacketSink {
    @FunctionalInterface
    interface Opener {
        /** If the preferred port is in use, it takes another. */
        UdpPort open(int preferred, BiConsumer<Endpoint, byte[]> receiver) throws IOException;
    }

    void close();
}
