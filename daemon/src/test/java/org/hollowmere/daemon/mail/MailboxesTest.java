package org.hollowmere.daemon.mail;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.sql.DriverManager;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.stream.Stream;
import org.hollowmere.daemon.Daemon;
import org.hollowmere.daemon.config.AppSettings;
import org.hollowmere.daemon.fixture.LoneRouter;
import org.hollowmere.daemon.fixture.Run;
import org.hollowmere.daemon.fixture.Wire;
import org.hollowmere.daemon.serve.Service;
import org.hollowmere.node.Budget;
import org.hollowmere.node.Deadline;
import org.hollowmere.node.problem.Problem;
import org.hollowmere.node.sqlite.RollbackJournal;
import org.hollowmere.node.store.DataDirectory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

@Timeout(240)
@EnabledOnOs(OS.LINUX)
class MailboxesTest {
    private static final String OPEN = "{'id':0,'op':'open','name':'box','mailbox':true}";
    private static final int QUOTA = 1 << 20;

    private Daemon daemon;
    private Mailboxes mailboxes;
    private Path file;

    @BeforeEach
    void start(@TempDir Path data) throws Exception {
        daemon = LoneRouter.start(data);
        mailboxes = new Mailboxes(daemon.loop(), daemon.directory(), QUOTA, new Budget(QUOTA));
        daemon.directory().destinationKeys("box");
        file = daemon.directory().mailFile("box");
    }

    @AfterEach
    void stop() throws InterruptedException {
        daemon.close();
        mailboxes.close(Duration.ofMinutes(1));
    }

    @Test
    void anOutsideReaderLosesNoMailAfterTwoOpenedItAtOnce(@TempDir Path afterACrash) throws Exception {
        var both = daemon.loop().submit(() -> List.of(open(), open())).get();

        assertThat(both.getFirst().get()).isSameAs(both.getLast().get());
        MailStore store = both.getFirst().get().store();
        Run.tool(
                "python3",
                "-c",
                "import sqlite3, sys; db = sqlite3.connect(sys.argv[1]); db.execute('SELECT * FROM keys'); db.close()",
                file);
        store.store(List.of(arrival(0, "confirmed")), 0);

        try (var restarted = new MailStore(Files.copy(file, afterACrash.resolve("box.db")), QUOTA)) {
            assertThat(restarted.read(0)).hasSize(1);
        }
    }

    /** It would take a working mailbox's place at the next start. */
    @Test
    void aMailboxThatIsRefusedForLackOfTunnelsLeavesNothing() throws Exception {
        var others = new ArrayList<Wire>();
        try (var owner = new Wire(daemon.directory().root())) {
            for (int i = 0; i < 64; i++) {
                others.add(new Wire(daemon.directory().root()));
                others.getLast()
                        .say("{'id':0,'op':'open','publish':false}", "{'id':1,'op':'status'}")
                        .readLine();
            }

            assertThat(owner.say(OPEN).readLine()).containsEntry("error", "no_capacity");

            assertThat(daemon.directory().mailboxNames()).isEmpty();
            assertThat(daemon.directory().mailboxesWithoutTheirFile()).isEmpty();
        } finally {
            for (Wire other : others) other.close();
        }
    }

    @Test
    void onlyOneRequestToDeleteAMailboxWaitsForTheDisk() throws Exception {
        openNow();
        var deleted = new CompletableFuture<Boolean>();
        var refusedAtOnce = daemon.loop().submit(() -> {
            var refusals = new ArrayList<Exception>();
            for (int i = 0; i < 3; i++) mailboxes.delete("box", () -> deleted.complete(true), refusals::add);
            return List.copyOf(refusals);
        });

        assertThat(refusedAtOnce.get()).hasSize(2).hasOnlyElementsOfType(Mailboxes.InUse.class);
        assertThat(deleted.get()).isTrue();
    }

