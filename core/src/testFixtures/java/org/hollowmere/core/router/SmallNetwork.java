package org.hollowmere.core.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import org.hollowmere.core.crypto.MemoizingCrypto;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.link.PacketSink;
import org.hollowmere.core.netdb.record.FloodfillPolicy;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Internet;
import org.hollowmere.testing.Seeds;

/** Whole routers in virtual time, one step apart. The first few are floodfills, and everyone's bootstrap list. */
final class SmallNetwork {
    private static final long STEP_MILLIS = 20;
    private static final long TIMEOUT_MILLIS = 60_000;

    private final Map<Endpoint, Router> routers = new LinkedHashMap<>();
    private final ArrayDeque<Runnable> packets = new ArrayDeque<>();
    private final long startedAt;
    private long now;
    private boolean split;

    SmallNetwork(int size, int floodfills, long wallClock) {
        startedAt = wallClock;
        var crypto = new MemoizingCrypto();
        var random = new SplittableRandom(Seeds.of(1));
        var seeds = new ArrayList<Seed>();
        var routerInfos = new ArrayList<RouterInfo>();
        for (int i = 0; i < size; i++) seeds.add(Seed.generate(random));
        for (int i = 0; i < floodfills; i++)
            routerInfos.add(RouterInfo.introduction(seeds.get(i), endpoint(i), crypto));
        for (int i = 0; i < size; i++) {
            Endpoint self = endpoint(i);
            var config = new RouterConfig(
                    self,
                    Internet.TESTNET,
                    i < floodfills ? FloodfillPolicy.ALWAYS : FloodfillPolicy.NEVER,
                    RouterConfig.NO_LIMIT,
                    RouterConfig.DEFAULT_MAX_TUNNELS);
            PacketSink out = (to, packet, length) -> post(self, to, Arrays.copyOf(packet, length));
            var setup = new RouterSetup(
                    config, seeds.get(i), routerInfos, new byte[0], crypto, random.split(), out, Instruments.NONE);
            routers.put(self, Router.start(setup, now, wallClock));
        }
    }

    long now() {
        return now;
    }

    Router router(int index) {
        return Objects.requireNonNull(routers.get(endpoint(index)));
    }

    /** One that is removed has died. */
    Collection<Router> routers() {
        return routers.values();
    }

    /** Whether routers with odd numbers are cut off from those with even ones. */
    void split(boolean apart) {
        split = apart;
    }

    void runFor(long millis) {
        for (long end = now + millis; now < end; ) step();
    }

    void runUntil(BooleanSupplier done) {
        for (long end = now + TIMEOUT_MILLIS; !done.getAsBoolean(); step()) {
            assertThat(now).isLessThan(end);
        }
    }

    private void step() {
        routers.values().forEach(Router::finishTurn);
        now += STEP_MILLIS;
        routers.values().forEach(router -> router.advance(now, startedAt + now));
        for (int waiting = packets.size(); waiting > 0; waiting--) {
            packets.remove().run();
        }
    }

    private void post(Endpoint from, Endpoint to, byte[] packet) {
        if (split && from.port() % 2 != to.port() % 2) return;
        packets.add(() -> {
            Router router = routers.get(to);
            if (router != null)
                router.receive(VirtualNetwork.sourceOf(from, packet, packet.length), packet, packet.length);
        });
    }

    private static Endpoint endpoint(int router) {
        return Endpoint.ipv4(0x0a000001 + (router << 16), 7470 + router);
    }
}
