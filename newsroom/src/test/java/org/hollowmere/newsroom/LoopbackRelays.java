package org.hollowmere.newsroom;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.netdb.record.FloodfillPolicy;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.router.RouterConfig;
import org.hollowmere.core.router.RouterStatus;
import org.hollowmere.core.tunnel.path.RelayRoles;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Internet;
import org.hollowmere.newsroom.rpc.BootstrapOptions;
import org.hollowmere.node.RouterBuilder;
import org.hollowmere.node.RouterLoop;
import org.hollowmere.node.UdpSocket;
import org.hollowmere.store.platform.Futures;

/** Real floodfills in this process. Each has an address of its own, since on one machine no call is refused. */
final class LoopbackRelays implements AutoCloseable {
    private static final int UP_KBIT = 10_000;

    private final List<RouterInfo> cards = new ArrayList<>();
    private final List<RouterLoop> loops = new ArrayList<>();

    /** Returns when all know each other. */
    LoopbackRelays(int count) throws IOException {
        var sockets = new ArrayList<UdpSocket>();
        var seeds = new ArrayList<Seed>();
        for (int i = 0; i < count; i++) {
            sockets.add(UdpSocket.bind(new InetSocketAddress("127.0.0." + (i + 2), 0)));
            Endpoint endpoint = UdpSocket.endpointOf(sockets.getLast().address());
            seeds.add(Seed.generate(new SecureRandom()));
            cards.add(RouterInfo.introduction(seeds.getLast(), endpoint, new SodiumCrypto()));
        }
        for (int i = 0; i < count; i++)
            start(sockets.get(i), seeds.get(i), cards.get(i).contact().endpoint());
        for (RouterLoop loop : loops) {
            while (!knowsAll(Futures.await(loop.submit(loop.router()::status)))) Futures.sleep(Duration.ofMillis(100));
        }
    }

    /** By position. The lowest third are guards, and the highest third far ends. */
    BootstrapOptions cards(int... ranks) {
        List<String> chosen =
                IntStream.of(ranks).mapToObj(rank -> card(rank).revealText()).toList();
        return new BootstrapOptions(chosen, true, UP_KBIT);
    }

    Endpoint endpoint(int rank) {
        return card(rank).contact().endpoint();
    }

    private RouterInfo card(int rank) {
        List<Contact> contacts = cards.stream().map(RouterInfo::contact).toList();
        List<Contact> lowestFirst = RelayRoles.unlikelyFarEnds(contacts, contacts.size(), Internet.TESTNET);
        return cards.get(contacts.indexOf(lowestFirst.get(rank)));
    }

    @Override
    public void close() {
        loops.forEach(RouterLoop::stop);
        loops.forEach(loop -> loop.stopped().join());
    }

    private boolean knowsAll(RouterStatus status) {
        return status.knownFloodfills() == cards.size() && status.clockSynchronised();
    }

    private void start(UdpSocket socket, Seed seed, Endpoint endpoint) throws IOException {
        Crypto crypto = new SodiumCrypto(); // It belongs to one thread.
        var config = new RouterConfig(
                endpoint, Internet.TESTNET, FloodfillPolicy.ALWAYS, UP_KBIT, RouterConfig.DEFAULT_MAX_TUNNELS);
        RouterLoop loop = new RouterBuilder(crypto)
                .identity(seed)
                .joinThrough(cards, new byte[0])
                .build(socket, _ -> config);
        loops.add(loop);
        loop.start();
    }
}
