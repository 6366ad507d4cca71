package org.hollowmere.core.router;

import java.util.List;
import org.hollowmere.core.time.ExpiringMap;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.wire.Endpoint;

/**
 * Those to whom a source's or a desk's router has lately sent a packet, for whatever reason. One that did not answer
 * counts too, since it may have chosen not to, or its answer may have been lost.
 */
final class Witnesses {
    /** One that has seen nothing of the router for so long has little to match a call with. */
    private static final long REMEMBER_MILLIS = 600_000;

    /** Beyond this the oldest is forgotten. A router saves 255 peers. */
    private static final int MAX_REMEMBERED = 1_024;

    private final ExpiringMap<Endpoint, Boolean> sentTo;

    Witnesses(Timers timers) {
        sentTo = new ExpiringMap<>(timers, REMEMBER_MILLIS, MAX_REMEMBERED);
    }

    void onSending(Endpoint to) {
        sentTo.put(to, true);
    }

    List<Endpoint> all() {
        return sentTo.keys();
    }
}
