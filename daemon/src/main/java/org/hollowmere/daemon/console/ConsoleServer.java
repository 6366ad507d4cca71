package org.hollowmere.daemon.console;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.regex.Pattern;
import org.hollowmere.daemon.bytes.AllowedUsers;
import org.hollowmere.daemon.bytes.LocalPorts;

/** The HTTP server of a console, on loopback. It passes on only GETs, by the allowed users, and never from another site. */
final class ConsoleServer implements AutoCloseable {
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

    private final AllowedUsers users;
    private final HttpHandler pages;
    private final HttpServer server;

    ConsoleServer(int port, AllowedUsers users, HttpHandler pages) throws IOException {
        this.users = users;
        this.pages = pages;
        BOUNDS.forEach(System::setProperty);
        server = HttpServer.create(new InetSocketAddress(LocalPorts.LOOPBACK, port), 0, "/", this::serve);
        server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        server.start();
    }

    @Override
    public void close() {
        server.stop(0);
    }

    static void sendNotFound(HttpExchange exchange) throws IOException {
        sendText(exchange, 404, "There is only / and /metrics.");
    }

    static void sendText(HttpExchange exchange, int status, String lines) throws IOException {
        send(exchange, status, TEXT, lines + "\n");
    }

    static void send(HttpExchange exchange, int status, String type, String body) throws IOException {
        send(exchange, status, type, body.getBytes(UTF_8));
    }

    static void send(HttpExchange exchange, int status, String type, byte[] body) throws IOException {
        exchange.getResponseHeaders().set("Content-Type", type);
        exchange.sendResponseHeaders(status, body.length);
        exchange.getResponseBody().write(body);
    }

    private void serve(HttpExchange exchange) throws IOException {
        try (exchange) {
            HEADERS.forEach(exchange.getResponseHeaders()::set);
            if (!users.includeClient(exchange.getRemoteAddress(), exchange.getLocalAddress())) {
                send(exchange, 403, TEXT, "The console serves only its own user, and those named with --allow-user.\n");
            } else if (!isSameOrigin(exchange.getRequestHeaders())) {
                send(exchange, 403, TEXT, "Type this page's address yourself, starting with http://127.0.0.1.\n");
            } else if (!exchange.getRequestMethod().equals("GET")) {
                exchange.getResponseHeaders().set("Allow", "GET");
                exchange.sendResponseHeaders(405, -1);
            } else {
                pages.handle(exchange);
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
}
