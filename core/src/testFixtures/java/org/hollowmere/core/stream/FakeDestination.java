package org.hollowmere.core.stream;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.CryptoWorkers;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.env.Environment;
import org.hollowmere.core.garlic.LeaseSet;
import org.hollowmere.core.garlic.PreKey;
import org.hollowmere.core.garlic.PreKeys;
import org.hollowmere.core.garlic.Slot;
import org.hollowmere.core.stream.connection.Streams;
import org.hollowmere.core.stream.memory.StreamMemory;
import org.hollowmere.core.stream.schedule.LineAccount;
import org.hollowmere.core.time.NetworkTime;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.tunnel.client.Tunnel;
import org.jspecify.annotations.Nullable;

/** One destination in a {@link FakeNetwork}, with the router around it: its clocks, its lookups, its freezes and restarts. */
final class FakeDestination implements NetworkTime, Resolver {
    private static final long PROOF_MILLIS = 24_000;

    final Address address;
    StreamMemory memory;
    long clockError;
    long lagMillis;
    boolean synchronised = true;
    boolean mute;
    boolean published = true;
    Slot slot = Slot.SOLE;
    /** Its versions are then times, as a real publisher's are, so that peers can see that it has just started. */
    boolean statesItsStart;

    double uplinkDatagrams = 100_000;
    double gatewayDatagrams = 100_000;

    /** The datagrams that its inbound tunnels do not deliver. */
    Predicate<byte[]> heldBack = _ -> false;

    long gatewayQueueMillis = FakeTunnels.QUEUE_MILLIS;
    /** How long the application takes to acknowledge; negative for never. */
    long ackMillis = 1;

    /** From the next restart on, it takes the place of the {@link StreamApp}, which keeps every stream and message. */
    @Nullable
    StreamListener listener;

    /** From the next restart on. */
    Crypto crypto;

    int lookups;
    long lastAskedNewerThan;

    private final FakeNetwork world;
    private final Seed seed;
    private final TreeMap<Long, LeaseSet> publications = new TreeMap<>();
    private final ArrayDeque<Runnable> missed = new ArrayDeque<>();
    private @Nullable Life life;
    private int share = PreKey.FULL_SHARE;
    private long startedAt;
    private long frozenUntil;
    private long nextTimeout = Timers.NEVER;

    private record Life(
            long incarnation, Timers timers, PreKeys keys, FakeTunnels tunnels, Streams streams, StreamApp app) {}

    FakeDestination(FakeNetwork world, StreamMemory memory) {
        this.memory = memory;
        this.world = world;
        this.crypto = world.crypto;
        this.seed = Seed.generate(world.random);
        this.address = seed.address(world.crypto);
        restart();
    }

    Streams streams() {
        return life().streams;
    }

    FakeTunnels tunnels() {
        return life().tunnels;
    }

    StreamApp app() {
        return life().app;
    }

    /** Loses everything but the seed, without a word to anyone. */
    void restart() {
        if (life != null) {
            life.tunnels.close();
            life.app.onKilled();
            memory = world.newMemory();
        }
        missed.clear();
        startedAt = FakeNetwork.EPOCH + world.now() + clockError;
        frozenUntil = 0;
        var timers = new Timers(world.now());
        var keys = new PreKeys(world.crypto, world.random, timers, this::publish);
        var tunnels = new FakeTunnels(world, this, timers);
        var app = new StreamApp(world, this);
        long incarnation = world.random.nextLong();
        var streams = new Streams(
                new Environment(crypto, world.random, timers, this),
                CryptoWorkers.inPlace(crypto),
                memory,
                new LineAccount(),
                seed,
                incarnation,
                keys,
                tunnels,
                this,
                listener == null ? app : listener);
        life = new Life(incarnation, timers, keys, tunnels, streams, app);
        turn(this::publish);
    }

    void freeze(long millis) {
        frozenUntil = Math.max(frozenUntil, world.now() + millis);
        world.after(millis, () -> {
            while (!isFrozen() && !missed.isEmpty()) turn(missed.remove());
            if (!isFrozen()) turn(() -> {});
        });
    }

    boolean isFrozen() {
        return world.now() < frozenUntil;
    }

    long frozenUntil() {
        return frozenUntil;
    }

    void unsynchroniseClock(long millis) {
        synchronised = false;
        world.after(
                millis,
                () -> turn(() -> {
                    synchronised = true;
                    streams().onTimeSynchronised();
                }));
    }

    /** Runs {@code work} as one turn of the router's thread, now or when it thaws. */
    void turn(Runnable work) {
        if (isFrozen()) {
            missed.add(work);
            return;
        }
        life().timers.advance(world.now());
        work.run();
        long next = life().timers.run();
        if (next >= nextTimeout && nextTimeout > world.now()) return;
        nextTimeout = next;
        world.after(next - world.now(), () -> {
            if (nextTimeout == next) turn(() -> {});
        });
    }

    void publishShare(int newShare) {
        share = newShare;
        turn(this::publish);
    }

    void onTunnelsChanged() {
        turn(() -> {
            publish();
            streams().onTunnelsChanged();
        });
    }

    @Override
    public long lagMillis() {
        return lagMillis;
    }

    @Override
    public boolean isSynchronised() {
        return synchronised;
    }

    @Override
    public long now() {
        return FakeNetwork.EPOCH + world.now() + (synchronised ? clockError : -3_600_000);
    }

    @Override
    public void resolve(Address wanted, long newerThan, Answer answer) {
        lookups++;
        lastAskedNewerThan = newerThan;
        Life asker = life();
        world.after(
                world.lookupMillis,
                () -> turn(() -> {
                    if (life().incarnation != asker.incarnation) return;
                    FakeDestination target = world.sites.get(wanted);
                    if (!synchronised) answer.onFailed(Reason.NOT_READY);
                    else if (world.chance(world.lookupTimeout)) answer.onFailed(Reason.TIMEOUT);
                    else if (target == null || !target.published) answer.onFailed(world.absence);
                    else answer.onFound(target.leaseSet(world.chance(world.staleLookup) ? PROOF_MILLIS : 0));
                }));
    }

    LeaseSet leaseSet(long age) {
        Map.Entry<Long, LeaseSet> then = publications.floorEntry(world.now() - age);
        return (then == null ? publications.firstEntry() : then).getValue();
    }

    private void publish() {
        long version =
                publications.isEmpty() ? 1 : publications.lastEntry().getValue().version() + 1;
        if (statesItsStart) version = Math.max(version, startedAt + 1_000);
        var leases = tunnels().ins.stream().map(Tunnel.Inbound::lease).toList();
        PreKey key = life().keys.current();
        key = new PreKey(key.agreementPublic(), key.kemPublic(), key.effort(), Math.min(share, key.share()));
        publications.put(world.now(), new LeaseSet(version, life().incarnation, startedAt, key, leases, slot));
    }

    private Life life() {
        return requireNonNull(life);
    }
}
