package org.hollowmere.daemon;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.hollowmere.client.Client;
import org.hollowmere.daemon.fixture.FreePorts;
import org.hollowmere.daemon.fixture.RealNetwork;
import org.hollowmere.daemon.fixture.Run;
import org.hollowmere.daemon.testnet.LocalRouter;
import org.hollowmere.daemon.testnet.Testnet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** What a router does with network files. The first edition lists relays that run only if a test starts them. */
class StrandedRouterIT {
    @RegisterExtension
    static final RealNetwork NETWORK = new RealNetwork(Testnet.MIN_ROUTERS);

    private final Path work;
    private final Testnet first;

    StrandedRouterIT(@TempDir Path work) throws Exception {
        this.work = work;
        first = Testnet.plan(work, Testnet.MIN_ROUTERS);
    }

    @Test
    void itTurnsToTheCardsOfAnEditionThatCameWhileItRan() throws Exception {
        Path second = nextEdition(work, "--cards", NETWORK.testnet().directory().resolve("bootstrap"));
        first.up(List.of(), _ -> {});
        try (Run router = router(work, "--client")) {
            router.awaitLine("Joined the network");
            Run.hollowmere(
                            "network",
                            "publish",
                            second,
                            "--data",
                            first.routers().getFirst().data())
                    .succeeded();
            for (LocalRouter relay : first.routers()) {
                Run.await("every floodfill to have it", () -> !relay.floodfill() || hasSecondEdition(relay.data()));
            }
            try (Client owner = Client.connect(work.resolve("router"))) {
                String address = Client.await(owner.request("open")).text("address");
                Run.await("the second edition", () -> hasSecondEdition(work.resolve("router")));
                first.down();

                Run.await(
                        "an answer",
                        () -> Run.hollowmere("ping", address, "--data", NETWORK.data(0))
                                        .exitCode()
                                == 0);
            }
        } finally {
            first.down();
        }
    }

    @Test
    void itAsksNoMirrorWhileItSleeps() throws Exception {
        var requests = new AtomicInteger();
        HttpServer mirror = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
        mirror.createContext("/", exchange -> {
            requests.incrementAndGet();
            exchange.sendResponseHeaders(404, -1);
        });
        mirror.start();
        String address = "http://127.0.0.1:" + mirror.getAddress().getPort() + "/network";
        try (Run router = router(work, "--sleep-seconds", 86_400, "--mirror", address)) {
            router.awaitLine("Started");
            Run.await("its first call to fail", () -> status().contains("asleep"));
            Thread.sleep(Duration.ofSeconds(5)); // For a request that began within the call.
            int duringTheCall = requests.get();
            Thread.sleep(Duration.ofSeconds(45));

            assertThat(duringTheCall).isPositive();
            assertThat(requests).hasValue(duringTheCall);
        } finally {
            mirror.stop(0);
        }
    }

    @Test
    void oneWithNoDestinationFetchesANewEditionAtItsStart() throws Exception {
        Path live = NETWORK.testnet().directory();
        Run.hollowmere("network", "publish", nextEdition(live), "--data", NETWORK.data(0))
                .succeeded();
        for (LocalRouter relay : NETWORK.testnet().routers()) {
            try (Client client = Client.connect(relay.data())) {
                Run.await(
                        "every floodfill to have it",
                        () -> !client.status().flag("floodfill") || hasSecondEdition(relay.data()));
            }
        }
        try (Run router = router(live, "--client")) {
            router.awaitLine("Joined the network");

            Run.await("the second edition", () -> hasSecondEdition(work.resolve("router")));
            try (Client client = Client.connect(work.resolve("router"))) {
                Run.await(
                        "its tunnels to go",
                        () -> List.of().equals(client.status().all().get("destinations")));
            }
        }
    }

    private Path nextEdition(Path network, Object... options) throws Exception {
        Path file = work.resolve("second");
        var draft = new ArrayList<Object>(List.of("network", "draft", file, "--after", network.resolve("network")));
        draft.addAll(List.of(options));
        Run.hollowmere(draft.toArray()).succeeded();
        Run.hollowmere("network", "sign", file, "--key", network.resolve("keeper.key"))
                .succeeded();
        return file;
    }

    private Run router(Path network, Object... options) throws Exception {
        var command = new ArrayList<Object>(List.of("router", "--testnet", "--network", network.resolve("network")));
        command.addAll(List.of("--data", work.resolve("router"), "--listen=127.0.0.1:" + FreePorts.next()));
        command.addAll(List.of(options));
        return Run.start(command.toArray());
    }

    private static boolean hasSecondEdition(Path data) throws Exception {
        try (Client client = Client.connect(data)) {
            return client.status().object("network_file").text("edition").equals("1.2");
        }
    }

    private String status() throws Exception {
        return Run.hollowmere("status", "--json", "--data", work.resolve("router"))
                .out();
    }
}
