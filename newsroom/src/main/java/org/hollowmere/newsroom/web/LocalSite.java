package org.hollowmere.newsroom.web;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.security.MessageDigest;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.node.SocketOwners;
import org.hollowmere.node.system.OperatingSystem;
import org.hollowmere.text.Problem;
import org.hollowmere.text.Text;

/**
 * Serves pages to one person's browser. Other users of the machine and web sites are kept out three ways: the path
 * holds a secret, the connection must be this user's, and the request must not come from another origin.
 */
public final class LocalSite implements AutoCloseable {
    private static final Set<String> ASSETS = Set.of("page.css", "page.js", "composer.js", "desk.js", "source.js");
    private static final Map<String, String> HEADERS = Map.of(
            "Content-Security-Policy",
            "default-src 'none'; style-src 'self'; script-src 'self'; connect-src 'self'; form-action 'self';"
                    + " base-uri 'none'; frame-ancestors 'none'",
            "Cache-Control",
            "no-store",
            "Referrer-Policy",
            "same-origin",
            "X-Content-Type-Options",
            "nosniff",
            "Cross-Origin-Resource-Policy",
            "same-origin",
            "Cross-Origin-Opener-Policy",
            "same-origin");

    /** What is behind the secret path. It is called from several threads. */
    public interface Pages extends AutoCloseable {
        void serve(WebRequest request) throws IOException;

        /** What an open page asks every few seconds. It must not wait for the network. */
        default Map<String, Object> state() {
            return Map.of();
        }

        /** Whether what earlier pages showed must no longer be seen. */
        default boolean isLocked() {
            return false;
        }

        /** Whether they have a menu of languages, and begin in the browser's. */
        default boolean isTranslated() {
            return false;
        }

        /** The page is about to be shown again in another language, and must still have what was typed in it. */
        default void keepTyped(WebRequest form) throws IOException {}

        /** What the page after Quit should say, besides that the program has ended. */
        default List<String> lastAdvice() {
            return List.of();
        }

        @Override
        void close();
    }

    private final HttpServer server;
    private final Pages pages;
    private final Site site;

    /** Chromium tells Google of each form that it shows, unless the form's action has {@code /search/} in its path. */
    private final String prefix = "/search/" + Site.newSecret() + "/";

    private final CountDownLatch quit = new CountDownLatch(1);

    /** Port 0 is any that is free. */
    public LocalSite(int port, Pages pages) throws Problem {
        this.pages = pages;
        // The last page still has to fetch its style sheet.
        site = new Site(
                pages,
                () -> CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS).execute(quit::countDown));
        try {
            server = HttpServer.create(
                    new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), port), 0, "/", this::serve);
        } catch (IOException e) {
            throw Problem.cannot("listen on TCP port " + port, e, "Choose another --port.");
        }
        server.setExecutor(Thread::startVirtualThread);
        server.start();
    }

    public String revealUrl() {
        return "http://" + host() + prefix;
    }

    /** Only where other users cannot see a browser's arguments, or are told apart by their connections. */
    public void openBrowser() {
        if (OperatingSystem.current().hidesArguments() || SocketOwners.areKnown()) PrivateWindow.open(revealUrl());
    }

    /** Until the person presses Quit. */
    public void awaitQuit() throws InterruptedException {
        quit.await();
    }

    @Override
    public void close() {
        server.stop(0);
        pages.close();
    }

    private String host() {
        return "127.0.0.1:" + server.getAddress().getPort();
    }

    private void serve(HttpExchange exchange) throws IOException {
        try (exchange) {
            HEADERS.forEach(exchange.getResponseHeaders()::set);
            if (!isAllowed(exchange)) {
                new WebRequest(new SocketExchange(exchange), "", Map.of())
                        .send(403, "text/plain; charset=utf-8", Text.of("page_forbidden"));
                return;
            }
            route(
                    new SocketExchange(exchange),
                    exchange.getRequestURI().getRawPath().substring(prefix.length()));
        }
    }

    private void route(Exchange exchange, String path) throws IOException {
        if (!ASSETS.contains(path)) {
            site.serve(exchange, path);
            return;
        }
        var request = new WebRequest(exchange, path, Map.of());
        // The page that was being left has only now been put in the browser's cache.
        if (site.hidesEarlierPages()) request.clearBrowserCache();
        String type = path.endsWith(".css") ? "text/css" : "text/javascript";
        request.send(200, type + "; charset=utf-8", Templates.resource(path));
    }

    private boolean isAllowed(HttpExchange exchange) {
        String path = requireNonNullElse(exchange.getRequestURI().getRawPath(), "");
        byte[] start =
                path.substring(0, Math.min(path.length(), prefix.length())).getBytes(UTF_8);
        String origin = exchange.getRequestHeaders().getFirst("Origin");
        String site = exchange.getRequestHeaders().getFirst("Sec-Fetch-Site");
        return MessageDigest.isEqual(Bytes.ascii(prefix), start)
                && host().equals(exchange.getRequestHeaders().getFirst("Host"))
                && (origin == null || origin.equals("http://" + host()))
                && (site == null || site.equals("same-origin") || site.equals("none"))
                && (!SocketOwners.areKnown()
                        || SocketOwners.isOurs(exchange.getRemoteAddress(), exchange.getLocalAddress()));
    }
}
