package org.hollowmere.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.BufferedReader;
import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.nio.channels.Channels;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class ClientTest {
    private Client client;
    private SocketChannel router;

    @BeforeEach
    void connectThroughAPathTooLongForTheKernel(@TempDir Path root) throws IOException {
        Path data = Files.createDirectory(root.resolve("d".repeat(150)));
        try (var listener = ServerSocketChannel.open(StandardProtocolFamily.UNIX)) {
            SocketPath.use(data.resolve("api.sock"), listener::bind);
            client = Client.connect(data);
            router = listener.accept();
        }
    }

    @AfterEach
    void disconnect() throws IOException {
        client.close();
        router.close();
    }

    @Test
    void matchesRepliesToRequestsInAnyOrder() throws IOException {
        var first = client.send("a", "there.hollow", "hi".getBytes(UTF_8));
        var second = client.answer("b", new byte[0]);
        assertThat(new BufferedReader(Channels.newReader(router, UTF_8)).readLine())
                .isEqualTo("{\"id\":0,\"op\":\"send\",\"stream\":\"a\",\"to\":\"there.hollow\",\"data\":\"aGk=\"}");

        say("{'id':1,'ok':false,'error':'stream_closed','hint':'Open another.'}", "{'id':0,'ok':true,'seq':7}");

        assertThat(Client.await(first)).isEqualTo(7);
        assertThatThrownBy(() -> Client.await(second))
                .isInstanceOfSatisfying(
                        Refusal.class, refusal -> assertThat(refusal.code()).isEqualTo("stream_closed"));
    }

    @Test
    void tellsWhatADropAddsToItsEvents() throws IOException {
        say(
                "{'event':'delivered','stream':'a','seq':0,'as':'stored','until':86400000}",
                "{'event':'message','stream':'b','from':'x','seq':4,'data':'','reply_to':'there','gap':true}",
                "{'event':'message','stream':'b','from':'x','seq':5,'data':''}");
        client.next();
        var first = (Event.Message) client.next();
        var second = (Event.Message) client.next();

        assertThat(client.storedUntil("a")).isEqualTo("1970-01-02T00:00:00Z");
        assertThat(client.replyTo(first)).isEqualTo("there");
        assertThat(client.followsGap(first)).isTrue();
        assertThat(client.replyTo(second)).isNull();
        assertThat(client.followsGap(second)).isFalse();
    }

    @Test
    void acknowledgesAStoredMessageByItsStreamsId() throws IOException {
        say(
                "{'event':'message','stream':7,'stream_id':'in-1','from':'x','seq':4,'data':''}",
                "{'event':'message','stream':'b','from':'x','seq':5,'data':''}");

        var _ = client.ack((Event.Message) client.next());
        var _ = client.ack((Event.Message) client.next());

        var requests = new BufferedReader(Channels.newReader(router, UTF_8));
        assertThat(requests.readLine()).endsWith("\"stream\":\"in-1\",\"seq\":4}");
        assertThat(requests.readLine()).endsWith("\"stream\":\"b\",\"seq\":5}");
    }

    @Test
    void deliversTheLastEventsBeforeItReportsTheDisconnect() throws IOException {
        var unanswered = client.request("status");
        say("{'event':'invented_later'}", "{'event':'delivered','stream':'a','seq':3}");
        router.shutdownOutput();

        assertThatThrownBy(() -> Client.await(unanswered)).hasMessageContaining("closed");
        assertThat(client.next()).isEqualTo(new Event.Delivered("a", 3));
        assertThatThrownBy(client::next).hasMessageContaining("closed");
    }

    @Test
    void aRequestThatCannotBeWrittenFailsWithTheRoutersLastWord() throws IOException {
        router.shutdownInput();
        var unwritten = client.ack("a", 0);
        say("{'event':'stopped','error':'storage','hint':'The mail is damaged.'}");
        router.shutdownOutput();

        assertThatThrownBy(() -> Client.await(unwritten))
                .isNotInstanceOf(Refusal.class)
                .hasMessage("storage: The mail is damaged.");
    }

    @Test
    void findsAReplyBehindMoreEventsThanItWouldOtherwiseHold() throws IOException {
        var reply = client.request("status");
        String message = "{'event':'message','stream':'a','from':'x','seq':0,'data':'" + "A".repeat(1 << 20) + "'}";
        for (int i = 0; i < 20; i++) say(message);
        say("{'id':0,'ok':true,'ready':true}");

        assertThat(Client.await(reply).flag("ready")).isTrue();
    }

    @Test
    void dropsALateMessageWithTheRestOfItsStreamAndNeverAcknowledgesPastIt() throws IOException {
        long later = System.currentTimeMillis() + 600_000;
        say(message("a", 0, later), message("a", 1, 1), message("a", 2, later), message("b", 0, later));

        assertThat(List.of(client.next(), client.next()))
                .map(event -> event instanceof Event.Message message ? message.stream() + message.seq() : event)
                .containsExactly("a0", "b0");
        assertThat(client.ack("a", 2)).isCompletedExceptionally();
        assertThat(client.ack("a", 0)).isNotDone();
        assertThat(new BufferedReader(Channels.newReader(router, UTF_8)).readLine())
                .endsWith("\"seq\":0}");
    }

    @Test
    void anAckPassesSendsThatTheRouterHasNoRoomFor() throws Exception {
        var requests = new BufferedReader(Channels.newReader(router, UTF_8));
        Thread sender = Thread.ofPlatform().daemon().start(() -> {
            for (int i = 0; i < 9; i++) {
                var _ = client.answer("a", new byte[1 << 20]);
            }
        });
        for (int i = 0; i < 8; i++) requests.readLine();
        while (sender.getState() != Thread.State.WAITING) Thread.sleep(10);

        var _ = client.ack("a", 0);
        assertThat(requests.readLine()).contains("\"ack\"");
        say("{'id':0,'ok':true,'seq':0}");
        assertThat(requests.readLine()).contains("\"send\"");
    }

    @Test
    void aSendPassesAnotherStreamThatFillsTheWindow() throws Exception {
        var requests = new BufferedReader(Channels.newReader(router, UTF_8));
        var opened = client.request("open");
        say("{'id':0,'ok':true,'send_window':300}");
        Client.await(opened);
        var _ = client.answer("stuck", new byte[100]);
        Thread sender = Thread.ofPlatform().daemon().start(() -> {
            var _ = client.answer("stuck", new byte[1]);
        });
        while (sender.getState() != Thread.State.WAITING) Thread.sleep(10);

        var _ = client.answer("other", new byte[1]);
        assertThat(requests.lines().limit(3).toList().get(2)).contains("other");
    }

    @Test
    void whileAReplyIsAwaitedOnlySoManyLiveMessagesAreKept() throws IOException {
        var reply = client.request("status");
        String data = "'data':'" + "A".repeat((1 << 20) / 3 * 4) + "'";
        for (int seq = 0; seq < 100; seq++)
            say(message("a", seq, Long.MAX_VALUE - 1).replace("'data':''", data));
        say("{'event':'published','version':1}", "{'id':0,'ok':true}");
        Client.await(reply);

        int kept = 0;
        while (client.next() instanceof Event.Message message)
            assertThat(message.seq()).isEqualTo(kept++);
        assertThat(kept).isBetween(10, 64);
        assertThat(client.ack("a", kept)).isCompletedExceptionally();
    }

    @Test
    void aRequestFromAnInterruptedThreadIsAnswered() throws IOException {
        Thread.currentThread().interrupt();
        var reply = client.request("status");
        assertThat(Thread.interrupted()).isTrue();

        assertThat(new BufferedReader(Channels.newReader(router, UTF_8)).readLine())
                .contains("\"status\"");
        say("{'id':0,'ok':true,'ready':true}");
        assertThat(Client.await(reply).flag("ready")).isTrue();
    }

    @Test
    void anInterruptInTheMiddleOfALineLeavesItWhole() throws Exception {
        var requests = new BufferedReader(Channels.newReader(router, UTF_8));
        var stillInterrupted = new CompletableFuture<Boolean>();
        Thread sender = Thread.ofPlatform().daemon().start(() -> {
            var _ = client.answer("a", new byte[1 << 20]);
            stillInterrupted.complete(Thread.interrupted());
        });
        assertThat(requests.read()).isEqualTo('{');
        sender.interrupt();

        assertThat(requests.readLine().endsWith("\"}")).isTrue();
        assertThat(stillInterrupted.get()).isTrue();
        say("{'event':'delivered','stream':'a','seq':0}");
        assertThat(client.next()).isEqualTo(new Event.Delivered("a", 0));
    }

    @Test
    void closingEndsARequestThatTheRouterDoesNotRead() throws Exception {
        var reply =
                CompletableFuture.completedFuture(new byte[1 << 20]).thenComposeAsync(data -> client.answer("a", data));
        assertThat(Channels.newInputStream(router).read()).isEqualTo('{');
        client.close();

        assertThatThrownBy(() -> Client.await(reply)).hasMessageContaining("closed");
    }

    private static String message(String stream, long seq, long deadline) {
        return "{'event':'message','stream':'%s','from':'x','seq':%d,'deadline':%d,'data':''}"
                .formatted(stream, seq, deadline);
    }

    private void say(String... lines) throws IOException {
        for (String line : lines) {
            Channels.newOutputStream(router).write((line.replace('\'', '"') + "\n").getBytes(UTF_8));
        }
    }
}
