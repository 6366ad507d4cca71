package org.hollowmere.daemon.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.hollowmere.client.Client;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.stream.Stream;
import org.hollowmere.daemon.Daemon;
import org.hollowmere.daemon.fixture.LoneRouter;
import org.hollowmere.daemon.fixture.Run;
import org.hollowmere.mail.Mailbox;
import org.hollowmere.mail.Mailboxes;
import org.hollowmere.mail.Placement;
import org.hollowmere.mail.box.StoredMessage;
import org.hollowmere.mail.facts.Origin;
import org.hollowmere.mail.send.Outbox;
import org.hollowmere.node.Budget;
import org.hollowmere.node.RouterLoop;
import org.hollowmere.upgrade.mail.MailConverter;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The router is alone, so no floodfill ever acknowledges its mailbox. */
@Timeout(240)
class MailboxBindingTest {
    private static final int MIB = 1 << 20;

    private final Budget ofAllConnections = new Budget(MIB);
    private final OutputQueue outputQueue = new OutputQueue(ofAllConnections, () -> {});
    private final ByteArrayOutputStream written = new ByteArrayOutputStream();
    private final AtomicInteger receipts = new AtomicInteger();
    private Daemon daemon;
    private RouterLoop loop;
    private Mailboxes mailboxes;
    private Mailbox mailbox;

    @BeforeEach
    void start(@TempDir Path data) throws Exception {
        daemon = LoneRouter.start(data);
        loop = daemon.loop();
        mailboxes = new Mailboxes(loop, daemon.directory(), 8 * MIB, new Budget(MIB), new MailConverter());
        var opened = new CompletableFuture<Mailbox>();
        loop.execute(() -> mailboxes.open("box", Placement.ONE_COPY, opened::complete, opened::completeExceptionally));
        mailbox = opened.get();
    }

    @AfterEach
    void stop() throws InterruptedException {
        daemon.close();
        mailboxes.close(Duration.ofMinutes(1));
    }

    @Test
    void aReaderThatWaitsIsLetInWhenMailArrives() throws Exception {
        loop.submit(this::bindReader).get();
        assertThat(lines()).isEmpty();

        loop.execute(() -> mailbox.onMessage(streamFromAPeer(), 0, new Message(new byte[1]), loop.now() + 600_000));

        assertThat(lines()).first().asString().contains("\"ok\":true");
        Run.await("the message", () -> lines().size() == 2);
        assertThat(lines().getLast()).contains("\"event\":\"message\"");
    }

    @Test
    void mailThatIsPushedOutForAnotherApplicationIsShownLaterInItsPlace() throws Exception {
        MailboxBinding reader = loop.submit(this::bindReader).get();
        Stream stream = streamFromAPeer();
        loop.execute(() -> {
            for (int seq = 0; seq < 5; seq++)
                mailbox.onMessage(stream, seq, new Message(new byte[150_000]), loop.now() + 600_000);
        });
        Budget another = ofAllConnections.share(MIB);
        Run.await(
                "the reader's queue to fill",
                () -> loop.submit(() -> !another.hasRoomFor(260_000)).get());

        assertThat(loop.submit(() -> another.makeRoomFor(260_000)).get()).isTrue();

        Run.await("all the mail", () -> {
            loop.execute(reader::onFlushed);
            return lines().size() == 6;
        });
        assertThat(lines().stream().skip(1).map(line -> line.replaceAll(".*\"seq\":(\\d+).*", "$1")))
                .containsExactly("0", "1", "2", "3", "4");
    }

    @Test
    void aFetchIsAnsweredOnlyWhenAllThatIsStoredHasBeenShown() throws Exception {
        MailboxBinding reader = loop.submit(() -> bindReaderWith(1)).get();
        Stream stream = streamFromAPeer();
        for (int seq = 0; seq < 30; seq++) {
            int next = seq;
            loop.execute(() -> mailbox.onMessage(stream, next, new Message(new byte[100_000]), loop.now() + 600_000));
            Run.await("the receipt", () -> receipts.get() > next);
        }

        loop.execute(() -> {
            assertThatCode(() -> reader.fetch(new ApiReply("fetch", outputQueue, () -> null)))
                    .doesNotThrowAnyException();
            reader.grant(Long.MAX_VALUE);
        });

        Run.await("the reply", () -> {
            loop.execute(reader::onFlushed);
            return lines().stream().anyMatch(line -> line.contains("\"fetch\""));
        });
        assertThat(lines()).hasSize(32).last().asString().contains("\"ok\":true", "\"shown\":30");
    }

