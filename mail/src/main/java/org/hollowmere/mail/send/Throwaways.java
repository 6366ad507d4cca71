package org.hollowmere.mail.send;

import java.time.Duration;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.time.Timer;
import org.hollowmere.node.RouterLoop;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.rpc.StreamNetwork;
import org.jspecify.annotations.Nullable;

/**
 * Opens the callers of all a router's senders. For ten minutes after each, it keeps an unused one ready, which saves the next first
 * contact the building of tunnels. For the router's thread.
 */
final class Throwaways implements Callers.Opener {
    /** Half of what the usual limit on tunnels allows. The rest is for applications. */
    private static final int DESTINATIONS_TO_SHARE_AT = 32;

    private static final long SPARE_MILLIS = Duration.ofMinutes(10).toMillis();

    private final RouterLoop loop;
    private final Timer unused;
    private @Nullable StreamNetwork spare;

    Throwaways(RouterLoop loop) {
        this.loop = loop;
        unused = loop.timer(() -> {
            if (spare != null) spare.close();
            spare = null;
        });
    }

    @Override
    public Callers.Caller open(boolean isNeeded) throws Refused {
        boolean hasRoom = loop.router().status().destinations().size() < DESTINATIONS_TO_SHARE_AT;
        if (spare == null && !isNeeded && !hasRoom) throw new Refused(Reason.NO_CAPACITY);
        StreamNetwork network = spare != null ? spare : openDestination();
        spare = null;
        try {
            if (hasRoom && !loop.router().sleep().isEnabled()) spare = openDestination();
            unused.after(SPARE_MILLIS);
        } catch (Refused _) {
            // The next one builds its own.
        }
        return new Callers.Caller(network, network::close);
    }

    private StreamNetwork openDestination() throws Refused {
        return new StreamNetwork(loop, Seed.generate(Platform.current().random()), null);
    }
}
