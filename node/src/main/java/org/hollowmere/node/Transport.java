package org.hollowmere.node;

import java.io.Closeable;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import org.hollowmere.core.link.Carrier;
import org.hollowmere.core.link.PacketSink;
import org.hollowmere.core.wire.Endpoint;

/** How a router's packets come and go. All but {@link #close} is for the router's thread. */
public interface Transport extends PacketSink, Carrier, Closeable {
    @FunctionalInterface
    interface DeferredSink {
        /** {@code ageMillis} is the time since the kernel's receive timestamp. It is wrong if the wall clock was set. */
        void receive(Endpoint from, byte[] packet, int length, long ageMillis);
    }

    /** Where it listens. A wildcard says which families of addresses it serves, and port 0 that it has no port. */
    Endpoint endpoint();

    /** From now on, it has the loop run {@code onReadable} whenever there is something to {@link #drain}. */
    void attach(RouterLoop loop, Runnable onReadable) throws IOException;

    /** Delivers waiting packets, up to the limit for one turn. True if none is left. */
    boolean drain(PacketSink router) throws IOException;

    /** As {@link #drain}, for packets that were set aside so as not to wake the router. */
    default boolean drainDeferred(DeferredSink router) {
        return true;
    }

    /** Sends what it has buffered. Called at the end of each turn. */
    void flush();

    /** Why nothing can be sent just now, if it knows. It completes a sentence. */
    default Optional<String> trouble() {
        return Optional.empty();
    }

    /** To be shown beside the router's own. */
    Map<String, Long> counters();
}
