package org.hollowmere.daemon;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hollowmere.daemon.fixture.Run.hollowmere;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.hollowmere.client.Client;
import org.hollowmere.client.Event;
import org.hollowmere.daemon.fixture.Events;
import org.hollowmere.daemon.fixture.FreePorts;
import org.hollowmere.daemon.fixture.Probe;
import org.hollowmere.daemon.fixture.Run;
import org.hollowmere.testing.Tools;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** On loopback. verify/harness/run bridges adds firewalls, proxies and a line with loss. */
@SuppressWarnings("NullAway.Init") // JUnit fills the field.
class BridgeIT {
    private static final String NGINX = """
            daemon off; master_process off; pid nginx.pid; events {}
            http {
                access_log access.log;
                client_body_temp_path tmp; proxy_temp_path tmp; fastcgi_temp_path tmp; uwsgi_temp_path tmp; scgi_temp_path tmp;
                server {
                    listen 127.0.0.1:PORT ssl; ssl_certificate cert.pem; ssl_certificate_key key.pem;
                    location / { return 404 "This site has no such page"; }
                    BLOCK
                }
            }
            """;

    @TempDir
    private static Path net;

    @BeforeAll
    static void up() throws Exception {
        hollowmere("testnet", "up", "--routers", 10, "--newsroom", "--bridge", "--dir", net)
                .succeeded();
    }

    @AfterAll
    static void down() throws Exception {
        long bridge =
                Long.parseLong(Files.readString(net.resolve("bridge-data/pid")).strip());
        hollowmere("testnet", "down", "--dir", net).succeeded();
        assertThat(ProcessHandle.of(bridge).flatMap(process -> process.info().commandLine()))
                .isEmpty();
    }

    @Test
    void aSourceWritesAndADeskReadsAndRemembersItsBridge(@TempDir Path folder) throws Exception {
        hollowmere(
                        "tip",
                        "send",
                        net.resolve("invitation"),
                        "--message",
                        "Over the bridge",
                        "--testnet",
                        "--bootstrap",
                        net.resolve("bootstrap"),
                        "--bridge",
                        net.resolve("bridge"))
                .succeeded();
        assertThat(desk("--bridge", net.resolve("bridge")).succeeded()).contains("thread");

        Path dead = Files.writeString(folder.resolve("dead"), card(folder, "https://127.0.0.1:" + FreePorts.next()));
        assertThat(desk("--bridge", dead).err()).contains("connect to a bridge failed");
        assertThat(desk().err()).as("it does not fall back to UDP").contains("connect to a bridge failed");
        assertThat(desk("--no-bridge").err()).doesNotContain("bridge");
    }

    @Test
    void aRouterBehindNginxHasNoUdpSocketAndMovesOnWhenItsBridgeDies(@TempDir Path site) throws Exception {
        int https = FreePorts.next();
        String listen = "127.0.0.1:" + FreePorts.next();
        String block = hollowmere("bridge", "nginx", "--data", site, "--listen", listen)
                .succeeded();
        Files.writeString(
                site.resolve("nginx.conf"),
                NGINX.replace("PORT", Integer.toString(https)).replace("BLOCK", block));
        Tools.run(
                "openssl",
                "req",
                "-x509",
                "-newkey",
                "ec",
                "-pkeyopt",
                "ec_paramgen_curve:P-256",
                "-nodes",
                "-subj",
                "/CN=site.test",
                "-keyout",
                site.resolve("key.pem"),
                "-out",
                site.resolve("cert.pem"));
        Path cards = Files.writeString(
                site.resolve("cards"),
                card(site, "https://site.test:" + https) + Files.readString(net.resolve("bridge")));
        Path data = site.resolve("router");
        int console = FreePorts.next();
        try (Run _ = Run.program("nginx", "-p", site, "-c", "nginx.conf", "-e", "stderr");
                Run bridge =
                        Run.start("bridge", "--testnet", "--data", site, "--listen", listen, "--console", console)) {
            bridge.awaitLine("Listening");
            assertThat(hollowmere("status", "--data", site).succeeded()).contains("no user has reached a relay");
            String path = block.split(" ", -1)[2];
            try (Run prober = Run.program(
                    "curl",
                    "-sk",
                    "--interface",
                    "127.0.0.2",
                    "-H",
                    "Upgrade: websocket",
                    "-H",
                    "Sec-WebSocket-Protocol: a",
                    "https://127.0.0.1:" + https + path)) {
                assertThat(prober.finish().succeeded()).isEqualTo("This site has no such page");
            }
            try (Run router = Run.start(
                    "router",
                    "--testnet",
                    "--data",
                    data,
                    "--bootstrap",
                    net.resolve("bootstrap"),
                    "--bridge",
                    cards)) {
                router.awaitLine("Joined the network");
                assertThat(udpSocketsOf(router)).isEmpty();
                assertThat(udpSocketsOf(bridge)).hasSize(1);
                assertThat(hollowmere("bridge", "status", "--data", site).succeeded())
                        .contains("working", "1 now, of at most", "1 without the card");
                try (Run monitor = Run.program("curl", "-s", "http://127.0.0.1:" + console + "/metrics")) {
                    assertThat(monitor.finish().succeeded().lines())
                            .contains("hollowmere_bridge_in_trouble 0.0", "hollowmere_bridge_sessions 1.0");
                }
                try (Client receiver = Client.connect(data);
                        Client sender = Client.connect(net.resolve("5"))) {
                    String address = Client.await(receiver.request("open")).text("address");
                    sender.openThrowaway();
                    exchange(sender, receiver, address, 1);
                    bridge.process().destroyForcibly().waitFor();
                    exchange(sender, receiver, address, 2);
                }
                assertThat(hollowmere("bridge", "status", "--data", site).exitCode())
                        .isEqualTo(1);
            }
            assertThat(site.resolve("access.log"))
                    .content()
                    .as("whom the bridge turned away")
                    .contains(path)
                    .doesNotContain("127.0.0.2");
        }
    }

