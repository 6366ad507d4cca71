package org.hollowmere.lab.transfer;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.router.Destination;
import org.hollowmere.core.router.Router;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.stream.Outcome;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.stream.Stream;
import org.hollowmere.lab.sim.Script;
import org.jspecify.annotations.Nullable;

/** Two new addresses of simulated routers. The receiver checks each message, and acknowledges it at once. */
final class SimulatedPair {
    private final Cast.Pair pair;
    private final Script.Routers routers;
    private final LongSupplier clock;
    private final List<SimulatedStream> streams = new ArrayList<>();
    private @Nullable Destination from;
    private @Nullable Destination to;
    private @Nullable String failure;

    SimulatedPair(Cast.Pair pair, Script.Routers routers, LongSupplier clock, RandomGenerator random) {
        this.pair = pair;
        this.routers = routers;
        this.clock = clock;
        routers.execute(pair.sender(), router -> from = open(router, Seed.generate(random), false));
        routers.execute(pair.receiver(), router -> to = open(router, Seed.generate(random), true));
    }

    /** Its streams share their tunnels. The receiver tells them apart by their first messages, so those must differ. */
    SimulatedStream newStream() {
        streams.add(new SimulatedStream(this, clock));
        return streams.getLast();
    }

    boolean isReady() {
        return from != null && from.isReady() && to != null && to.isReady();
    }

    @Nullable
    String failure() {
        return failure;
    }

    void close() {
        routers.execute(pair.sender(), _ -> Optional.ofNullable(from).ifPresent(Destination::close));
        routers.execute(pair.receiver(), _ -> Optional.ofNullable(to).ifPresent(Destination::close));
    }

    Stream connect() throws Refused {
        return Objects.requireNonNull(from).connect(Objects.requireNonNull(to).address());
    }

    void flushSoon() {
        routers.execute(pair.sender(), _ -> flush());
    }

    private void flush() {
        try {
            for (SimulatedStream stream : streams) stream.flush();
        } catch (Refused refused) {
            failure = refused.reason().code();
        }
    }

    private @Nullable Destination open(Router router, Seed keys, boolean publish) {
        try {
            return router.open(keys, publish, new Events());
        } catch (Refused refused) {
            failure = refused.reason().code();
            return null;
        }
    }

    private final class Events implements Destination.Listener {
        @Override
        public void onReady() {}

        @Override
        public void onPublished(long version) {}

        @Override
        public void onMessage(Stream incoming, long seq, Message message, long deadline) {
            if (streams.stream().noneMatch(stream -> stream.receive(incoming, message))) failure = "wrong bytes";
            incoming.ack(seq);
        }

        @Override
        public void onDelivered(Stream outgoing, long seq) {
            streams.forEach(stream -> stream.onDelivered(outgoing));
        }

        @Override
        public void onFailed(Stream outgoing, long seq, Outcome outcome, Reason reason) {
            failure = reason.code();
        }

        @Override
        public void onRoom(Stream outgoing) {
            flush();
        }

        @Override
        public void onClosed(Stream either, Reason reason) {
            failure = reason.code();
        }
    }
}
