package org.hollowmere.daemon;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.daemon.fixture.FreePorts;
import org.hollowmere.daemon.fixture.RealNetwork;
import org.hollowmere.daemon.fixture.Run;
import org.hollowmere.daemon.testnet.LocalRouter;
import org.hollowmere.testing.Tools;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Programs from Debian and npm, unmodified, across running routers. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@SuppressWarnings("NullAway.Init") // JUnit fills the fields.
class RealClientsIT {
    private static final int SIZE = 16;
    private static final int HOST = SIZE - 1;
    private static final int VISITOR = SIZE - 2;
    private static final int RESTARTED = SIZE - 3;
    private static final int CURL_PROXY_ERROR = 97;
    private static final int CURL_RESET = 56;
    private static final Path DAEMON = LocalRouter.launcher().resolveSibling("daemon");
    private static final Path SCRIPTS = DAEMON.resolve("src/test/clients");

    @RegisterExtension
    static final RealNetwork NETWORK = new RealNetwork(SIZE);

    @TempDir
    static Path work;

    private final int webPort = FreePorts.next();
    private final int socksPort = FreePorts.next();
    private final int hostSam = FreePorts.next();
    private final int visitorSam = FreePorts.next();
    private final List<Run> running = new ArrayList<>();
    private String site;

    RealClientsIT() throws IOException {}

    @BeforeAll
    void startNginxAndOpenThePorts() throws Exception {
        // Started by root, nginx and ngircd drop their privileges before they read anything.
        Files.setPosixFilePermissions(work, PosixFilePermissions.fromString("rwxr-xr-x"));
        Files.writeString(work.resolve("index.html"), "<p id=news>Loading</p><script src=news.js></script>");
        Files.writeString(work.resolve("news.js"), "news.textContent = 'Published ' + 'anonymously';");
        Files.write(work.resolve("large"), Bytes.random(new SplittableRandom(1), 5 << 20));
        Files.writeString(
                work.resolve("nginx.conf"),
                Files.readString(SCRIPTS.resolve("nginx.conf"))
                        .replace("PORT", "" + webPort)
                        .replace("WORK", work.toString()));
        keep(Run.program("/usr/sbin/nginx", "-p", work, "-c", "nginx.conf", "-e", "stderr"));

        NETWORK.restart(HOST, "--sam", "" + hostSam);
        NETWORK.restart(VISITOR, "--sam", "" + visitorSam, "--socks", "" + socksPort);
        site = serve(HOST, "site", webPort);
    }

    @AfterAll
    void stopPrograms() throws IOException {
        for (Run run : running) run.close();
    }

    @Test
    void curlDownloadsALargeFileFromNginx() throws Exception {
        Run.Result result = curl("http://" + site + "/large", "--output", work.resolve("downloaded"));
        assertThat(result.exitCode()).as(result.err()).isZero();
        assertThat(work.resolve("downloaded")).hasSameBinaryContentAs(work.resolve("large"));
    }

    @Test
    void nginxOnAUnixSocketTellsVisitorsApart() throws Exception {
        keep(Run.start("serve", "site:81", "proxy:unix:" + work.resolve("web.sock"), "--data", NETWORK.data(HOST)))
                .awaitLine(".hollow");
        Run.await("nginx to listen", () -> Files.exists(work.resolve("web.sock")));
        String url = "http://" + site + ":81/";

        String pseudonym = curl(url).out();

        assertThat(pseudonym).startsWith("2001:2");
        assertThat(curl(url, "--header", "X-Forwarded-For: ::1").out()).isEqualTo(pseudonym);
        assertThat(curl(url, "--proxy-user", "another:x").out())
                .startsWith("2001:2")
                .isNotEqualTo(pseudonym);
        assertThat(curl(url, "--haproxy-protocol", "--http0.9").out()).contains("400 Bad Request");
    }

    @Test
    void curlIsToldWhyAConnectionFailed() throws Exception {
        String nobody = Seed.generate(new SplittableRandom(2))
                .address(new SodiumCrypto())
                .revealText();
        assertSocksError("http://localhost:" + webPort, 2);
        NETWORK.awaitDenialOf(nobody, VISITOR);
        assertSocksError("http://" + nobody + ":8080", 4);
        String closed = serve(HOST, "closed", FreePorts.next());
        assertSocksError("http://" + closed + ":8080", 5);
        assertThat(curl("-i", "http://" + nobody).out()).contains("502 Bad Gateway", "could not be found");
        assertThat(curl("http://" + closed).out()).contains("not a web site");
    }

    @Test
    void chromiumLoadsAPageAndItsScriptOrSaysWhyNot() throws Exception {
        assertThat(inChromium(site)).contains("Published anonymously");
        assertThat(inChromium("mistyped.hollow")).contains("The address is mistyped");
    }

