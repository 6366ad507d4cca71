package org.hollowmere.lab.busy;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.DatagramChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.hollowmere.client.Client;
import org.hollowmere.client.Fields;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.link.PacketSink;
import org.hollowmere.core.netdb.RouterCard;
import org.hollowmere.core.router.Instruments;
import org.hollowmere.core.router.Router;
import org.hollowmere.core.router.RouterConfig;
import org.hollowmere.core.router.RouterSetup;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Internet;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.daemon.node.Deadline;
import org.hollowmere.daemon.node.KeystreamRandom;
import org.hollowmere.daemon.problem.Problem;
import org.hollowmere.daemon.testnet.LocalRouter;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(
        name = "tables",
        description = "Measure a router process's memory among as many floodfills as a large network has.")
final class TablesCommand implements Callable<Integer> {
    private static final int INTRODUCERS = 8;
    private static final int DESTINATIONS = 4;
    private static final long JOIN_GAP_MILLIS = 40;
    private static final long SETTLE_MILLIS = 30_000;
    private static final long EVERY_MILLIS = 10_000;

    @Option(names = "--floodfills", paramLabel = "N", description = "They all run in this process (default: 2400).")
    private int floodfills = 2400;

    @Option(names = "--seconds", paramLabel = "S", description = "How long to watch the router (default: 120).")
    private int seconds = 120;

    private final List<RouterCard> introducers = new ArrayList<>();

    @Override
    public Integer call() throws IOException, InterruptedException, Malformed, Problem {
        try (var scratch = new Scratch();
                var crowd = new Crowd(Math.max(1, Runtime.getRuntime().availableProcessors() - 1))) {
            for (int i = 0; i < floodfills; i++) crowd.add(i * JOIN_GAP_MILLIS, Floodfill::new);
            crowd.start();
            Thread.sleep(floodfills * JOIN_GAP_MILLIS + SETTLE_MILLIS);
            Files.write(
                    scratch.resolve("bootstrap"),
                    introducers.stream().map(RouterCard::revealText).toList());
            InetSocketAddress listen;
            try (DatagramChannel free = Crowd.bindAnywhere()) {
                listen = (InetSocketAddress) free.getLocalAddress();
            }
            var router = new LocalRouter(0, scratch.resolve("router"), listen, false);
            router.start(List.of());
            try {
                watch(router);
            } finally {
                router.process().ifPresent(process -> {
                    process.destroyForcibly();
                    process.onExit().join();
                });
            }
        }
        return ExitCode.OK;
    }

    private void watch(LocalRouter router) throws IOException, InterruptedException {
        long start = Deadline.monotonicClock();
        var applications = new ArrayList<Client>();
        while (applications.size() < DESTINATIONS) {
            applications.add(Sockets.await(router.data()));
            applications.getLast().open("tenant" + applications.size());
            System.out.printf("A destination was ready after %d ms%n", Deadline.monotonicClock() - start);
        }
        Path memory = Path.of("/proc/" + router.process().orElseThrow().pid() + "/smaps_rollup");
        for (long waited = 0; waited < 1000L * seconds; waited += EVERY_MILLIS) {
            Thread.sleep(EVERY_MILLIS);
            Fields status = applications.getFirst().status();
            System.out.printf(
                    "%d floodfills known, %d links, %s%n",
                    status.number("known_floodfills"),
                    status.number("links"),
                    Files.readAllLines(memory).stream()
                            .filter(line -> line.matches("(Rss|Pss|Pss_Anon):.*"))
                            .map(line -> line.replaceAll(" +", " "))
                            .toList());
        }
        for (Client application : applications) application.close();
    }

    /** A whole router, which starts at its first turn. */
    private final class Floodfill implements Crowd.Member {
        private final RouterSetup setup;
        private @Nullable Router router;

        Floodfill(Crypto crypto, Endpoint endpoint, PacketSink network) {
            var random = new KeystreamRandom(crypto);
            Seed identity = Seed.generate(random);
            var config = new RouterConfig(endpoint, Internet.TESTNET, true, 100_000, RouterConfig.DEFAULT_MAX_TUNNELS);
            setup = new RouterSetup(
                    config, identity, List.copyOf(introducers), new byte[0], crypto, random, network, Instruments.NONE);
            if (introducers.size() < INTRODUCERS) introducers.add(RouterCard.introduction(identity, endpoint, crypto));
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
