package org.hollowmere.core.link;

import org.hollowmere.core.wire.Endpoint;

/** What a driver knows of the way by which its router's packets leave. */
public interface Carrier {
    /** Plain UDP, to anywhere. */
    Carrier UDP = new Carrier() {};

    /** False if a packet could not even leave for there just now, as from a machine that has only IPv6 to IPv4. */
    default boolean hasRouteTo(Endpoint relay) {
        return true;
    }
}
