package org.hollowmere.lab.load;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.link.PacketSink;
import org.hollowmere.core.netdb.record.FloodfillPolicy;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.router.Instruments;
import org.hollowmere.core.router.Router;
import org.hollowmere.core.router.RouterConfig;
import org.hollowmere.core.router.RouterSetup;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Internet;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.node.KeystreamRandom;
import org.jspecify.annotations.Nullable;

/** A network of whole routers in one {@link PeerPool}, for the measured router to join. */
final class InProcessNetwork implements AutoCloseable, Instruments {
    private static final int INTRODUCERS = 8;
    private static final int UP_KBIT = 100_000;
    private static final long JOIN_GAP_MILLIS = 40;
    private static final long SETTLE_MILLIS = 10_000;

    private final List<RouterInfo> introducers = new ArrayList<>();
    private final Map<ByteBuffer, RouterInfo> checked = new ConcurrentHashMap<>();
    private final PeerPool peerPool;

    /** Returns once it has formed. */
    InProcessNetwork(int floodfills, int others, int threads) throws IOException, InterruptedException, Malformed {
        peerPool = new PeerPool(threads);
        for (int i = 0; i < floodfills + others; i++) {
            boolean floodfill = i < floodfills;
            peerPool.add(i * JOIN_GAP_MILLIS, (crypto, at, network) -> new Resident(crypto, at, network, floodfill));
        }
        peerPool.start();
        Thread.sleep((floodfills + others) * JOIN_GAP_MILLIS + SETTLE_MILLIS);
    }

    Path writeBootstrap(Path file) throws IOException {
        return Files.write(
                file, introducers.stream().map(RouterInfo::revealText).toList());
    }

    /**
     * The routers share the router infos that one of them has verified, or thousands would spend minutes on signatures.
     */
    @Override
    public RouterInfo readRouterInfo(byte[] bytes, boolean passedBefore, Crypto crypto) throws Malformed {
        RouterInfo routerInfo = checked.get(ByteBuffer.wrap(bytes));
        if (routerInfo == null) {
            routerInfo = RouterInfo.read(bytes, crypto);
            checked.put(ByteBuffer.wrap(bytes), routerInfo);
        }
        return routerInfo;
    }

    @Override
    public void close() throws IOException {
        peerPool.close();
    }

    /** Its router starts in its first loop iteration. */
    private final class Resident implements PeerPool.Member {
        private final RouterSetup setup;
        private @Nullable Router router;

        Resident(Crypto crypto, Endpoint endpoint, PacketSink network, boolean floodfill) {
            var random = new KeystreamRandom(crypto);
            Seed identity = Seed.generate(random);
            var config = new RouterConfig(
                    endpoint,
                    Internet.TESTNET,
                    floodfill ? FloodfillPolicy.ALWAYS : FloodfillPolicy.NEVER,
                    UP_KBIT,
                    RouterConfig.DEFAULT_MAX_TUNNELS);
            if (introducers.size() < INTRODUCERS) introducers.add(RouterInfo.introduction(identity, endpoint, crypto));
            setup = new RouterSetup(
                    config, identity, introducers, new byte[0], crypto, random, network, InProcessNetwork.this);
        }

        @Override
        public void advance(long now) {
            if (router == null) router = Router.start(setup, now, System.currentTimeMillis());
            router.advance(now, System.currentTimeMillis());
        }

        @Override
        public void receive(Endpoint from, byte[] packet, int length) {
            requireNonNull(router).receive(from, packet, length);
        }

        @Override
        public long finishTurn() {
            return requireNonNull(router).finishTurn();
        }
    }
}
