package org.hollowmere.daemon.libraries;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.net.StandardProtocolFamily;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.hollowmere.client.SocketPath;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The libraries' cases that a real router does not bring about on demand. */
@Timeout(300)
class ScriptedRouterIT {
    @TempDir
    Path folder;

    @BeforeAll
    static void install() throws Exception {
        Library.installed();
    }

    @ForSocketClients
    void aLateMessageIsLeftOutWithTheRestOfItsStream(Library library) throws Exception {
        Path data = Files.createDirectory(folder.resolve("a long name ".repeat(12)));
        try (var server = ServerSocketChannel.open(StandardProtocolFamily.UNIX)) {
            SocketPath.use(data.resolve("api.sock"), server::bind);
            try (Peer reader = library.startPeer(data, "name", "live").tell("read 1");
                    SocketChannel router = server.accept()) {
                var requests = new BufferedReader(Channels.newReader(router, UTF_8));
                write(router, reply(requests.readLine(), "\"address\":\"me\",\"new\":\"é\u2028\""));
                write(router, "{\"event\":\"of a later version\"}\n");
                write(router, message("late", 0, -1) + message("late", 1, 600_000) + message("timely", 7, 600_000));

                String ack = requests.readLine();
                assertThat(ack).contains("\"op\":\"ack\"", "\"stream\":\"id of timely\"", "\"seq\":7");
                write(router, reply(ack, "\"new\":1"));
                assertThat(reader.lines(2)).containsExactly("me", "message 7 " + Peer.describe("abc", 3));
                reader.finish();
                assertThat(requests.readLine()).isNull();
            }
        }
    }

    @ForSocketClients
    void aRouterThatIsNotRunningIsReportedAtOnce(Library library) throws Exception {
        try (Peer peer = library.startPeer(folder, "name", "live")) {
            assertThat(peer.line()).isEqualTo("error disconnected");
            peer.finish();
        }
    }

    @ForHandlers
    void aRequestThatFailsHasItsOutcomeThoughItsStreamEndsInTheSameRead(Library library) throws Exception {
        try (var server = ServerSocketChannel.open(StandardProtocolFamily.UNIX)) {
            SocketPath.use(folder.resolve("api.sock"), server::bind);
            try (Peer asker = library.startPeer(folder, "-", "live").tell("ask them 1");
                    SocketChannel router = server.accept()) {
                var requests = new BufferedReader(Channels.newReader(router, UTF_8));
                write(router, reply(requests.readLine(), "\"address\":\"me\""));
                String send = requests.readLine();
                String about = send.replaceFirst(".*(\"stream\":\"[^\"]*\").*", "{$1,\"reason\":\"not_found\",");
                router.write(UTF_8.encode(reply(send, "\"seq\":0")
                        + about + "\"event\":\"failed\",\"seq\":0,\"outcome\":\"not_delivered\"}\n"
                        + about + "\"event\":\"closed\"}\n"));
                assertThat(asker.lines(2)).containsExactly("me", "failed not_delivered not_found");
            }
        }
    }

    private static String reply(String request, String fields) {
        return "{" + request.replaceFirst(".*(\"id\":\\d+).*", "$1") + ",\"ok\":true," + fields + "}\n";
    }

    private static String message(String stream, int seq, long millisLeft) {
        return "{\"stream\":\"" + stream + "\",\"stream_id\":\"id of " + stream + "\",\"from\":\"them\",\"seq\":" + seq
                + ",\"deadline\":" + (System.currentTimeMillis() + millisLeft)
                + ",\"data\":\"YWJj\",\"event\":\"message\"}\n";
    }

    /** A byte at a time, so that lines and characters come in pieces. */
    private static void write(SocketChannel router, String text) throws Exception {
        for (byte each : text.getBytes(UTF_8)) router.write(ByteBuffer.wrap(new byte[] {each}));
    }
}
