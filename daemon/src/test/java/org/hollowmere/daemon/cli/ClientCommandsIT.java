package org.hollowmere.daemon.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.nio.channels.Channels;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.hollowmere.client.SocketPath;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.daemon.fixture.Run;
import org.hollowmere.daemon.fixture.UnsyncableOutput;
import org.hollowmere.daemon.testnet.LocalRouter;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The real commands, with the test in the router's place. */
@Timeout(240)
class ClientCommandsIT {
    private static final String ADDRESS =
            new Seed(new byte[Seed.SIZE]).address(new SodiumCrypto()).revealText();
    private static final String OPENED = "{'id':0,'ok':true,'address':'" + ADDRESS + "'}";
    private static final String ACCEPTED = "{'id':1,'ok':true,'seq':0}";
    private static final String MESSAGE =
            "{'event':'message','stream':'%s','from':'x','seq':0,'deadline':%d,'data':'%s'}";

    @AutoClose
    private ServerSocketChannel router;

    private Path data;

    @BeforeEach
    void listen(@TempDir Path directory) throws IOException {
        data = directory;
        router = ServerSocketChannel.open(StandardProtocolFamily.UNIX);
        SocketPath.use(data.resolve("api.sock"), router::bind);
    }

    @ParameterizedTest
    @ValueSource(strings = {"send", "ping", "lookup"})
    void aShortNameStandsForItsAddress(String command) throws Exception {
        Files.writeString(data.resolve("names"), "paper " + ADDRESS + "\n");
        try (Run _ = command.equals("send")
                        ? Run.start(command, "paper", "hello", "--data", data)
                        : Run.start(command, "paper", "--data", data);
                SocketChannel connection = router.accept()) {
            var requests = new BufferedReader(Channels.newReader(connection, UTF_8));
            if (command.equals("send")) {
                requests.readLine();
                say(connection, OPENED);
            }

            assertThat(requests.readLine()).contains(command, ADDRESS).doesNotContain("paper");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void sendSaysThatTheMessageMayHaveArrivedIfItsRouterDies(boolean accepted) throws Exception {
        Run.Result result = sendThroughARouterThatEndsAfter(accepted ? ACCEPTED : "{}");

        assertThat(result.exitCode()).isNotZero();
        assertThat(result.out()).contains("\"error\":\"no_router\"", "\"outcome\":\"unknown\"");
        assertThat(result.err()).contains("may or may not have arrived");
    }

    @Test
    void sendReportsTheOutcomeThatItsRouterGaveBeforeItStopped() throws Exception {
        Run.Result result = sendThroughARouterThatEndsAfter(ACCEPTED
                + "\n{'event':'failed','stream':'send','seq':0,'outcome':'not_delivered','reason':'not_ready'}");

        assertThat(result.out()).contains("\"outcome\":\"not_delivered\"");
    }

    @Test
    void listenSaysWhyItsMailboxHasStopped() throws Exception {
        try (Run listen = Run.start("listen", "a", "--mailbox", "--one-copy", "--json", "--data", data);
                SocketChannel connection = router.accept()) {
            new BufferedReader(Channels.newReader(connection, UTF_8)).readLine();
            say(connection, OPENED + "\n{'event':'stopped','error':'storage','hint':'The mail is damaged.'}");
            connection.shutdownOutput();
            Run.Result result = listen.finish();

            assertThat(result.exitCode()).isNotZero();
            assertThat(result.out()).contains("\"error\":\"storage\"");
            assertThat(result.err()).contains("The mail is damaged.");
        }
    }

    @Test
    void listenAcknowledgesNothingThatItCannotSyncToItsFile() throws Exception {
        try (Run listen = UnsyncableOutput.start(Map.of(), "listen", "a", "--mailbox", "--one-copy", "--data", data);
                SocketChannel connection = router.accept()) {
            var requests = new BufferedReader(Channels.newReader(connection, UTF_8));
            requests.readLine();
            say(connection, OPENED + "\n" + MESSAGE.formatted("mail", Long.MAX_VALUE, ""));

            assertThat(requests.lines().filter(line -> line.contains("\"ack\"")).findFirst())
                    .isEmpty();
            Run.Result result = listen.finish();
            assertThat(result.exitCode()).isNotZero();
            assertThat(result.err()).contains("Cannot sync standard output");
        }
    }

    @Test
    void listenSaysThatAMailboxKeepsAMessageWhoseAckItRefuses() throws Exception {
        try (Run listen = Run.start("listen", "a", "--mailbox", "--one-copy", "--count", 1, "--data", data);
                SocketChannel connection = router.accept()) {
            var requests = new BufferedReader(Channels.newReader(connection, UTF_8));
            requests.readLine();
            say(connection, OPENED + "\n" + MESSAGE.formatted("mail", Long.MAX_VALUE, ""));
            assertThat(requests.readLine()).contains("\"ack\"");
            say(connection, "{'id':1,'ok':false,'error':'storage','hint':'The disk is full.'}");

            assertThat(listen.finish().err())
                    .contains("may show this message again")
                    .doesNotContain("no receipt");
        }
    }

    @Test
    void listenWithBlockedOutputBeginsNoMessageAfterItsDeadline() throws Exception {
        Process listen = new ProcessBuilder(
                        LocalRouter.launcher().toString(), "listen", "a", "--json", "--data", data.toString())
                .start();
        try (SocketChannel connection = router.accept();
                BufferedReader printed = listen.inputReader(UTF_8)) {
            var requests = new BufferedReader(Channels.newReader(connection, UTF_8));
            requests.readLine();
            say(connection, OPENED);
            printed.readLine();
            Duration life = Duration.ofSeconds(1);
            String moreThanAPipeHolds = "A".repeat(1 << 20);
            say(connection, MESSAGE.formatted("blocking", Long.MAX_VALUE, moreThanAPipeHolds));
            say(connection, MESSAGE.formatted("late", System.currentTimeMillis() + life.toMillis(), ""));
            say(connection, MESSAGE.formatted("timely", Long.MAX_VALUE, ""));
            Thread.sleep(life.plusSeconds(1));

            assertThat(printed.readLine()).contains(moreThanAPipeHolds);
            assertThat(requests.readLine()).contains("\"ack\"", "blocking");
            say(connection, "{'id':1,'ok':true}");
            assertThat(printed.readLine()).contains("timely");
            assertThat(requests.readLine()).contains("\"ack\"", "timely");
        } finally {
            listen.destroyForcibly();
        }
    }

    private Run.Result sendThroughARouterThatEndsAfter(String lastLines) throws Exception {
        try (Run send = Run.start("send", ADDRESS, "hello", "--json", "--data", data);
                SocketChannel connection = router.accept()) {
            var requests = new BufferedReader(Channels.newReader(connection, UTF_8));
            requests.readLine();
            say(connection, OPENED);
            assertThat(requests.readLine()).contains("\"send\"");
            say(connection, lastLines);
            connection.shutdownOutput();
            return send.finish();
        }
    }

    private static void say(SocketChannel connection, String line) throws IOException {
        Channels.newOutputStream(connection).write((line.replace('\'', '"') + "\n").getBytes(UTF_8));
    }
}
