package org.hollowmere.daemon.newsroom;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.hollowmere.client.Client;
import org.hollowmere.daemon.fixture.FreePorts;
import org.hollowmere.daemon.fixture.Run;
import org.hollowmere.daemon.testnet.LocalRouter;
import org.hollowmere.daemon.testnet.Testnet;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Every relay of a network is replaced, and two of its three keepers. The programs that must get in afterwards run from a
 * package of the first day. The mirror is the test's own, on loopback.
 */
class ReplacedRelaysIT {
    private static final List<String> DESKS = List.of("closed", "closed-with-page", "opened-once");

    private final Deque<AutoCloseable> running = new ArrayDeque<>();
    private final AtomicInteger mirrorRequests = new AtomicInteger();
    private final List<Path> hosts = new ArrayList<>();

    @TempDir
    Path root;

    @AfterEach
    void stopAll() throws Exception {
        for (AutoCloseable part : running) part.close();
    }

    @Test
    void anOldPackageAndADeskThatWasClosedGetIn() throws Exception {
        Testnet first = Testnet.plan(root.resolve("first"), Testnet.MIN_ROUTERS);
        Testnet second = Testnet.plan(root.resolve("second"), Testnet.MIN_ROUTERS);
        running.addAll(List.of(first::down, second::down));
        Path anotherNetworks = Files.copy(second.directory().resolve("network"), root.resolve("forged"));
        Path secondCards = Files.copy(second.directory().resolve("bootstrap"), root.resolve("second-cards"));
        Path firstCards = first.directory().resolve("bootstrap");
        Files.copy(firstCards, second.directory().resolve("bootstrap"), REPLACE_EXISTING);

        for (String keeper : List.of("a", "b", "c", "d", "e")) succeed("network", "init", root.resolve(keeper));
        Path old = signed("old", "abc", "ab", "--cards", firstCards, "--mirror", startMirror());
        for (Path folder :
                List.of(first.directory(), second.directory(), Files.createDirectory(root.resolve("package"))))
            Files.copy(old, folder.resolve("network"), REPLACE_EXISTING);
        first.up(List.of(), _ -> {});
        openNewsroom(old);

        second.up(List.of(), _ -> {});
        Path newer = signed("newer", "cde", "bcd", "--after", old, "--cards", secondCards, "--newest", "99.0");
        Path relay = first.routers().getLast().data();
        assertThat(fail("network", "publish", anotherNetworks, "--data", relay)).contains("forged");
        succeed("network", "publish", newer, "--data", relay);
        assertThat(fail("network", "publish", old, "--data", relay)).contains("older than edition 2.1");
        for (LocalRouter floodfill : first.routers().subList(0, 4))
            Run.await(
                    "the file to reach a floodfill",
                    () -> editionAt(floodfill.data()).equals("2.1"));
        Run.await(
                "a desk to hear of it", () -> desk("opened-once", "list").err().contains("Version 99.0"));

        first.down();
        assertThat(first.running()).isZero();
        awaitHosts(secondCards);

        assertThat(fail(tip("never sent"))).contains("--use-mirror");
        assertThat(desk("closed", "list").err()).contains("--use-mirror");
        assertThat(mirrorRequests).hasValue(0);
        Files.copy(anotherNetworks, root.resolve("mirrored"));
        assertThat(fail(tip("never sent", "--use-mirror"))).contains("forged");

        Files.copy(newer, root.resolve("mirrored"), REPLACE_EXISTING);
        Run.Result sent = run(tip("from an old package", "--use-mirror"));
        sent.succeeded();
        assertThat(sent.err()).contains("sees your internet address", "Version 99.0");
        assertThat(desk("closed", "list", "--use-mirror").succeeded()).contains("from an old package");
        assertThat(mirrorRequests).hasValue(3);

        assertThat(desk("closed", "list", "--use-mirror").succeeded()).contains("from an old package");
        assertThat(desk("opened-once", "list").succeeded()).contains("from an old package");
        assertThat(mirrorRequests).as("with a file that works, nobody asks").hasValue(3);

        assertThePagesAskFirst();
        assertARouterGetsIn(old);
    }

    private void assertThePagesAskFirst() throws Exception {
        int before = mirrorRequests.get();
        URI source = page("tip", "open", "--testnet");
        URI desk = page("desk", "open", "--data", root.resolve("closed-with-page"));
        browse(desk.resolve("unlock"), "passphrase=testnet+passphrase");
        String invitation =
                "invitation=" + URLEncoder.encode(Files.readString(root.resolve("stick/invitation")), UTF_8);
        assertThat(browse(source.resolve("invitation"), invitation))
                .contains("sees your internet address", "use-mirror");
        Run.await("the desk to offer the mirror", () -> browse(desk, "").contains("Fetch a newer list"));
        assertThat(mirrorRequests).hasValue(before);

        assertThat(browse(source.resolve("invitation"), invitation + "&use-mirror=yes"))
                .contains("The Courier", "Version 99.0");
        browse(desk.resolve("mirror"), "agreed=yes");
        Run.await("the desk to show the tip", () -> browse(desk, "").contains("from an old package"));
    }

