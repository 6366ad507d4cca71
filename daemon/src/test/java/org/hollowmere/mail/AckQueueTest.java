package org.hollowmere.mail;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.daemon.Daemon;
import org.hollowmere.daemon.fixture.LoneRouter;
import org.hollowmere.daemon.fixture.Run;
import org.hollowmere.mail.box.MailStore;
import org.hollowmere.mail.facts.LetterFeed;
import org.hollowmere.mail.facts.StorageFailure;
import org.hollowmere.mail.facts.StoredLetter;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The mailbox holds one stream's messages, each in a parcel, on a disk that is too full to delete them all at once. */
@Timeout(240)
class AckQueueTest {
    private static final int QUOTA = 16 << 20;
    private static final int MESSAGES = 600;

    private final CountDownLatch unanswered = new CountDownLatch(MESSAGES);
    private final AtomicInteger failed = new AtomicInteger();
    private final FullDisk disk = new FullDisk();
    private final List<MailStore> stores = new ArrayList<>();
    private Daemon daemon;
    private Mailbox mailbox;

    @BeforeEach
    void start(@TempDir Path data) throws Exception {
        daemon = LoneRouter.start(data);
        try (var store = Mail.open(disk.open(data.resolve("box.db"), QUOTA))) {
            store.store(
                    IntStream.range(0, MESSAGES)
                            .mapToObj(seq -> Mail.arrival("a", seq, "x".repeat(5_000)))
                            .toList(),
                    0,
                    _ -> {});
        }
        disk.erasures = 128;
        mailbox = open("box", disk);
    }

    @AfterEach
    void stop() {
        daemon.close();
        stores.forEach(MailStore::close);
    }

    @Test
    void manyAcksShareASync() throws Exception {
        long before = disk.commits.get();

        daemon.loop().execute(() -> ackEachAndLeave(MESSAGES));
        unanswered.await();

        assertThat(failed).hasValue(0);
        assertThat(Mail.read(mailbox.store())).isEmpty();
        assertThat(disk.commits.get() - before).isLessThan(MESSAGES / 20);
    }

    @Test
    void otherMailboxesAreServedBetweenTheSteps() throws Exception {
        var unansweredMeanwhile = new CompletableFuture<Long>();
        Mailbox other = open("other", new FullDisk());
        int second = disk.commits.get() + 3; // The first records that the label has been used.
        disk.afterCommit = () -> {
            if (disk.commits.get() != second) return;
            daemon.loop().execute(() -> {
                other.attach(new FakeReader());
                other.findReadersLabels(1, _ -> unansweredMeanwhile.complete(unanswered.getCount()));
            });
            unansweredMeanwhile.join();
        };

        daemon.loop().execute(() -> ackEachAndLeave(MESSAGES));

        assertThat(unansweredMeanwhile.get()).isBetween(1L, MESSAGES - 1L);
    }

    @Test
    void theNextReaderIsNotShownWhatTheLastOneAcknowledged() throws Exception {
        var next = new FakeReader();

        daemon.loop().execute(() -> {
            ackEachAndLeave(MESSAGES - 1);
            mailbox.attach(next).proceed();
        });

        assertThat(next.shown.take().seq()).isEqualTo(MESSAGES - 1);
    }

    @Test
    void norDoesItFindTheLabelsOfThatMail() throws Exception {
        var labels = new CompletableFuture<List<String>>();

        daemon.loop().execute(() -> {
            ackEachAndLeave(MESSAGES);
            mailbox.attach(new FakeReader());
            mailbox.findReadersLabels(1, labels::complete);
        });

        assertThat(labels.get()).isEmpty();
    }

    @Test
    void aMailboxCanBeDeletedAsSoonAsAllItsMailIsAcknowledged() throws Exception {
        var isEmpty = new CompletableFuture<Boolean>();

        daemon.loop().execute(() -> {
            ackEachAndLeave(MESSAGES);
            mailbox.checkIsEmpty(isEmpty::complete, isEmpty::completeExceptionally);
        });

        assertThat(isEmpty.get()).isTrue();
    }

    @Test
    void ifAStepFailsOnlyTheAcksOfEarlierStepsSucceed() throws Exception {
        disk.commitsLeft = 4;

        daemon.loop().execute(() -> ackEachAndLeave(MESSAGES));
        unanswered.await();

        List<Long> left = leftInTheFile();
        assertThat(left).isNotEmpty().hasSizeLessThan(MESSAGES - 1).hasSizeLessThanOrEqualTo(failed.get());
        assertThat(left.getFirst()).as("no gap").isEqualTo(MESSAGES - left.size());
    }

    @Test
    void andAllOfThoseDo() throws Exception {
        disk.commitsLeft = 4;

        daemon.loop().execute(() -> ackEachAndLeave(MESSAGES));
        unanswered.await();

        assertThat(failed).hasValue(leftInTheFile().size());
    }

    @Test
    void aLateMessageThatCouldNotBeDeletedGoesOnceTheDiskWorksAgain() throws Exception {
        var answers = new LinkedBlockingQueue<>();
        disk.commitsLeft = 1;

        daemon.loop()
                .execute(() -> mailbox.onMessage(
                        Mail.streamFromAPeer(answers),
                        0,
                        new Message(Bytes.ascii("unconfirmed")),
                        daemon.loop().now() + 600_000));
        assertThat(answers.take()).isEqualTo(Reason.PEER_FULL);
        Path file = daemon.directory().root().resolve("box.db");
        assertThat(Files.readString(file, ISO_8859_1).contains("unconfirmed")).isTrue();
        disk.commitsLeft = Integer.MAX_VALUE;

        Run.await("the message to go", () -> !Files.readString(file, ISO_8859_1).contains("unconfirmed"));
    }

    private List<Long> leftInTheFile() throws StorageFailure {
        var seqs = new ArrayList<Long>();
        LetterFeed feed = mailbox.store().storage().letters();
        for (List<StoredLetter> some = feed.next(); !some.isEmpty(); some = feed.next())
            some.forEach(it -> seqs.add(it.first()));
        return seqs;
    }

    private void ackEachAndLeave(int messages) {
        MailboxCursor cursor = mailbox.attach(new FakeReader());
        for (int seq = 0; seq < messages; seq++) {
            cursor.ack("a", seq, failure -> {
                if (failure != null) failed.incrementAndGet();
                unanswered.countDown();
            });
        }
        mailbox.detach();
    }

    private Mailbox open(String name, FullDisk on) throws Exception {
        var store = Mail.open(on.open(daemon.directory().root().resolve(name + ".db"), QUOTA));
        stores.add(store);
        return Mail.online(daemon.loop(), daemon.directory(), name, store);
    }
}
