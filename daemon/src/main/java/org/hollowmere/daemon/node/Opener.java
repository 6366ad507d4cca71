package org.hollowmere.daemon.node;

import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.router.Destination;
import org.hollowmere.core.stream.Refused;

/** {@link Destinations}, for parts whose tests supply their own network. */
public interface Opener {
    boolean isOpen(Seed keys);

    Destination open(Seed keys, boolean publish, Destination.Listener owner) throws Refused;
}