    @Test
    void aSmallMailboxComesOnlineWhileALargeOneIsStillLoading() throws Exception {
        new MailStore(file, QUOTA).close();
        Path archive = daemon.directory().mailFile("archive");
        daemon.directory().destinationKeys("archive");
        try (var store = new MailStore(archive, QUOTA)) {
            store.store(List.of(arrival(0, "x".repeat(100_000))), 0);
        }
        // Opening a pipe takes until its other end is opened, and so stands for a slow disk.
        Path pipe = RollbackJournal.of(archive);
        Files.delete(pipe);
        Run.tool("mkfifo", pipe);

        restoreNow();

        try {
            Run.await(
                    "the small one",
                    () -> daemon.loop().submit(mailboxes::names).get().equals(List.of("box")));
            assertThat(deleteNow()).as("the thread for the disk is free").isTrue();
        } finally {
            try (var _ = new RandomAccessFile(pipe.toFile(), "rw")) {
                Files.delete(pipe);
            }
        }
    }

    @Test
    void aReaderThatLeftDuringTheLoadingDoesNotKeepOutItsSuccessor() throws Exception {
        try (var successor = new Wire(daemon.directory().root())) {
            try (var _ = holdUpTheLoader()) {
                try (var first = new Wire(daemon.directory().root())) {
                    first.say(OPEN);
                    passThroughTheDisksThread();
                }
                successor.say(OPEN, "{'id':1,'op':'credit','bytes':1}");
                passThroughTheDisksThread();
            }

            assertThat(successor.readLine()).containsEntry("id", 1L).containsEntry("ok", true);
        }
    }

    @Test
    void norTheReaderThatCameBeforeIt() throws Exception {
        try (var first = new Wire(daemon.directory().root())) {
            try (var _ = holdUpTheLoader()) {
                first.say(OPEN, "{'id':1,'op':'credit','bytes':1}");
                passThroughTheDisksThread();
                try (var later = new Wire(daemon.directory().root())) {
                    later.say(OPEN);
                    passThroughTheDisksThread();
                }
            }

            assertThat(first.readLine()).containsEntry("id", 1L).containsEntry("ok", true);
        }
    }

    @Test
    void aMailboxThatWaitsToBeMadeKeepsItsName() throws Exception {
        try (var _ = holdUpTheLoader();
                var reader = new Wire(daemon.directory().root());
                var rival = new Wire(daemon.directory().root())) {
            reader.say(OPEN);
            passThroughTheDisksThread();

            rival.say("{'id':0,'op':'open','name':'box'}", "{'id':1,'op':'status'}");

            assertThat(rival.readLine()).containsEntry("error", "in_use");
        }
    }

    @Test
    void aBackupCanReplaceADamagedFileWhileTheRouterRuns() throws Exception {
        try (var store = new MailStore(file, QUOTA)) {
            store.store(List.of(arrival(0, "meet at nine")), 0);
        }
        String backup = Files.readString(file, ISO_8859_1);
        Files.writeString(file, backup.replace("nine", "five"), ISO_8859_1);
        Mailbox damaged = openNow();
        damaged.store().store(List.of(arrival(1, "x".repeat(50_000))), 0);
        daemon.loop().execute(() -> damaged.attach(new FakeReader()).proceed());
        Run.await("its file to be closed", () -> descriptors() == 0);

        Files.writeString(file, backup, ISO_8859_1);

        assertThat(openNow().store().read(0)).hasSize(1);
    }

    @Test
    void aMailboxThatWasFoundDamagedStaysOfflineUntilTheDamagedMessageIsDeleted() throws Exception {
        try (var store = new MailStore(file, QUOTA)) {
            store.store(List.of(arrival(0, "meet at nine"), arrival(1, "intact")), 0);
        }
        Files.writeString(file, Files.readString(file, ISO_8859_1).replace("nine", "five"), ISO_8859_1);
        Mailbox damaged = openNow();
        daemon.loop().execute(() -> damaged.attach(new FakeReader()).proceed());
        Run.await("its file to be closed", () -> descriptors() == 0);

        assertThatThrownBy(this::openNow).hasMessageContaining("id 1");

        try (var operator = DriverManager.getConnection("jdbc:sqlite:" + file)) {
            MailFile.execute(operator, "DELETE FROM letters WHERE id = 1");
        }
        assertThat(openNow().store().read(0)).hasSize(1);
    }