    private void assertARouterGetsIn(Path old) throws Exception {
        Path data = root.resolve("latecomer");
        Run router = router(data, old, "--use-mirror");
        router.awaitLine("Joined the network");
        assertThat(succeed("status", "--data", data)).contains("edition 2.1", "Version 99.0");
        assertThat(data.resolve("network")).hasSameTextualContentAs(root.resolve("newer"));
    }

    private void openNewsroom(Path network) throws Exception {
        Path stick = root.resolve("stick");
        succeed("newsroom", "init", "The Courier", "--dir", stick);
        var started = new ArrayList<Run>();
        for (int n = 1; n <= 3; n++) {
            hosts.add(root.resolve("host" + n));
            started.add(router(hosts.getLast(), network, "--newsroom-host=" + stick.resolve("host-" + n + ".key")));
        }
        for (String name : DESKS) {
            String card = desk(name, "init", stick.resolve("invitation"), "--name", name, "--testnet")
                    .succeeded();
            succeed("newsroom", "add-journalist", card.strip(), "--dir", stick);
        }
        for (Run host : started) host.awaitLine("host is online");
        succeed("newsroom", "publish", stick.resolve("roster"), "--testnet");
        for (String name : DESKS) desk(name, "list").succeeded();
    }

    /** They have lost all their guards at once. No desk is opened meanwhile. */
    private void awaitHosts(Path cards) throws Exception {
        Run.await(
                "the hosts to be back",
                () -> run(
                                        "tip",
                                        "send",
                                        root.resolve("stick/invitation"),
                                        "--message",
                                        "probe",
                                        "--testnet",
                                        "--no-send-unchecked",
                                        "--bootstrap",
                                        cards)
                                .exitCode()
                        == 0);
    }

    /** Each letter names a keeper. */
    private Path signed(String name, String keepers, String signers, Object... options) throws Exception {
        Path file = root.resolve(name);
        var draft = new ArrayList<>(List.<Object>of("network", "draft", file));
        draft.addAll(Arrays.asList(options));
        keepers.chars().forEach(keeper -> draft.add("--keeper=" + root.resolve((char) keeper + ".pub")));
        succeed(draft.toArray());
        for (char signer : signers.toCharArray()) succeed("network", "sign", file, "--key", root.resolve("" + signer));
        return file;
    }

    private String startMirror() throws Exception {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
        server.createContext("/network", exchange -> {
            mirrorRequests.incrementAndGet();
            exchange.sendResponseHeaders(200, 0);
            Files.copy(root.resolve("mirrored"), exchange.getResponseBody());
            exchange.close();
        });
        server.start();
        running.push(() -> server.stop(0));
        return "http://127.0.0.1:" + server.getAddress().getPort() + "/network";
    }

    private Run router(Path data, Path network, String option) throws Exception {
        Run router = Run.start(
                "router",
                "--testnet",
                "--data",
                data,
                "--listen=127.0.0.1:" + FreePorts.next(),
                "--network",
                network,
                option);
        running.push(router);
        return router;
    }

    private static String editionAt(Path data) throws Exception {
        try (Client client = Client.connect(data)) {
            return client.status().object("network_file").text("edition");
        }
    }

    private URI page(Object... command) throws Exception {
        Run program = start(with(command, "--no-browser"));
        running.push(program);
        return URI.create(program.awaitLine("http://").replaceAll(".*(http://\\S+).*", "$1"));
    }

    /** It posts the form, unless that is empty. */
    private static String browse(URI address, String form) throws Exception {
        var request = HttpRequest.newBuilder(address).timeout(Run.TIMEOUT).header("Accept", "text/html");
        if (!form.isEmpty())
            request.header("Content-Type", "application/x-www-form-urlencoded")
                    .POST(HttpRequest.BodyPublishers.ofString(form));
        try (var browser = HttpClient.newBuilder()
                .followRedirects(HttpClient.Redirect.NORMAL)
                .build()) {
            return browser.send(request.build(), HttpResponse.BodyHandlers.ofString())
                    .body();
        }
    }

    private Object[] tip(String message, Object... options) {
        return with(
                new Object[] {"tip", "send", root.resolve("stick/invitation"), "--testnet", "--message", message},
                options);
    }

    private Run.Result desk(String name, Object... arguments) throws Exception {
        return run(with(with(new Object[] {"desk"}, arguments), "--data", root.resolve(name)));
    }

    private String succeed(Object... command) throws Exception {
        return run(command).succeeded();
    }

    private String fail(Object... command) throws Exception {
        Run.Result result = run(command);
        assertThat(result.exitCode()).as(result.out()).isNotZero();
        return result.err();
    }

    private Run.Result run(Object... command) throws Exception {
        try (Run run = start(command)) {
            return run.finish();
        }
    }

    private Run start(Object... command) throws Exception {
        return Run.start(
                Map.of(
                        "HOLLOWMERE_JAVA_OPTS",
                        "-Dhollowmere.home=" + root.resolve("package"),
                        "HOLLOWMERE_PASSPHRASE",
                        "testnet passphrase",
                        "HOLLOWMERE_KEYS_PASSPHRASE",
                        "a keeper's passphrase",
                        "HOLLOWMERE_PHRASE",
                        ""),
                command);
    }

    private static Object[] with(Object[] command, Object... more) {
        var all = new ArrayList<>(Arrays.asList(command));
        all.addAll(Arrays.asList(more));
        return all.toArray();
    }
}
