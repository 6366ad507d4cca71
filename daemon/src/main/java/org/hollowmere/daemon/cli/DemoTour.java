package org.hollowmere.daemon.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.hollowmere.client.Client;
import org.hollowmere.daemon.bytes.LocalPorts;
import org.hollowmere.daemon.testnet.LocalRouter;

/** What the demonstration leaves running for its user to try: a site, a drop and the console. */
record DemoTour(LocalRouter newsroom, LocalRouter home, int socksPort, int consolePort) {
    private static final String SITE = """
            <!doctype html><title>The Hollowmere Courier</title>
            <h1>The Hollowmere Courier</h1>
            <p>This page came through six relays. We do not know who you are, and you do not know where we are.</p>
            """;

    static DemoTour plan(LocalRouter newsroom, LocalRouter home) throws IOException {
        try (var socks = new ServerSocket(0, 0, LocalPorts.LOOPBACK);
                var console = new ServerSocket(0, 0, LocalPorts.LOOPBACK)) {
            return new DemoTour(newsroom, home, socks.getLocalPort(), console.getLocalPort());
        }
    }

    List<String> optionsFor(LocalRouter router) {
        return router.equals(home) ? List.of("--socks", "" + socksPort, "--console", "" + consolePort) : List.of();
    }

    /** The site is up for as long as {@code publisher}, a connection to the newsroom's router, is open. */
    String open(Client publisher, String journalist) throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(LocalPorts.LOOPBACK, 0), 0, "/", DemoTour::serve);
        server.start();
        var drop = publisher.request("drop", "name", "tips");
        var site = publisher.request(
                "serve",
                "name",
                "site",
                "target",
                "127.0.0.1:" + server.getAddress().getPort());
        Path file = Files.writeString(home.data().resolveSibling("memo.txt"), "Burn after reading.\n");
        return """

                The network is still running. In another terminal, as the source:

                  Visit the journalist's site
                    curl --socks5-hostname 127.0.0.1:%5$d http://%7$s/
                  Leave a file in their drop, and then see it as they do
                    %1$s drop send --data %2$s %8$s %9$s
                    %1$s drop list --data %3$s
                  Send them a message, which will show here
                    %1$s send --data %2$s %4$s 'Hello'
                  Watch your router's console, in a browser
                    http://127.0.0.1:%6$d/

                Ctrl-C here stops everything.
                """.formatted(
                        LocalRouter.launcher(),
                        home.data(),
                        newsroom.data(),
                        journalist,
                        socksPort,
                        consolePort,
                        Client.await(site).text("address"),
                        Client.await(drop).text("address"),
                        file);
    }

    private static void serve(HttpExchange exchange) throws IOException {
        try (exchange) {
            exchange.getResponseHeaders().set("Content-Type", "text/html; charset=utf-8");
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(SITE.getBytes(UTF_8));
        }
    }
}