    @Test
    void aReaderIsShownItsMailOnceAFailedReadWorksAgain() throws Exception {
        Mailbox mailbox = openNow();
        mailbox.store().store(List.of(arrival(0, "confirmed")), 0);
        var reader = new FakeReader();
        try (Run _ = lockMail()) {
            daemon.loop().execute(() -> mailbox.attach(reader).proceed());

            assertThat(reader.shown.poll(1, TimeUnit.MINUTES)).isNotNull();
        }
    }

    @Test
    void aLateMessageThatCouldNotBeDeletedGoesOnceTheDiskWorksAgain() throws Exception {
        Mailbox mailbox = openNow();
        FullDisk.limitEachTransaction(file, "letters", 0);
        var freezesAfterOneReading = new AtomicLong();
        var deadline = new Deadline(Long.MAX_VALUE / 2, 60_000, () -> freezesAfterOneReading.getAndAdd(120_000));
        var late = new MailStore.Arrival(arrival(0, "late").stored(), new byte[0], deadline);
        assertThatThrownBy(() -> mailbox.store().store(List.of(late), 0)).hasMessageContaining("full");
        var aborted = new CountDownLatch(1);

        daemon.loop()
                .execute(() -> mailbox.onMessage(
                        streamFromAPeer(aborted),
                        0,
                        new Message(new byte[1]),
                        daemon.loop().now() + 600_000));
        aborted.await();
        FullDisk.liftLimit(file);

        try (var other = DriverManager.getConnection("jdbc:sqlite:" + file)) {
            Run.await(
                    "the late message to go",
                    () -> MailFile.ask(other, "SELECT count(*) FROM letters").equals("0"));
        }
    }

    @Test
    void aReaderThatConnectsWhileTheMailIsLockedStaysConnected() throws Exception {
        String status = "{'id':1,'op':'status'}";
        try (var first = new Wire(daemon.directory().root())) {
            first.say(OPEN, status).readLine();
        }

        try (Run _ = lockMail();
                var reader = new Wire(daemon.directory().root())) {
            assertThat(reader.say(OPEN, status).readLine())
                    .containsEntry("id", 1L)
                    .containsEntry("ok", true);
        }
    }

    @Test
    void aLostMailFileIsReported() throws Exception {
        daemon.directory().markMailbox("box", true);

        restoreNow();

        Run.await(
                "the report",
                () -> !daemon.loop().submit(mailboxes::warnings).get().isEmpty());
        assertThat(daemon.loop().submit(mailboxes::warnings).get())
                .singleElement()
                .asString()
                .contains("lost its mail file");
    }

    /** A reader opens its mailbox at every connection, so that is no sign that anybody knows of the loss. */
    @Test
    void aReaderDoesNotStartAnEmptyMailboxWhileItsFileIsBeingRestored() throws Exception {
        try (var store = new MailStore(file, QUOTA)) {
            store.store(List.of(arrival(0, "confirmed")), 0);
        }
        daemon.directory().markMailbox("box", true);
        byte[] backup = Files.readAllBytes(file);
        Files.writeString(file, "damaged");
        assertThatThrownBy(this::openNow).hasMessageContaining("damaged");
        Files.move(file, file.resolveSibling("aside"));

        assertThatThrownBy(this::openNow).hasMessageContaining("lost its mail file");
        Files.write(file, backup);
        assertThat(openNow().store().read(0)).hasSize(1);
    }

    @Test
    void aMailboxComesOnlineByItselfWhenItsFileIsBack() throws Exception {
        new MailStore(file, QUOTA).close();
        daemon.directory().markMailbox("box", true);
        Path aside = Files.move(file, file.resolveSibling("aside"));
        restoreNow();
        Run.await(
                "the report",
                () -> !daemon.loop().submit(mailboxes::problems).get().isEmpty());

        Files.move(aside, file);

        Run.await(
                "the mailbox",
                () -> daemon.loop().submit(mailboxes::names).get().contains("box"));
    }

    @Test
    void evenIfItWasFirstSeenHalfCopied() throws Exception {
        new MailStore(file, QUOTA).close();
        byte[] backup = Files.readAllBytes(file);
        Files.write(file, Arrays.copyOf(backup, backup.length / 2));
        restoreNow();
        Run.await(
                "the report",
                () -> !daemon.loop().submit(mailboxes::problems).get().isEmpty());

        Files.write(file, backup);

        Run.await(
                "the mailbox",
                () -> daemon.loop().submit(mailboxes::names).get().contains("box"));
    }