    private String inChromium(String address) throws Exception {
        try (Run chromium = Run.program(
                "chromium",
                "--headless",
                "--no-sandbox",
                "--user-data-dir=" + work.resolve("profile"),
                "--proxy-server=socks5://127.0.0.1:" + socksPort,
                "--host-resolver-rules=MAP * ~NOTFOUND , EXCLUDE 127.0.0.1",
                "--dump-dom",
                "http://" + address + "/")) {
            return chromium.finish().out();
        }
    }

    /** The answer has no length, so only a reset can tell curl that it is not all there. */
    @Test
    void aDownloadThatBreaksIsResetAndAConfiguredServiceRestartsWithItsRouter() throws Exception {
        Path config = Files.writeString(work.resolve("router.toml"), "[serve]\nblog = \"127.0.0.1:" + webPort + "\"\n");
        NETWORK.restart(RESTARTED, "--config", config.toString());
        String blog = serve(RESTARTED, "blog", webPort);
        Path part = work.resolve("part");
        try (Run download = startCurl("http://" + blog + "/trickle", "--http1.0", "--no-buffer", "--output", part)) {
            Run.await("the download to begin", () -> Files.exists(part));
            NETWORK.restart(RESTARTED, "--config", config.toString());
            assertThat(download.finish().exitCode()).isEqualTo(CURL_RESET);
        }
        Run.await(
                "the service to be back",
                () -> curl("http://" + blog + "/").out().contains("Loading"));
    }

    @Test
    void twoIrcClientsChatThroughNgircd() throws Exception {
        int ircPort = FreePorts.next();
        Path config = Files.writeString(
                work.resolve("ngircd.conf"),
                Files.readString(SCRIPTS.resolve("ngircd.conf")).replace("PORT", "" + ircPort));
        keep(Run.program("/usr/sbin/ngircd", "--nodaemon", "--config", config)).awaitLine("Now listening");
        String server = serve(HOST, "chat:6667", ircPort);
        Path alice = joinRoom(server, "alice");
        Path bob = joinRoom(server, "bob");

        Files.writeString(alice.resolve("in"), "did the file arrive?\n");
        awaitText(bob.resolve("out"), "<alice> did the file arrive?");
        Files.writeString(bob.resolve("in"), "all of it\n");
        awaitText(alice.resolve("out"), "<bob> all of it");
    }

    @Test
    void divaUsesStreamsDatagramsAndNames() throws Exception {
        Path installed = DAEMON.resolve("target/npm");
        if (!Files.exists(installed.resolve("node_modules/@diva.exchange"))) {
            Tools.run(
                    "npm",
                    "install",
                    "--prefix",
                    installed,
                    "--no-package-lock",
                    "--ignore-scripts",
                    "@diva.exchange/i2p-sam@5.5.2");
        }
        Tools.run("node", SCRIPTS.resolve("diva.mjs"), installed, hostSam, visitorSam);
    }

    @Test
    void txi2pHoldsAConversationByName() throws Exception {
        Tools.run(
                "/usr/bin/python3",
                SCRIPTS.resolve("twisted_chat.py"),
                work.resolve("greeter.key"),
                hostSam,
                visitorSam);
    }

    private String serve(int router, String name, int port) throws Exception {
        return keep(Run.start("serve", name, "127.0.0.1:" + port, "--data", NETWORK.data(router)))
                .awaitLine(".hollow");
    }

    /** ii knows nothing of proxies, so it runs under proxychains, with its nickname as its SOCKS login. */
    private Path joinRoom(String server, String nick) throws Exception {
        Path config = Files.writeString(
                work.resolve(nick + ".conf"),
                "strict_chain\nproxy_dns\ntcp_read_time_out 70000\n[ProxyList]\nsocks5 127.0.0.1 %d %s x\n"
                        .formatted(socksPort, nick));
        keep(Run.program("proxychains4", "-f", config, "ii", "-s", server, "-n", nick, "-i", work.resolve(nick)));
        Path directory = work.resolve(nick).resolve(server);
        awaitText(directory.resolve("out"), "Welcome");
        Files.writeString(directory.resolve("in"), "/j #newsroom\n");
        awaitText(directory.resolve("#newsroom/out"), "has joined");
        return directory.resolve("#newsroom");
    }

    private void assertSocksError(String url, int code) throws Exception {
        Run.Result result = curl(url);
        assertThat(result.exitCode()).isEqualTo(CURL_PROXY_ERROR);
        assertThat(result.err()).contains("(" + code + ")");
    }

    private Run.Result curl(Object... arguments) throws Exception {
        try (Run run = startCurl(arguments)) {
            return run.finish();
        }
    }

    private Run startCurl(Object... arguments) throws IOException {
        var command = new ArrayList<Object>(
                List.of("curl", "-sS", "--noproxy", "", "--socks5-hostname", "127.0.0.1:" + socksPort));
        command.addAll(List.of(arguments));
        return Run.program(command.toArray());
    }

    private Run keep(Run run) {
        running.add(run);
        return run;
    }

    private static void awaitText(Path file, String text) throws Exception {
        Run.await(text, () -> Files.exists(file) && Files.readString(file).contains(text));
    }
}
