package org.hollowmere.daemon.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import org.hollowmere.client.Client;
import org.hollowmere.daemon.bytes.LocalPorts;
import org.hollowmere.daemon.testnet.LocalRouter;
import org.hollowmere.daemon.testnet.TestnetBridge;
import org.hollowmere.daemon.testnet.TestnetNewsroom;
import org.hollowmere.daemon.web.WebPage;
import org.hollowmere.newsroom.journalist.DeskPages;
import org.hollowmere.newsroom.journalist.JournalistStore;
import org.hollowmere.newsroom.source.SourcePages;
import org.hollowmere.newsroom.web.LocalSite;
import org.hollowmere.text.Problem;
import org.hollowmere.upgrade.newsroom.NewsroomConverter;

/** What the demonstration leaves running for its user to try: a newsroom, a site, a chat and the console. */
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
    String open(Client publisher, String journalist, TestnetNewsroom demoNewsroom, DemoChat chat)
            throws IOException, Problem {
        demoNewsroom.open();
        HttpServer server = HttpServer.create(new InetSocketAddress(LocalPorts.LOOPBACK, 0), 0, "/", DemoTour::serve);
        server.start();
        var site = publisher.request(
                "serve",
                "name",
                "site",
                "target",
                "127.0.0.1:" + server.getAddress().getPort());
        return """

                The network is still running. Open these in a browser, and write to yourself:
                  as the source      %7$s
                  as the journalist  %8$s
                The invitation has been filled in, and the journalist's passphrase is "%9$s".

                Or, in another terminal:
                  Visit the journalist's site
                    curl --socks5-hostname 127.0.0.1:%4$d http://%6$s/
                  Send them a message, which will show here
                    %1$s send --data %2$s %3$s 'Hello'
                %10$s  Watch your router's console, at http://127.0.0.1:%5$d/
                Ctrl-C here stops everything.
                """.formatted(
                LocalRouter.launcher(),
                home.data(),
                journalist,
                socksPort,
                consolePort,
                Client.await(site).text("address"),
                show(new SourcePages(
                        demoNewsroom.joining(),
                        Files.readString(demoNewsroom.invitation()).strip())),
                show(new DeskPages(
                        passphrase -> JournalistStore.unlock(demoNewsroom.desk(), passphrase, new NewsroomConverter()),
                        Duration.ofSeconds(DeskPages.DEFAULT_IDLE_SECONDS))),
                TestnetNewsroom.PASSPHRASE,
                chat.open());
    }

    /** Last, since its first build takes a minute. The rest of the demonstration does not need it. */
    void offerWebPage(TestnetNewsroom demoNewsroom) throws IOException, InterruptedException, Problem {
        if (!WebPage.isAvailable()) {
            System.out.println("With npm installed, this would also offer the source's page that needs no program.");
            return;
        }
        var bridge = new TestnetBridge(demoNewsroom.network());
        bridge.up();
        System.out.printf(
                "%nA source can also write with no program at all, from this one file:%n  %s#%s%n",
                bridge.writePage().toUri(),
                Files.readString(demoNewsroom.invitation()).strip());
    }

    private static String show(LocalSite.Pages pages) throws Problem {
        var site = new LocalSite(0, pages);
        site.openBrowser();
        return site.revealUrl();
    }

    private static void serve(HttpExchange exchange) throws IOException {
        try (exchange) {
            exchange.getResponseHeaders().set("Content-Type", "text/html; charset=utf-8");
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(SITE.getBytes(UTF_8));
        }
    }
}
