package org.hollowmere.core.stream;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.stream.IntStream;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.env.MemoryPlan;
import org.hollowmere.core.link.RouterId;
import org.hollowmere.core.stream.memory.StreamMemory;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.testing.Seeds;
import org.jspecify.annotations.Nullable;

/** Destinations joined by make-believe tunnels, in virtual time. A seed decides everything. */
final class FakeNetwork {
    static final long EPOCH = 1_800_000_000_000L;

    final Crypto crypto = new SodiumCrypto();
    final Random random;
    final List<RouterId> relays;
    final DeliveryLedger ledger = new DeliveryLedger(this);
    final Map<Address, FakeDestination> sites = new HashMap<>();
    final Map<Long, FakeTunnels.In> gateways = new HashMap<>();
    final Map<Long, FakeDestination> leaseHolders = new HashMap<>();
    final List<Wire> wire = new ArrayList<>();

    // Each of these is the chance that it happens to one datagram, or one lookup.
    double loss;
    double replay;
    double corruption;
    double falseNack;
    double lookupTimeout;

    /** What a lookup says of an address that is not published. */
    public Reason absence = Reason.NOT_FOUND;

    double staleLookup;

    /** As if every peer had just been measured as fast, for tests of what follows a surge that was accepted. */
    boolean admitsSurges;

    MemoryPlan plan = MemoryPlan.BASE;
    int jitterMillis = 5;
    int leastTunnelMillis = 100;
    int mostTunnelMillis = 300;
    int lookupMillis = 500;

    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::at).thenComparingLong(Event::order));
    final Timers clock = new Timers(0);
    private long now;
    private long order;

    /** A datagram as it was given to a tunnel. */
    record Wire(
            long at,
            FakeDestination from,
            @Nullable FakeDestination to,
            FakeTunnels.Out tunnel,
            RouterId gateway,
            int length) {}

    private record Event(long at, long order, Runnable action) {}

    FakeNetwork(long seed) {
        this(seed, 10_000);
    }

    FakeNetwork(long seed, int relayCount) {
        random = new Random(Seeds.of(seed));
        relays = IntStream.range(0, relayCount)
                .mapToObj(_ -> new RouterId(Bytes.random(random, 32)))
                .toList();
    }

    FakeDestination destination() {
        return add(newMemory());
    }

    /** Its search for a harder stamp finds nothing, and takes no real time. */
    FakeDestination destinationPayingAtMost(int effort) {
        InvocationHandler handler =
                (_, method, arguments) -> method.getName().equals("findStamp") && (int) arguments[1] > effort
                        ? arguments[3]
                        : method.invoke(crypto, arguments);
        FakeDestination destination = destination();
        destination.crypto =
                (Crypto) Proxy.newProxyInstance(Crypto.class.getClassLoader(), new Class<?>[] {Crypto.class}, handler);
        destination.restart();
        return destination;
    }

    /** A destination that shares the other's memory for streams, as on one router. */
    FakeDestination neighbourOf(FakeDestination other) {
        return add(other.memory);
    }

    StreamMemory newMemory() {
        return new StreamMemory(clock, plan);
    }

    FakeDestination add(StreamMemory memory) {
        var destination = new FakeDestination(this, memory);
        sites.put(destination.address, destination);
        return destination;
    }

    long now() {
        return now;
    }

    boolean chance(double probability) {
        return probability > 0 && random.nextDouble() < probability;
    }

    void after(long delay, Runnable action) {
        events.add(new Event(now + delay, order++, action));
    }

    void run(long millis) {
        long end = now + millis;
        while (!events.isEmpty() && events.element().at <= end) {
            Event event = events.remove();
            now = event.at;
            clock.advance(now);
            event.action.run();
        }
        now = end;
        clock.advance(now);
    }

    List<Wire> sentBy(FakeDestination destination, long since) {
        return wire.stream()
                .filter(datagram -> datagram.from.equals(destination) && datagram.at >= since)
                .toList();
    }
}
