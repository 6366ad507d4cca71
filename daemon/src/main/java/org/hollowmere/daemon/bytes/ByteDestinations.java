package org.hollowmere.daemon.bytes;

import java.util.random.RandomGenerator;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.flow.FairPool;
import org.hollowmere.core.router.RouterConfig;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.stream.memory.StreamPartitions;
import org.hollowmere.node.LocalMemory;
import org.hollowmere.node.Opener;
import org.hollowmere.node.Reactor;

/** Opens the destinations that speak in byte streams and datagrams, and bounds what they use together. */
public final class ByteDestinations {
    private static final int LEFT_FOR_OTHERS_ONE_IN = 8;

    private final Opener router;
    private final Reactor reactor;
    private final RandomGenerator random;
    private final boolean isPartitioned;
    private final int socketsOfPart;
    private final int socketsOfOneThatShares;
    private final Quota quota;
    private final FairPool<ByteDestination> calls;

    public ByteDestinations(Opener router, Reactor reactor, RandomGenerator random) {
        this(router, reactor, random, LocalMemory.SHIPPED.sockets(), LocalMemory.SHIPPED, RouterConfig.SHARED_MEMORY);
    }

    /** With a limit on addresses, each has sockets and memory of its own, and only throwaways share. */
    public ByteDestinations(
            Opener router, Reactor reactor, RandomGenerator random, int sockets, LocalMemory memory, int maxAddresses) {
        isPartitioned = maxAddresses != RouterConfig.SHARED_MEMORY;
        int shared = isPartitioned ? sockets / Math.max(maxAddresses + 1, Quota.ROUTER_SHARES) : sockets;
        socketsOfPart = (sockets - shared) / Math.max(1, maxAddresses);
        // An operator who lets addresses share has accepted that filling one may show at another.
        socketsOfOneThatShares =
                isPartitioned ? shared / Quota.ROUTER_SHARES : shared - shared / LEFT_FOR_OTHERS_ONE_IN;
        quota = Quota.forRouter(shared, memory.byteStreamWindows());
        calls = new FairPool<>(reactor::now, quota.maxStreams());
        this.router = router;
        this.reactor = reactor;
        this.random = random;
    }

    /** Opens a published destination, which others can look up. */
    public ByteDestination publish(Seed keys, ByteDestination.Listener listener) throws Refused {
        Quota own = isPartitioned
                ? Quota.fixed(socketsOfPart, StreamPartitions.WINDOW_BYTES)
                : quota.forDestination(socketsOfOneThatShares);
        FairPool<ByteDestination> pool = isPartitioned ? new FairPool<>(reactor::now, own.maxStreams()) : calls;
        return new ByteDestination(router, keys, true, listener, own, pool.group(), reactor);
    }

    /** Opens an unpublished destination with new keys. */
    public ByteDestination throwaway() throws Refused {
        return unpublished(newKeys(), new ByteDestination.Listener() {});
    }

    /** Opens a destination that nobody can look up, and that accepts no incoming connections. */
    public ByteDestination unpublished(Seed keys, ByteDestination.Listener listener) throws Refused {
        return new ByteDestination(
                router, keys, false, listener, quota.forDestination(socketsOfOneThatShares), calls.group(), reactor);
    }

    /** Whether any part of the daemon has these keys online. */
    public boolean isOpen(Seed keys) {
        return router.isOpen(keys);
    }

    public boolean isAtAddressLimit() {
        return router.isAtAddressLimit();
    }

    public Seed newKeys() {
        return Seed.generate(random);
    }
}
