package org.hollowmere.web.parity;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.link.DialBack;
import org.hollowmere.core.netdb.record.FloodfillPolicy;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.router.Destination;
import org.hollowmere.core.router.Instruments;
import org.hollowmere.core.router.Router;
import org.hollowmere.core.router.RouterConfig;
import org.hollowmere.core.router.RouterSetup;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.stream.Outcome;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.stream.Stream;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Internet;

/**
 * One seeded network in virtual time, with a hash of all its packets. It has public addresses and a source's profile, which a testnet on one machine has not.
 */
final class NetworkParity implements Destination.Listener {
    private static final long EPOCH = 1_800_000_000_000L;
    private static final int STEP_MILLIS = 20;
    private static final int FLOODFILLS = 6;
    private static final int RELAYS = 30;

    private final Crypto crypto = new SodiumCrypto();
    private final RandomGenerator random = new Seeded();
    private final Map<Endpoint, Router> routers = new LinkedHashMap<>();
    private final List<RouterInfo> cards = new ArrayList<>();
    private final ArrayDeque<Runnable> inFlight = new ArrayDeque<>();
    private final StringBuilder report = new StringBuilder();
    private byte[] hash = new byte[0];
    private long now;
    private int packets;
    private int delivered;

    String run() throws Refused {
        var seeds = new ArrayList<Seed>();
        for (int i = 0; i < RELAYS; i++) seeds.add(Seed.generate(random));
        for (int i = 0; i < FLOODFILLS; i++) cards.add(RouterInfo.introduction(seeds.get(i), endpoint(i), crypto));
        for (int i = 0; i < RELAYS; i++) {
            var policy = i < FLOODFILLS ? FloodfillPolicy.ALWAYS : FloodfillPolicy.NEVER;
            start(seeds.get(i), new RouterConfig(endpoint(i), Internet.PUBLIC, policy, 100_000, 256));
        }
        runFor(30_000);
        Destination host = start(
                        Seed.generate(random), RouterConfig.hiddenServer(endpoint(50), Internet.PUBLIC, 100_000, 256))
                .open(Seed.generate(random), true, this);
        Destination source = start(Seed.generate(random), RouterConfig.errand(endpoint(51), Internet.PUBLIC, 100_000))
                .open(Seed.generate(random), false, this);
        runFor(15_000);
        Stream stream = source.connect(host.address());
        for (int i = 0; i < 30; i++) {
            if (i == 10) List.of(7, 8, 9, 10).forEach(dead -> routers.remove(endpoint(dead)));
            if (stream.hasRoomFor(20_000)) stream.send(new Message(Bytes.random(random, 20_000)));
            runFor(1_000);
        }
        return report.toString();
    }

    private Router start(Seed identity, RouterConfig config) {
        var setup = new RouterSetup(
                config,
                identity,
                cards,
                new byte[0],
                crypto,
                random,
                (to, packet, length) -> post(config.endpoint(), to, Arrays.copyOf(packet, length)),
                Instruments.NONE);
        Router router = Router.start(setup, now, EPOCH + now);
        routers.put(config.endpoint(), router);
        return router;
    }

    private void post(Endpoint from, Endpoint to, byte[] packet) {
        hash = crypto.hash(hash, Bytes.of(now), Bytes.of(to.low()), packet);
        if (++packets % 101 == 0) return; // Lost.
        Endpoint source = DialBack.is(packet, packet.length) ? new Endpoint(from.high(), from.low(), 1_023) : from;
        inFlight.add(() -> {
            if (routers.containsKey(to)) routers.get(to).receive(source, packet, packet.length);
        });
    }

    private void runFor(long millis) {
        for (long end = now + millis; now < end; ) {
            routers.values().forEach(Router::finishTurn);
            now += STEP_MILLIS;
            routers.values().forEach(router -> router.advance(now, EPOCH + now));
            for (int waiting = inFlight.size(); waiting > 0; waiting--)
                inFlight.remove().run();
            if (now % 1_000 == 0) {
                report.append(now / 1_000 + " s: " + packets + " packets, " + delivered + " delivered, "
                        + HexFormat.of().formatHex(hash) + "\n");
            }
        }
    }

    private static Endpoint endpoint(int router) {
        return Endpoint.ipv4((0x2000 + router) << 16 | 1, 7117);
    }

    @Override
    public void onMessage(Stream stream, long seq, Message message, long deadline) {
        stream.ack(seq);
    }

    @Override
    public void onDelivered(Stream stream, long seq) {
        delivered++;
    }

    @Override
    public void onFailed(Stream stream, long seq, Outcome outcome, Reason reason) {}

    @Override
    public void onRoom(Stream stream) {}

    @Override
    public void onClosed(Stream stream, Reason reason) {}

    @Override
    public void onReady() {}

    @Override
    public void onPublished(long version) {}
}