    @Test
    void shortMessagesOverdrawTheCreditByAtMostTwoMebibytes() throws Exception {
        MailboxBinding reader = loop.submit(() -> bindReaderWith(1)).get();
        var empty = new StoredMessage(
                "a",
                0,
                new Address(new byte[Address.SIZE]),
                new byte[0],
                new StoredMessage.Posting(
                        "in-0000000000000001",
                        new Origin(new Address(new byte[Address.SIZE]), new byte[0], false, new byte[0]),
                        null,
                        false,
                        0));

        int shown = 0;
        while (shown < 10_000
                && loop.submit(() -> reader.onStoredMessage(empty, false, () -> {}))
                        .get()) if (++shown % 500 == 0) assertThat(lines()).hasSize(shown);

        assertThat(shown).isEqualTo(2 * MIB / Client.BYTES_PER_MESSAGE);
    }

    private MailboxBinding bindReader() {
        return bindReaderWith(Long.MAX_VALUE);
    }

    private MailboxBinding bindReaderWith(long credit) {
        var reply = new ApiReply(1, outputQueue, () -> null);
        var open = new PendingOpen(reply, MIB, loop, () -> Rejection.notReady(mailbox.destination()), () -> {});
        var streams = new LabelledStreams(loop, outputQueue, new Budget(MIB));
        var binding = new MailboxBinding(
                mailbox,
                mailbox.newOutbox(Outbox.Host.of(loop, new Budget(0)), streams),
                credit,
                loop,
                open,
                streams,
                outputQueue,
                () -> {},
                () -> false);
        binding.onReadable();
        return binding;
    }

    private List<String> lines() {
        return loop.submit(() -> {
                    try {
                        outputQueue.flush(Channels.newChannel(written), ByteBuffer.allocate(MIB));
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                    return written.toString(UTF_8).lines().toList();
                })
                .join();
    }

    private Stream streamFromAPeer() {
        return (Stream) Proxy.newProxyInstance(
                Stream.class.getClassLoader(),
                new Class<?>[] {Stream.class},
                (self, method, arguments) -> switch (method.getName()) {
                    case "peer" -> new Address(new byte[Address.SIZE]);
                    case "ack" -> {
                        receipts.incrementAndGet();
                        yield null;
                    }
                    case "hashCode" -> 1;
                    case "equals" -> self == arguments[0];
                    default -> null;
                });
    }

    @Test
    void aStreamCanBeAnsweredUntilItIsAcknowledgedAndForAWhileAfter() throws Exception {
        MailboxBinding reader = loop.submit(this::bindReader).get();
        var ids = new ArrayList<String>();
        while (ids.size() < 4200) {
            loop.execute(() -> {
                for (int i = 0; i < 600; i++)
                    mailbox.onMessage(streamFromAPeer(), 0, new Message(new byte[1]), loop.now() + 600_000);
            });
            int wanted = ids.size() + 600;
            Run.await("the messages", () -> {
                loop.execute(reader::onFlushed);
                return lines().size() == 1 + wanted;
            });
            lines().stream()
                    .skip(1 + ids.size())
                    .forEach(it -> ids.add(it.replaceAll(".*\"stream_id\":\"([^\"]+).*", "$1")));
        }
        var sender = new Recipient.Online(new Address(new byte[Address.SIZE]));
        assertThat(whereTheAnswerGoes(reader, ids.get(0))).contains(sender);

        loop.submit(() -> {
                    for (String id : ids.subList(2, ids.size()))
                        assertThatCode(() -> reader.ack(id, 0, new ApiReply(2, outputQueue, () -> null)))
                                .doesNotThrowAnyException();
                    return true;
                })
                .get();
        Run.await("the replies", () -> lines().size() == 2 * ids.size() - 1);

        assertThat(whereTheAnswerGoes(reader, ids.get(1))).as("unacknowledged").contains(sender);
        assertThat(whereTheAnswerGoes(reader, ids.get(2)))
                .as("acknowledged long ago")
                .isEmpty();
        assertThat(whereTheAnswerGoes(reader, ids.get(ids.size() - 4096))).contains(sender);
    }

    private Optional<Recipient> whereTheAnswerGoes(MailboxBinding reader, String label) throws Exception {
        var found = new CompletableFuture<Optional<Recipient>>();
        Runnable answer = () -> {
            try {
                found.complete(Optional.ofNullable(reader.answerTo(label)));
            } catch (Rejection e) {
                found.completeExceptionally(e);
            }
        };
        loop.execute(() -> reader.findReturnPathOf(label, answer, found::completeExceptionally));
        return found.get();
    }
}
