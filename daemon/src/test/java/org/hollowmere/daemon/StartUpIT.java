package org.hollowmere.daemon;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.hollowmere.client.SocketPath;
import org.hollowmere.daemon.fixture.FreePorts;
import org.hollowmere.daemon.fixture.LoneRouter;
import org.hollowmere.daemon.fixture.Run;
import org.hollowmere.daemon.fixture.Wire;
import org.hollowmere.node.RouterLoop;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.sqlite.SQLiteJDBCLoader;

/** What a router that is short of CPU cannot afford when it starts. */
class StartUpIT {
    private static final int APPLICATIONS = 40;
    private static final int TURNS = 8;

    @TempDir
    Path data;

    @Test
    void theCommandLinesAndTheMailboxsClassesComeFromTheCache() throws Exception {
        String listen = "127.0.0.1:" + FreePorts.next();
        var logClasses = Map.of("HOLLOWMERE_JAVA_OPTS", "-Xlog:class+load");
        try (Run router =
                Run.start(logClasses, "router", "--testnet", "--floodfill", "--listen", listen, "--data", data)) {
            router.awaitLine("Started on UDP port");
            try (var wire = new Wire(data)) {
                wire.say("{'id':1,'op':'open','name':'box','mailbox':true,'one_copy':true}");

                for (String name : List.of("picocli.CommandLine", "org.sqlite.core.NativeDB")) {
                    assertThat(router.awaitLine(" " + name + " source:")).contains("shared objects file");
                }
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"1000000, true", "100000, false"})
    void onlyARelayOnAFastLineTakesTheOptimisingCompiler(int upKbit, boolean takesIt) throws Exception {
        String listen = "127.0.0.1:" + FreePorts.next();
        Path folder = data.resolve("two words");
        try (Run router = Run.start(
                "router",
                "--testnet",
                "--relay",
                "--floodfill",
                "--listen",
                listen,
                "--data",
                folder,
                "--up-kbit=" + upKbit)) {
            assertThat(router.awaitLine("Started on UDP port")).endsWith(folder.toString());
            assertThat(router.process().info().commandLine().orElseThrow().contains("fast-relay.options"))
                    .isEqualTo(takesIt);
        }
    }

    @Test
    void itDoesNotTidyTheTemporaryFilesOfOtherPrograms(@TempDir Path temporary) throws Exception {
        Path others = Files.createFile(temporary.resolve("sqlite-" + SQLiteJDBCLoader.getVersion() + "-other.so"));
        String listen = "127.0.0.1:" + FreePorts.next();
        var options = Map.of("HOLLOWMERE_JAVA_OPTS", "-Xlog:class+load -Djava.io.tmpdir=" + temporary);
        try (Run router =
                Run.start(options, "router", "--testnet", "--floodfill", "--listen", listen, "--data", data)) {
            router.awaitLine("Started on UDP port");
            try (var wire = new Wire(data)) {
                wire.say("{'id':1,'op':'open','name':'box','mailbox':true,'one_copy':true}");
                router.awaitLine(" org.sqlite.jdbc4.JDBC4Statement source:");
            }
        }

        assertThat(others).exists();
    }

    @Test
    void applicationsThatConnectTogetherAreAllAnsweredWithinAFewTurns() throws Exception {
        var applications = new ArrayList<SocketChannel>();
        try (Daemon daemon = LoneRouter.start(data)) {
            var answered = new CompletableFuture<Long>();
            daemon.loop().execute(() -> {
                while (applications.size() < APPLICATIONS) applications.add(askForStatus());
                afterTurns(
                        daemon.loop(),
                        TURNS,
                        () -> answered.complete(applications.stream()
                                .filter(StartUpIT::hasAnswer)
                                .count()));
            });

            assertThat(answered).succeedsWithin(Run.TIMEOUT).isEqualTo((long) APPLICATIONS);
        } finally {
            for (SocketChannel application : applications) application.close();
        }
    }

    /** Each turn outlasts the timer that it sets, so that timer runs in the next. */
    private static void afterTurns(RouterLoop loop, int turns, Runnable action) {
        loop.after(1, turns == 1 ? action : () -> afterTurns(loop, turns - 1, action));
        LockSupport.parkNanos(5_000_000);
    }

    private SocketChannel askForStatus() {
        try {
            SocketChannel channel = SocketPath.use(data.resolve("api.sock"), SocketChannel::open);
            channel.write(UTF_8.encode("{\"id\":1,\"op\":\"status\"}\n"));
            channel.configureBlocking(false);
            return channel;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static boolean hasAnswer(SocketChannel channel) {
        try {
            return channel.read(ByteBuffer.allocate(1)) > 0;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
