package org.hollowmere.core.router;

import java.util.List;
import java.util.random.RandomGenerator;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.CryptoWorkers;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.env.MemoryPlan;
import org.hollowmere.core.link.PacketSink;
import org.hollowmere.core.netdb.record.RouterInfo;

/**
 * Everything that a driver gives a router.
 *
 * @param savedPeers an earlier {@link Router#savedPeers()}, or no bytes; damaged ones are ignored
 * @param random must be a secure generator, except in a simulation
 * @param instruments {@link Instruments#NONE}, except in the lab
 */
public record RouterSetup(
        RouterConfig config,
        Seed identity,
        List<RouterInfo> bootstrap,
        byte[] savedPeers,
        Crypto crypto,
        RandomGenerator random,
        PacketSink network,
        Instruments instruments,
        CryptoWorkers workers,
        long heapBytes) {

    /** For a driver with no worker threads, and no heap of its own. */
    public RouterSetup(
            RouterConfig config,
            Seed identity,
            List<RouterInfo> bootstrap,
            byte[] savedPeers,
            Crypto crypto,
            RandomGenerator random,
            PacketSink network,
            Instruments instruments) {
        this(
                config,
                identity,
                bootstrap,
                savedPeers,
                crypto,
                random,
                network,
                instruments,
                CryptoWorkers.inPlace(crypto),
                MemoryPlan.SHIPPED.heapBytes());
    }

    public RouterSetup withWorkers(CryptoWorkers others) {
        return new RouterSetup(
                config, identity, bootstrap, savedPeers, crypto, random, network, instruments, others, heapBytes);
    }

    public RouterSetup withHeap(long bytes) {
        return new RouterSetup(
                config, identity, bootstrap, savedPeers, crypto, random, network, instruments, workers, bytes);
    }

    public MemoryPlan memory() {
        return new MemoryPlan(
                heapBytes, config.profile().isVisitor() && config.maxAddresses() == RouterConfig.SHARED_MEMORY);
    }
}