    @Test
    void orIfTheBackupHasTheSizeAndDateOfTheDamagedFile() throws Exception {
        new MailStore(file, QUOTA).close();
        byte[] backup = Files.readAllBytes(file);
        FileTime modified = Files.getLastModifiedTime(file);
        Files.setLastModifiedTime(Files.write(file, new byte[backup.length]), modified);
        restoreNow();
        Thread.sleep(Duration.ofSeconds(13)); // Past its second look, which it takes whatever the file is like.

        Files.setLastModifiedTime(Files.write(file, backup), modified);

        Run.await(
                "the mailbox",
                () -> daemon.loop().submit(mailboxes::names).get().contains("box"));
    }

    @Test
    void aLostMailFileIsStillReportedOnceTheMailboxHasStartedEmpty() throws Exception {
        daemon.directory().markMailbox("box", true);

        assertThat(openNow().restoredWarning()).get().asString().contains("in place of a lost file");
        assertThat(daemon.loop().submit(mailboxes::warnings).get()).hasSize(1);
    }

    @Test
    void aMailboxWhoseDeletionWasInterruptedHasLostNothing() throws Exception {
        try (var store = new MailStore(file, QUOTA)) {
            store.store(List.of(arrival(0, "read long ago")), 0);
        }
        Files.delete(file);

        assertThat(openNow().restoredWarning()).isEmpty();
    }

    @Test
    void aRestoredMailFileIsReported() throws Exception {
        try (var store = new MailStore(file, QUOTA)) {
            byte[] backup = Files.readAllBytes(file);
            store.store(List.of(arrival(0, "confirmed")), 0);
            Files.write(file, backup);
        }
        openNow();

        assertThat(daemon.loop().submit(mailboxes::warnings).get())
                .singleElement()
                .asString()
                .contains("started from a copy");
    }

    @Test
    @ExpectedToFail("A mailbox has one copy, and promise 4 forbids it to stay offline")
    void aMailboxOnAnOldDiskHasItsConfirmedMailOrStaysOffline(@TempDir Path backup) throws Exception {
        try (var store = new MailStore(file, QUOTA)) {
            Files.copy(file, backup.resolve("box.db"));
            store.store(List.of(arrival(0, "confirmed")), 0);
        }
        Files.copy(backup.resolve("box.db"), file, StandardCopyOption.REPLACE_EXISTING);

        CompletableFuture<Mailbox> opened =
                daemon.loop().submit(() -> List.of(open())).get().getFirst();

        if (opened.handle((_, failure) -> failure == null).get())
            assertThat(opened.get().store().read(0)).hasSize(1);
    }

    /** Otherwise an ack for the old stream, or a repetition of it, could delete an answer on the new one. */
    @Test
    void aNewStreamCannotTakeTheLabelOfStoredMail() throws Exception {
        try (var store = new MailStore(file, QUOTA)) {
            store.store(List.of(arrival(0, "an answer to an earlier reader")), 0);
        }
        String to = daemon.directory()
                .destinationKeys("peer")
                .address(new SodiumCrypto())
                .revealText();
        String send = "{'id':1,'op':'send','stream':'%s','to':'" + to + "','data':''}";

        try (var reader = new Wire(daemon.directory().root())) {
            reader.say(OPEN, send.formatted("a"));
            assertThat(reader.readLine()).containsEntry("error", "stream_closed");
            assertThat(reader.say(send.formatted(StreamLabels.next())).readLine())
                    .containsEntry("error", "stream_closed");
            assertThat(reader.say(send.formatted("b")).readLine()).containsEntry("ok", true);
        }
    }

    @Test
    void aServiceCannotTakeAMailboxsName(@TempDir Path data) throws Exception {
        var directory = new DataDirectory(data);
        directory.destinationKeys("box");
        new MailStore(directory.mailFile("box"), QUOTA).close();
        var apps = new AppSettings(
                null, null, List.of(), null, List.of(Service.parse("box", "127.0.0.1:9")), null, false, 1, null, 0);

        assertThatThrownBy(() -> LoneRouter.start(data, apps).close()).hasMessageContaining("a mailbox");
    }

