package org.hollowmere.core.router;

import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.CryptoWorkers;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.env.MemoryPlan;
import org.hollowmere.core.link.Carrier;
import org.hollowmere.core.link.PacketSink;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.wire.Internet;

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
        Carrier carrier,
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
                Carrier.UDP,
                instruments,
                CryptoWorkers.inPlace(crypto),
                MemoryPlan.SHIPPED.heapBytes());
    }

    public RouterSetup withWorkers(CryptoWorkers others) {
        return new RouterSetup(
                config,
                identity,
                bootstrap,
                savedPeers,
                crypto,
                random,
                network,
                carrier,
                instruments,
                others,
                heapBytes);
    }

    public RouterSetup withHeap(long bytes) {
        return new RouterSetup(
                config, identity, bootstrap, savedPeers, crypto, random, network, carrier, instruments, workers, bytes);
    }

    RouterSetup withBootstrap(List<RouterInfo> cards) {
        return new RouterSetup(
                config, identity, cards, savedPeers, crypto, random, network, carrier, instruments, workers, heapBytes);
    }

    RouterSetup withSavedPeers(byte[] peers) {
        return new RouterSetup(
                config, identity, bootstrap, peers, crypto, random, network, carrier, instruments, workers, heapBytes);
    }

    public RouterSetup withCarrier(Carrier other) {
        return new RouterSetup(
                config,
                identity,
                bootstrap,
                savedPeers,
                crypto,
                random,
                network,
                other,
                instruments,
                workers,
                heapBytes);
    }

    /** Whether any router that it could join through has an IPv6 address. */
    public static boolean namesIpv6(List<RouterInfo> bootstrap, byte[] savedPeers) {
        return Stream.concat(bootstrap.stream().map(RouterInfo::contact), SavedPeers.read(savedPeers).peers().stream())
                .anyMatch(peer -> !peer.endpoint().isIpv4());
    }

    public static boolean hasPublicPeers(byte[] savedPeers) {
        return SavedPeers.read(savedPeers).peers().stream().anyMatch(peer -> Internet.PUBLIC.mayDial(peer.endpoint()));
    }

    public MemoryPlan memory() {
        return new MemoryPlan(
                heapBytes,
                config.profile().isVisitor() && config.maxAddresses() == RouterConfig.SHARED_MEMORY,
                config.maxTunnels() == 0);
    }
}
