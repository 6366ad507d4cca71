package org.hollowmere.node;

import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.router.Destination;
import org.hollowmere.core.stream.Refused;

/** {@link Destinations}, for parts whose tests supply their own network. */
public interface Opener {
    /** Only an owner of this type is shown streams of the kind {@link StreamKind#BYTES}. */
    interface ByteStreamListener extends Destination.Listener {}

    boolean isOpen(Seed keys);

    /** Whether it is the limit on addresses, and not that on tunnels, that would refuse another published one. */
    default boolean isAtAddressLimit() {
        return false;
    }

    Destination open(Seed keys, boolean publish, Destination.Listener owner) throws Refused;
}
