package org.hollowmere.daemon.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.hollowmere.daemon.fixture.Run.hollowmere;

import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.hollowmere.client.Client;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.daemon.fixture.FreePorts;
import org.hollowmere.daemon.fixture.Run;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every mistake gets a clear message, the right exit code and no stack trace. */
class BadInputIT {
    private static final InetAddress LOOPBACK = InetAddress.ofLiteral("127.0.0.1");

    private Path root;
    private Path data;
    private Path bootstrap;
    private int port;

    @BeforeEach
    void prepare(@TempDir Path directory) throws Exception {
        root = directory;
        data = root.resolve("a path with spaces, too long for a Unix socket " + "x".repeat(80));
        port = FreePorts.next();
        String deadCard = hollowmere("card", "--data", root.resolve("dead"), "--listen", "127.0.0.1:9")
                .out();
        bootstrap = Files.writeString(root.resolve("bootstrap"), "# A comment\n\n" + deadCard);
    }

    @Test
    void badUsage() throws Exception {
        expect(2, "--floodfill", hollowmere("router", "--floodfil"));
        expect(2, "router", hollowmere("ruter"));
        expect(2, "not IP:PORT", hollowmere("router", "--listen", "7470"));
        expect(2, "--listen", hollowmere("card", "--data", data));
        expect(2, "no such file", hollowmere("router", "--config", root.resolve("absent.toml")));
        expect(2, "checksum", hollowmere("send", "--data", data, "b" + "a".repeat(55) + ".hollow", "hello"));
    }

    @Test
    void noRouterOrTestnet() throws Exception {
        expect(1, "Start one with `hollowmere router`", hollowmere("status", "--data", root));
        expect(1, "no testnet", hollowmere("testnet", "down", "--dir", root));
        assertThat(hollowmere("status", "--data", root, "--json").out())
                .startsWith("{\"ok\":false,\"error\":\"no_router\"");
    }

    @Test
    void noJdk() throws Exception {
        try (Run run = Run.start(Map.of("HOLLOWMERE_JAVA_HOME", root.toString()), "status")) {
            expect(1, "JDK 25", run.finish());
        }
    }

    @Test
    void portInUse() throws Exception {
        try (var _ = new DatagramSocket(port, LOOPBACK)) {
            expect(1, "choose another address or port", hollowmere(router()));
        }
    }

    @Test
    void uselessBootstrapFile() throws Exception {
        expect(
                2,
                "add --testnet",
                hollowmere("router", "--data", data, "--listen", "127.0.0.1:" + port, "--bootstrap", bootstrap));
        Files.writeString(bootstrap, "\n" + Files.readString(bootstrap).strip() + "aa");
        expect(2, "Line 4 of the bootstrap file", hollowmere(router()));
        Files.writeString(bootstrap, "");
        expect(2, "the bootstrap list is empty", hollowmere(router()));
    }

    /** The systemd unit gives up on that status alone. */
    @Test
    void settingsThatARouterRefusesAreBadUsage() throws Exception {
        expect(2, "does not relay", hollowmere("router", "--data", data, "--monthly-cap", "500GB"));
        expect(2, "opens no destinations", hollowmere("router", "--data", data, "--relay", "--socks", port));
        expect(2, "cannot have --socks", hollowmere("router", "--data", data, "--sleep", "--socks", port));
    }

    @Test
    void soAreThoseThatABridgeRefuses() throws Exception {
        expect(2, "listens in public", hollowmere("bridge", "--data", data, "--listen", "0.0.0.0:" + port));
    }

    @Test
    void withNoHomeDataGoesNowhereByItself() throws Exception {
        Map<String, String> homeless = Map.of("HOME", "", "XDG_DATA_HOME", "", "HOLLOWMERE_JAVA_OPTS", "-Duser.home=?");
        for (String command : List.of("card --listen 127.0.0.1:9", "keys list", "desk list", "testnet status")) {
            try (Run run = Run.start(homeless, (Object[]) command.split(" ", -1))) {
                expect(2, "no home folder", run.finish());
            }
        }
        try (Run run = Run.start(homeless, "card", "--listen", "127.0.0.1:9", "--data", data)) {
            run.finish().succeeded();
        }
    }

    @Test
    void aCrashWritesNoMemoryToTheDisk() throws Exception {
        try (Run running = Run.start(router())) {
            running.awaitLine("Started");
            Path process = Path.of("/proc", Long.toString(running.process().pid()));
            assertThat(Files.readString(process.resolve("limits"))).containsPattern("Max core file size +0 +0 ");
            assertThat(Files.readString(process.resolve("coredump_filter")).strip())
                    .matches("0+");
        }
    }

    @Test
    void damagedKey() throws Exception {
        Path key = Files.writeString(Files.createDirectories(data).resolve("router.key"), "half a k");

        expect(1, "is damaged", hollowmere(router()));
        expect(1, "is damaged", hollowmere("card", "--data", data, "--listen", "127.0.0.1:1"));
        assertThat(key).hasContent("half a k");
    }

    @Test
    void aLoneRouterSaysSoKeepsItsDirectoryIgnoresGarbageAndStopsCleanly() throws Exception {
        try (Run running = Run.start(router())) {
            running.awaitLine("Started");
            expect(
                    1,
                    "already running",
                    hollowmere("router", "--data", data, "--listen", "127.0.0.1:" + FreePorts.next()));
            sendGarbageAndExpectNoReply();
            running.awaitLine("No router from the bootstrap file");
            try (Client client = Client.connect(data)) {
                assertThat(client.status().flag("ready")).isFalse();
            }

            running.process().destroy();
            expect(0, "Stopped", running.finish());
            assertThat(data.resolve("api.sock")).doesNotExist();
        }
    }

    private void sendGarbageAndExpectNoReply() throws IOException {
        var random = new SplittableRandom(1);
        try (var socket = new DatagramSocket(0, LOOPBACK)) {
            for (int i = 0; i < 3000; i++) {
                byte[] garbage = Bytes.random(random, i);
                if (i % 2 == 1) garbage[0] = (byte) (i / 2 % 8); // Some begin as real packets do.
                socket.send(new DatagramPacket(garbage, garbage.length, LOOPBACK, port));
            }
            socket.setSoTimeout(2000);
            assertThatThrownBy(() -> socket.receive(new DatagramPacket(new byte[2048], 2048)))
                    .isInstanceOf(SocketTimeoutException.class);
        }
    }

    private Object[] router() {
        return new Object[] {
            "router", "--testnet", "--data", data, "--listen", "127.0.0.1:" + port, "--bootstrap", bootstrap
        };
    }

    private static void expect(int exitCode, String explanation, Run.Result result) {
        assertThat(result.err()).contains(explanation).doesNotContain("Exception", "\tat ");
        assertThat(result.exitCode()).isEqualTo(exitCode);
    }
}
