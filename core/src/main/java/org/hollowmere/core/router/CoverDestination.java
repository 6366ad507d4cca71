package org.hollowmere.core.router;

import java.util.random.RandomGenerator;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.stream.Outcome;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Owns a destination that only has tunnels. Nobody knows its address, so nothing happens to it. */
final class CoverDestination implements Destination.Listener {
    private CoverDestination() {}

    /** Null if the router may have no tunnels. */
    static @Nullable Destination openOn(Router router, RandomGenerator random) {
        try {
            return router.open(Seed.generate(random), false, new CoverDestination());
        } catch (Refused _) {
            return null;
        }
    }

    @Override
    public void onReady() {}

    @Override
    public void onPublished(long version) {}

    @Override
    public void onMessage(Stream stream, long seq, Message message, long deadline) {}

    @Override
    public void onDelivered(Stream stream, long seq) {}

    @Override
    public void onFailed(Stream stream, long seq, Outcome outcome, Reason reason) {}

    @Override
    public void onRoom(Stream stream) {}

    @Override
    public void onClosed(Stream stream, Reason reason) {}
}
