package org.hollowmere.daemon.console;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.hollowmere.core.router.RouterStatus;
import org.hollowmere.daemon.bytes.AllowedUsers;
import org.hollowmere.daemon.bytes.LocalPorts;
import org.hollowmere.daemon.config.Settings;
import org.hollowmere.daemon.health.Hosted;
import org.hollowmere.daemon.traffic.TrafficMeter;
import org.hollowmere.newsroom.host.NewsroomStatus;
import org.hollowmere.node.Deadline;
import org.hollowmere.node.RouterLoop;
import org.hollowmere.text.Problem;

/**
 * Serves the page and /metrics on loopback. It can change nothing, and it answers from samples that the router's thread
 * takes by itself, so no request can slow that thread or time it.
 */
public final class Console implements AutoCloseable {
    /** Checking the Host header defeats DNS rebinding. Any port is allowed, so that ssh can forward this one. */
    private static final Pattern OWN_NAME = Pattern.compile("(?i)(localhost|127\\.0\\.0\\.1|\\[::1])(:\\d{1,5})?");

    private static final String TEXT = "text/plain; charset=utf-8";
    private static final Map<String, String> HEADERS = Map.of(
            "Content-Security-Policy",
            "default-src 'none'; style-src 'self'; img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'",
            "Cross-Origin-Opener-Policy",
            "same-origin",
            "Cross-Origin-Resource-Policy",
            "same-origin",
            "X-Content-Type-Options",
            "nosniff",
            "Referrer-Policy",
            "no-referrer",
            "Cache-Control",
            "no-store");
    /** The JDK's server takes its bounds only as properties. Past them, a connection is closed. */
    private static final Map<String, String> BOUNDS = Map.of(
            "jdk.httpserver.maxConnections", "64",
            "sun.net.httpserver.maxReqTime", "10",
            "sun.net.httpserver.maxRspTime", "10",
            "sun.net.httpserver.maxReqHeaderSize", "65536");

    private final RouterLoop loop;
    private final TrafficMeter traffic;
    private final Supplier<Hosted> hosted;
    private final Supplier<Optional<NewsroomStatus>> host;
    private final AllowedUsers users;
    private final Page page;
    private final HttpServer server;
    private volatile SampleHistory history;

    /** Before the loop starts. {@code hosted} is asked on the router's thread. */
    public Console(
            int port,
            Settings settings,
            RouterLoop loop,
            TrafficMeter traffic,
            Supplier<Hosted> hosted,
            Supplier<Optional<NewsroomStatus>> host)
            throws IOException, Problem {
        users = AllowedUsers.of(settings.apps().allowedUsers(), loop);
        this.host = host;
        this.loop = loop;
        this.traffic = traffic;
        this.hosted = hosted;
        page = new Page(settings, loop.now());
        history = new SampleHistory(List.of(sample()));
        BOUNDS.forEach(System::setProperty);
        server = HttpServer.create(new InetSocketAddress(LocalPorts.LOOPBACK, port), 0, "/", this::serve);
        server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        server.start();
        loop.after(SampleHistory.INTERVAL_MILLIS, this::record);
    }

    @Override
    public void close() {
        server.stop(0);
    }

    private void record() {
        loop.after(SampleHistory.INTERVAL_MILLIS, this::record);
        history = history.plus(sample());
    }

    private Sample sample() {
        RouterStatus status = loop.router().status();
        var counters = new TreeMap<>(status.counters());
        counters.putAll(loop.counters());
        return new Sample(loop.now(), status, counters, hosted.get(), traffic.read());
    }

    private void serve(HttpExchange exchange) throws IOException {
        try (exchange) {
            HEADERS.forEach(exchange.getResponseHeaders()::set);
            if (!users.includeClient(exchange.getRemoteAddress(), exchange.getLocalAddress())) {
                send(
                        exchange,
                        403,
                        TEXT,
                        "The console serves only the router's user, and those named with --allow-user.\n");
            } else if (!isSameOrigin(exchange.getRequestHeaders())) {
                send(exchange, 403, TEXT, "Type this page's address yourself, starting with http://127.0.0.1.\n");
            } else if (!exchange.getRequestMethod().equals("GET")) {
                exchange.getResponseHeaders().set("Allow", "GET");
                exchange.sendResponseHeaders(405, -1);
            } else {
                answer(exchange);
            }
        }
    }

    /** Rejects cross-site requests, which browsers mark even for a link or for another port of this host. */
    private static boolean isSameOrigin(Headers request) {
        List<String> hosts = request.getOrDefault("Host", List.of());
        String site = Objects.requireNonNullElse(request.getFirst("Sec-Fetch-Site"), "none");
        return hosts.size() == 1
                && OWN_NAME.matcher(hosts.getFirst()).matches()
                && !request.containsKey("Origin")
                && (site.equals("none") || site.equals("same-origin"));
    }

    private void answer(HttpExchange exchange) throws IOException {
        long now = Deadline.monotonicClock();
        switch (exchange.getRequestURI().getPath()) {
            case "/" -> send(exchange, 200, "text/html; charset=utf-8", page.render(history, now));
            case "/metrics" ->
                send(exchange, 200, Metrics.CONTENT_TYPE, Metrics.render(history.latest(), host.get(), now));
            case "/console.css" -> {
                try (InputStream css = Objects.requireNonNull(Console.class.getResourceAsStream("console.css"))) {
                    send(exchange, 200, "text/css", css.readAllBytes());
                }
            }
            default -> send(exchange, 404, TEXT, "There is only / and /metrics.\n");
        }
    }

    private static void send(HttpExchange exchange, int status, String type, String body) throws IOException {
        send(exchange, status, type, body.getBytes(UTF_8));
    }

    private static void send(HttpExchange exchange, int status, String type, byte[] body) throws IOException {
        exchange.getResponseHeaders().set("Content-Type", type);
        exchange.sendResponseHeaders(status, body.length);
        exchange.getResponseBody().write(body);
    }
}