    private int descriptors() throws IOException {
        int count = 0;
        try (var all = Files.newDirectoryStream(Path.of("/proc/self/fd"))) {
            for (Path each : all) {
                if (each.toFile().getCanonicalFile().equals(file.toFile().getCanonicalFile())) count++;
            }
        }
        return count;
    }

    /** Another program holds the mail file, for longer than SQLite waits. */
    private Run lockMail() throws Exception {
        String lock = "import sqlite3, sys, time; db = sqlite3.connect(sys.argv[1]); db.execute('BEGIN EXCLUSIVE');"
                + " print('locked', flush=True); time.sleep(7)";
        Run outsider = Run.program("python3", "-c", lock, file);
        outsider.awaitLine("locked");
        return outsider;
    }

    /** The daemon begins to load another mailbox, whose journal is a pipe. */
    private AutoCloseable holdUpTheLoader() throws Exception {
        Path archive = daemon.directory().mailFile("archive");
        daemon.directory().destinationKeys("archive");
        new MailStore(archive, QUOTA).close();
        Path pipe = RollbackJournal.of(archive);
        Files.deleteIfExists(pipe);
        Run.tool("mkfifo", pipe);
        try (var wire = new Wire(daemon.directory().root())) {
            wire.say(OPEN.replace("'box'", "'archive'"));
            passThroughTheDisksThread();
        }
        return () -> {
            try (var _ = new RandomAccessFile(pipe.toFile(), "rw")) {
                Files.delete(pipe);
            }
        };
    }

    /** Returns once each earlier {@code open} has reached the loader. That thread refuses a mailbox whose keys are damaged. */
    private void passThroughTheDisksThread() throws Exception {
        Files.writeString(daemon.directory().root().resolve("destinations/damaged.key"), "");
        try (var wire = new Wire(daemon.directory().root())) {
            for (int i = 0; i < 3; i++) {
                assertThat(wire.say(OPEN.replace("'box'", "'damaged'")).readLine())
                        .containsEntry("ok", false);
            }
        }
    }

    private void restoreNow() throws Exception {
        daemon.loop()
                .submit(() -> {
                    try {
                        mailboxes.restore();
                        return true;
                    } catch (Problem e) {
                        throw new AssertionError(e);
                    }
                })
                .get();
    }

    private boolean deleteNow() throws Exception {
        var deleted = new CompletableFuture<Boolean>();
        daemon.loop()
                .execute(() -> mailboxes.delete("box", () -> deleted.complete(true), deleted::completeExceptionally));
        return deleted.get();
    }

    private Mailbox openNow() throws Exception {
        return daemon.loop().submit(() -> List.of(open())).get().getFirst().get();
    }

    /**
     * A store is for one thread, and a mailbox gives the disk's thread a job as it comes up. That thread refuses an invalid
     * name only after it, and then the test may use the store.
     */
    private CompletableFuture<Mailbox> open() {
        var opened = new CompletableFuture<Mailbox>();
        mailboxes.open(
                "box",
                mailbox -> mailboxes.open("not/valid", _ -> {}, _ -> opened.complete(mailbox)),
                opened::completeExceptionally);
        return opened;
    }

    private static Stream streamFromAPeer(CountDownLatch aborted) {
        return (Stream) Proxy.newProxyInstance(
                Stream.class.getClassLoader(), new Class<?>[] {Stream.class}, (self, method, arguments) -> {
                    if (method.getName().equals("abort")) aborted.countDown();
                    return switch (method.getName()) {
                        case "peer" -> new Address(new byte[Address.SIZE]);
                        case "hashCode" -> 1;
                        case "equals" -> self == arguments[0];
                        default -> null;
                    };
                });
    }

    private static MailStore.Arrival arrival(long seq, String text) {
        var stored = new StoredMessage("a", seq, new Address(new byte[Address.SIZE]), text.getBytes(ISO_8859_1));
        return new MailStore.Arrival(
                stored, new byte[0], new Deadline(Deadline.monotonicClock() + 600_000, 600_000, () -> 0));
    }
}