    @Test
    void aBridgeThroughWhichNoRelayAnswersIsInTrouble(@TempDir Path folder) throws Exception {
        String listen = "127.0.0.1:" + FreePorts.next();
        Path cards = Files.writeString(folder.resolve("cards"), card(folder, "http://" + listen));
        String nobody = hollowmere(
                        "card", "--data", folder.resolve("gone"), "--listen", "127.0.0.1:" + FreePorts.next())
                .succeeded();
        Path bootstrap = Files.writeString(folder.resolve("bootstrap"), nobody);
        try (Run bridge = Run.start("bridge", "--testnet", "--data", folder, "--listen", listen)) {
            bridge.awaitLine("Listening");
            try (Run _ = Run.start(
                    "router",
                    "--testnet",
                    "--data",
                    folder.resolve("user"),
                    "--bootstrap",
                    bootstrap,
                    "--bridge",
                    cards)) {
                Run.Result status;
                long deadline = System.nanoTime() + Duration.ofMinutes(1).toNanos();
                do status = hollowmere("bridge", "status", "--data", folder);
                while (status.exitCode() == 0 && System.nanoTime() < deadline);
                assertThat(status.exitCode()).isEqualTo(3);
                assertThat(hollowmere("status", "--data", folder, "--json").out())
                        .contains("\"in_trouble\":true", "No relay answers");
            }
        }
    }

    @Test
    void whatWouldExposeABridgeOrItsUserIsRefused(@TempDir Path folder) throws Exception {
        assertThat(hollowmere("bridge", "--data", folder, "--listen", "0.0.0.0:" + FreePorts.next())
                        .err())
                .contains("no site to hide behind");
        assertThat(hollowmere("bridge", "card", "--data", folder, "http://127.0.0.1")
                        .err())
                .contains("without TLS");
        assertThat(hollowmere("router", "--data", folder, "--relay", "--bridge", net.resolve("bridge"))
                        .err())
                .contains("cannot relay");
        try (var taken = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            assertThat(hollowmere("bridge", "--data", folder, "--listen", "127.0.0.1:" + taken.getLocalPort())
                            .err())
                    .contains("Cannot listen on TCP port");
        }
    }

    private static void exchange(Client sender, Client receiver, String address, int number) throws Exception {
        Client.await(sender.send("stream", address, Probe.make(number, 300_000)));
        Event.Message message = Events.next(receiver, Event.Message.class);
        assertThat(Probe.verify(message.data())).isEqualTo(number);
        Client.await(receiver.ack(message.stream(), message.seq()));
        Events.next(sender, Event.Delivered.class);
    }

    private static String card(Path data, String site) throws Exception {
        return hollowmere("bridge", "card", "--testnet", "--data", data, site, "--address", "127.0.0.1")
                .succeeded();
    }

    private static List<String> udpSocketsOf(Run run) throws Exception {
        try (Run ss = Run.program("ss", "-Huanp")) {
            return ss.finish()
                    .succeeded()
                    .lines()
                    .filter(line -> line.contains("pid=" + run.process().pid() + ","))
                    .toList();
        }
    }

    private static Run.Result desk(Object... options) throws Exception {
        var command = new ArrayList<Object>(List.of("desk", "list", "--json", "--data", net.resolve("desk")));
        command.addAll(List.of(options));
        try (Run run = Run.start(Map.of("HOLLOWMERE_PASSPHRASE", "testnet"), command.toArray())) {
            return run.finish();
        }
    }
}
