package org.hollowmere.daemon.mail;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.daemon.Daemon;
import org.hollowmere.daemon.fixture.LoneRouter;
import org.hollowmere.node.Budget;
import org.hollowmere.node.Deadline;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The mailbox holds one stream's messages, on a disk that is too full to delete them all at once. */
@Timeout(240)
class AckQueueTest {
    private static final int QUOTA = 1 << 20;
    private static final int MESSAGES = 600;

    private final CountDownLatch unanswered = new CountDownLatch(MESSAGES);
    private final AtomicInteger failed = new AtomicInteger();
    private Daemon daemon;
    private Mailboxes mailboxes;
    private Mailbox mailbox;
    private Path file;

    @BeforeEach
    void start(@TempDir Path data) throws Exception {
        daemon = LoneRouter.start(data);
        mailboxes = new Mailboxes(daemon.loop(), daemon.directory(), QUOTA, new Budget(QUOTA));
        daemon.directory().destinationKeys("box");
        file = daemon.directory().mailFile("box");
        try (var store = new MailStore(file, QUOTA)) {
            store.store(
                    IntStream.range(0, MESSAGES).mapToObj(AckQueueTest::arrival).toList(), 0);
        }
        FullDisk.limitEachTransaction(file, "letters", 128);
        mailbox = open("box").get();
    }

    @AfterEach
    void stop() throws InterruptedException {
        daemon.close();
        mailboxes.close(Duration.ofMinutes(1));
    }

    @Test
    void manyAcksShareASync() throws Exception {
        long before = askFile("SELECT changes FROM continuity");

        daemon.loop().execute(() -> ackEachAndLeave(MESSAGES));
        unanswered.await();

        assertThat(failed).hasValue(0);
        assertThat(askFile("SELECT count(*) FROM letters")).isZero();
        assertThat(askFile("SELECT changes FROM continuity") - before).isLessThan(MESSAGES / 20);
    }

    @Test
    void otherMailboxesAreServedBetweenTheSteps() throws Exception {
        var unansweredMeanwhile = new CompletableFuture<Long>();
        Mailbox other = open("other").get();

        daemon.loop().execute(() -> {
            ackEachAndLeave(MESSAGES);
            other.attach(new FakeReader());
            other.findReadersLabels(
                    1, _ -> other.findReadersLabels(1, _ -> unansweredMeanwhile.complete(unanswered.getCount())));
        });

        assertThat(unansweredMeanwhile.get()).isBetween(1L, MESSAGES - 2L);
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
        var deleted = new CompletableFuture<Boolean>();

        daemon.loop().execute(() -> {
            ackEachAndLeave(MESSAGES);
            mailboxes.delete("box", () -> deleted.complete(true), deleted::completeExceptionally);
        });

        assertThat(deleted.get()).isTrue();
    }

    @Test
    void ifAStepFailsOnlyTheAcksOfEarlierStepsSucceed() throws Exception {
        try (var other = DriverManager.getConnection("jdbc:sqlite:" + file.toUri())) {
            MailFile.execute(other, """
                    CREATE TRIGGER broken AFTER DELETE ON letters WHEN old.seq = 300 BEGIN
                        SELECT RAISE(ABORT, 'the disk has failed');
                    END""");
        }

        daemon.loop().execute(() -> ackEachAndLeave(MESSAGES));
        unanswered.await();

        assertThat(failed.get()).isLessThan(MESSAGES - 1).isEqualTo(askFile("SELECT count(*) FROM letters"));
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

    private CompletableFuture<Mailbox> open(String name) {
        var opened = new CompletableFuture<Mailbox>();
        daemon.loop().execute(() -> mailboxes.open(name, opened::complete, opened::completeExceptionally));
        return opened;
    }

    private int askFile(String query) throws SQLException {
        try (var other = DriverManager.getConnection("jdbc:sqlite:" + file.toUri())) {
            return Integer.parseInt(MailFile.ask(other, query));
        }
    }

    private static MailStore.Arrival arrival(int seq) {
        var stored = new StoredMessage("a", seq, new Address(new byte[Address.SIZE]), new byte[1]);
        return new MailStore.Arrival(
                stored, new byte[0], new Deadline(Deadline.monotonicClock() + 600_000, 600_000, () -> 0));
    }
}
