package org.hollowmere.daemon.console;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.hollowmere.client.Client;
import org.hollowmere.daemon.bytes.LocalPorts;
import org.hollowmere.daemon.fixture.FreePorts;
import org.hollowmere.daemon.fixture.RealNetwork;
import org.hollowmere.daemon.fixture.Run;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

class ConsoleIT {
    @RegisterExtension
    static final RealNetwork NETWORK = new RealNetwork(11);

    private static final int WATCHED = 10;
    private static final String REFUSAL = "Type this page's address yourself";
    private static int port;

    private final Path work;

    ConsoleIT(@TempDir Path work) {
        this.work = work;
    }

    @BeforeAll
    static void hostAMailbox() throws Exception {
        port = FreePorts.next();
        NETWORK.restart(WATCHED, "--console", "" + port);
        try (Client client = NETWORK.connect(WATCHED)) {
            client.openOneCopyMailbox("whistle");
        }
        Run.await(
                "a sample with all well",
                () -> get("/metrics")
                        .lines()
                        .toList()
                        .containsAll(List.of(
                                "hollowmere_reachable 1.0",
                                "hollowmere_destinations 1.0",
                                "hollowmere_destinations_not_ready 0.0")));
    }

    @Test
    void chromiumShowsAHealthyRouterAndLoadsNothingFromElsewhere() throws Exception {
        Path log = work.resolve("net.json");
        String page = chromium(console() + "/", "--log-net-log=" + log);

        assertThat(page).contains("Connected to the network", "Reachable by others", "The clock is right", ">Ready<");
        assertThat(page)
                .containsPattern("<polyline class=\"green\" points=\"\\d")
                .doesNotContain("<script");
        List<String> fetched = Files.readAllLines(log).stream()
                .filter(event -> event.contains("\"initiator\":\"" + console()))
                .flatMap(event ->
                        Pattern.compile("\"url\":\"([^\"]*)").matcher(event).results())
                .map(match -> match.group(1))
                .toList();
        assertThat(fetched).contains(console() + "/console.css").allMatch(url -> url.startsWith(console() + "/"));
    }

    @Test
    void nothingShownNamesAnyone() throws IOException {
        String host = NETWORK.testnet().routers().getFirst().address().getHostString();
        assertThat(get("/") + get("/metrics"))
                .doesNotContain(
                        "whistle", ".hollow", host, NETWORK.data(WATCHED).toString())
                .doesNotContainPattern("[a-z2-7]{26}|\\p{XDigit}{20}");
    }

    @Test
    void aDnsRebindingRequestIsRefused() throws Exception {
        assertThat(chromium("http://evil.example:" + port + "/", "--host-resolver-rules=MAP evil.example 127.0.0.1"))
                .contains(REFUSAL);
        assertThat(request("GET /metrics HTTP/1.0\r\nHost: localhost.evil.example"))
                .startsWith("HTTP/1.1 403");
        assertThat(request("GET /metrics HTTP/1.0")).startsWith("HTTP/1.1 403");
    }

    @Test
    void anotherSiteCannotReadItOrEvenOpenIt() throws Exception {
        HttpServer evil = HttpServer.create(new InetSocketAddress(LocalPorts.LOOPBACK, 0), 0, "/", exchange -> {
            try (exchange) {
                exchange.getResponseHeaders().set("Content-Type", "text/html");
                exchange.sendResponseHeaders(200, 0);
                exchange.getResponseBody().write(("<script>location = '" + console() + "/'</script>").getBytes(UTF_8));
            }
        });
        evil.start();
        try {
            assertThat(chromium("http://127.0.0.1:" + evil.getAddress().getPort() + "/", "--virtual-time-budget=2000"))
                    .contains(REFUSAL);
        } finally {
            evil.stop(0);
        }
        assertThat(request("GET / HTTP/1.0\r\nHost: localhost\r\nOrigin: http://evil.example"))
                .startsWith("HTTP/1.1 403");
        assertThat(request("POST / HTTP/1.0\r\nHost: localhost")).startsWith("HTTP/1.1 405");
        assertThat(get("/")).contains("frame-ancestors 'none'").doesNotContainIgnoringCase("access-control");
    }

    @Test
    void itListensOnOneLoopbackAddressOnly() {
        assertThatThrownBy(() -> new Socket("127.0.0.2", port).close()).isInstanceOf(ConnectException.class);
    }

    @Test
    void metricsAreInPrometheusFormat() throws IOException {
        assertThat(get("/metrics"))
                .contains("text/plain; version=0.0.4", "# TYPE hollowmere_bytes_sent_total counter")
                .containsPattern("\nhollowmere_bytes_sent_total [1-9]")
                .containsPattern("\nhollowmere_month_received_bytes [1-9]")
                .containsPattern("\nhollowmere_build_info\\{version=\"\\d")
                .contains("\nhollowmere_builds_refused_bandwidth_total ");
    }

    @Test
    void aRouterWithoutTheOptionLoadsNoneOfItsClasses() throws Exception {
        Path classes = work.resolve("classes");
        // The start-up cache would load whatever it holds, asked for or not.
        var environment = Map.of("HOLLOWMERE_JAVA_OPTS", "-Xshare:off -Xlog:class+load:file=" + classes);
        Path bootstrap = NETWORK.testnet().directory().resolve("bootstrap");
        String listen = "127.0.0.1:" + FreePorts.next();
        try (Run router = Run.start(
                environment, "router", "--testnet", "--data", work, "--listen", listen, "--bootstrap", bootstrap)) {
            router.awaitLine("Joined");
        }
        assertThat(classes)
                .content()
                .contains("RouterLoop")
                .doesNotContain("daemon.console", "prometheus", "httpserver");
    }

    private String chromium(String url, String option) throws Exception {
        var command =
                new ArrayList<>(List.of("chromium", "--headless", "--disable-background-networking", "--dump-dom"));
        if (System.getProperty("user.name").equals("root")) command.add("--no-sandbox");
        command.addAll(List.of("--user-data-dir=" + work.resolve("profile"), option, url));
        try (Run chromium = Run.program(command.toArray())) {
            return chromium.finish().succeeded();
        }
    }

    private static String console() {
        return "http://127.0.0.1:" + port;
    }

    private static String get(String path) throws IOException {
        return request("GET " + path + " HTTP/1.0\r\nHost: localhost:" + port);
    }

    private static String request(String head) throws IOException {
        try (var socket = new Socket(LocalPorts.LOOPBACK, port)) {
            socket.getOutputStream().write((head + "\r\n\r\n").getBytes(UTF_8));
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        }
    }
}
