package org.hollowmere.fuzz;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.link.DialBack;
import org.hollowmere.core.link.PacketSink;
import org.hollowmere.core.netdb.record.FloodfillPolicy;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.router.Destination;
import org.hollowmere.core.router.Instruments;
import org.hollowmere.core.router.Router;
import org.hollowmere.core.router.RouterConfig;
import org.hollowmere.core.router.RouterSetup;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Internet;

/** A small network: whole routers, in virtual time, with {@link ClearCrypto}. */
public final class InProcessNetwork {
    private static final int FLOODFILLS = 3;
    private static final int ROUTERS = 9;
    private static final long STEP_MILLIS = 25;

    public final Crypto crypto = new ClearCrypto();
    public final SplittableRandom random = new SplittableRandom(1);
    public final List<Router> routers = new ArrayList<>();
    public final List<RouterInfo> floodfills = new ArrayList<>();

    /** Sees each packet as it arrives, wherever that is, and may change it. */
    public Consumer<Packet> tap = _ -> {};

    private final Map<Endpoint, Router> byEndpoint = new HashMap<>();
    private final ArrayDeque<Packet> inFlight = new ArrayDeque<>();
    private long now;

    public record Packet(Endpoint from, Endpoint to, byte[] bytes) {}

    public InProcessNetwork() {
        var seeds = new ArrayList<Seed>();
        for (int i = 0; i < ROUTERS; i++) seeds.add(Seed.generate(random));
        for (int i = 0; i < FLOODFILLS; i++) floodfills.add(RouterInfo.introduction(seeds.get(i), endpoint(i), crypto));
        for (int i = 0; i < ROUTERS; i++) {
            var config = new RouterConfig(
                    endpoint(i),
                    Internet.PUBLIC,
                    i < FLOODFILLS ? FloodfillPolicy.ALWAYS : FloodfillPolicy.NEVER,
                    100_000,
                    64);
            var setup = new RouterSetup(
                    config,
                    seeds.get(i),
                    floodfills,
                    new byte[0],
                    crypto,
                    random.split(),
                    lineFrom(endpoint(i)),
                    Instruments.NONE);
            routers.add(Router.start(setup, now, Clock.EPOCH));
            byEndpoint.put(endpoint(i), routers.getLast());
        }
    }

    public static Endpoint endpoint(int subnet) {
        return Endpoint.ipv4((0x2000 + subnet) << 16 | 1, 7117);
    }

    public PacketSink lineFrom(Endpoint from) {
        var newPort = new Endpoint(from.high(), from.low(), from.port() + 1);
        return (to, packet, length) -> inFlight.add(
                new Packet(DialBack.is(packet, length) ? newPort : from, to, Arrays.copyOf(packet, length)));
    }

    /** A new destination on this router, once it is ready. */
    public Destination host(int router) throws Refused {
        Destination destination = routers.get(router).open(Seed.generate(random), true, new Echo());
        for (long end = now + 120_000; !destination.isReady(); step(4 * STEP_MILLIS)) {
            if (now > end) throw new AssertionError("the network does not work");
        }
        return destination;
    }

    public long now() {
        return now;
    }

    public void step() {
        step(STEP_MILLIS);
    }

    private void step(long millis) {
        now += millis;
        for (Router router : routers) router.advance(now, Clock.EPOCH + now);
        for (int waiting = inFlight.size(); waiting > 0; waiting--) {
            Packet packet = inFlight.remove();
            tap.accept(packet);
            Router router = byEndpoint.get(packet.to);
            if (router != null) router.receive(packet.from, packet.bytes, packet.bytes.length);
        }
        routers.forEach(Router::finishTurn);
    }
}
