package org.hollowmere.mail;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.hollowmere.client.Client;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.daemon.Daemon;
import org.hollowmere.daemon.config.AppSettings;
import org.hollowmere.daemon.fixture.LoneRouter;
import org.hollowmere.daemon.fixture.Run;
import org.hollowmere.daemon.fixture.Wire;
import org.hollowmere.daemon.serve.Service;
import org.hollowmere.mail.box.MailStore;
import org.hollowmere.mail.box.MailStore.Arrival;
import org.hollowmere.mail.facts.StreamLabels;
import org.hollowmere.mail.hosts.Token;
import org.hollowmere.node.Budget;
import org.hollowmere.node.sqlite.RollbackJournal;
import org.hollowmere.node.store.DataDirectory;
import org.hollowmere.store.group.SeatKey;
import org.hollowmere.testing.Tools;
import org.hollowmere.text.Problem;
import org.hollowmere.upgrade.mail.MailConverter;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.sqlite.SQLiteJDBCLoader;
import org.sqlite.core.NativeDB;

@Timeout(240)
@Isolated("It holds up SQLite's driver.")
@EnabledOnOs(OS.LINUX)
class MailboxesTest {
    private static final String OPEN = "{'id':0,'op':'open','name':'box','mailbox':true,'one_copy':true}";
    private static final int QUOTA = 1 << 20;

    private Daemon daemon;
    private Mailboxes mailboxes;
    private Path file;

    @BeforeEach
    void start(@TempDir Path data) throws Exception {
        daemon = LoneRouter.start(data);
        mailboxes = new Mailboxes(daemon.loop(), daemon.directory(), QUOTA, new Budget(QUOTA), new MailConverter());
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
        Tools.run(
                "python3",
                "-c",
                "import sqlite3, sys; db = sqlite3.connect(sys.argv[1]); db.execute('SELECT * FROM records'); db.close()",
                file);
        store.store(List.of(arrival(0, "confirmed")), 0, _ -> {});

        try (var restarted = Mail.open(Files.copy(file, afterACrash.resolve("box.db")))) {
            assertThat(Mail.read(restarted)).hasSize(1);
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
    void aRequestToDeleteWaitsForAReaderThatIsLeaving() throws Exception {
        Mailbox mailbox = openNow();
        var deleted = new CompletableFuture<Boolean>();
        daemon.loop().execute(() -> {
            mailbox.attach(new FakeReader());
            mailboxes.delete("box", () -> deleted.complete(true), deleted::completeExceptionally);
            mailbox.detach();
        });

        assertThat(deleted.get()).isTrue();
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
        Mail.open(file).close();
        Path archive = daemon.directory().mailFile("archive");
        daemon.directory().destinationKeys("archive");
        Mail.put(archive, arrival(0, "x".repeat(100_000)));
        // Opening a pipe takes until its other end is opened, and so stands for a slow disk.
        Path pipe = RollbackJournal.of(archive);
        Files.deleteIfExists(pipe);
        Tools.run("mkfifo", pipe);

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
            try (var _ = holdUpTheLoading()) {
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
            try (var _ = holdUpTheLoading()) {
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
        try (var _ = holdUpTheLoading();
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
        Mail.put(file, arrival(0, "meet at nine"));
        String backup = Files.readString(file, ISO_8859_1);
        damageWhileItRuns();

        Files.writeString(file, backup, ISO_8859_1);

        assertThat(Mail.texts(openNow().store())).containsExactly("meet at nine");
    }

    @Test
    void andTheMailboxThenComesOnlineByItself() throws Exception {
        Mail.put(file, arrival(0, "meet at nine"));
        Path backup = Files.copy(file, file.resolveSibling("backup"));
        damageWhileItRuns();

        Files.move(backup, file, StandardCopyOption.REPLACE_EXISTING);

        Run.await(
                "the mailbox",
                () -> daemon.loop().submit(mailboxes::names).get().contains("box"));
    }

    @Test
    void aMailboxThatWasFoundDamagedStaysOfflineUntilTheDamagedMessageIsDeleted() throws Exception {
        Mail.put(file, arrival(0, "meet at nine"), Mail.arrival("b", 0, "intact"));
        damageWhileItRuns();

        assertThatThrownBy(this::openNow).hasMessageContaining("salvage");

        Mailbox salvaged = daemon.loop()
                .submit(() -> List.of(open(new Placement.Salvage())))
                .get()
                .getFirst()
                .get();
        assertThat(Mail.texts(salvaged.store())).containsExactly("intact");
        assertThat(salvaged.restoredWarning()).isPresent();
    }

    @Test
    void aNewMailboxMustSayWhereItsMailIsKept() throws Exception {
        try (var owner = new Wire(daemon.directory().root())) {
            for (String fields : List.of(
                    "",
                    ",'one_copy':false",
                    ",'salvage':true",
                    ",'hosts':'nonsense'",
                    ",'hosts':7",
                    ",'hosts':'x','one_copy':true")) {
                var reply = owner.say("{'id':0,'op':'open','name':'new','mailbox':true" + fields + "}")
                        .readLine();
                assertThat(reply)
                        .containsEntry("error", "bad_request")
                        .extractingByKey("hint")
                        .asString()
                        .contains("hosts");
            }
            assertThat(owner.say("{'id':0,'op':'open','name':'new','one_copy':true}")
                            .readLine())
                    .containsEntry("error", "bad_request");
        }
        assertThat(daemon.directory().destinationNames()).containsExactly("box");
        assertThat(daemon.directory().mailboxNames()).isEmpty();
    }

    /** This router is alone, so no host answers. */
    @Test
    void aMailboxWhoseHostsDoNotAnswerIsRefusedAndLeavesNothing() throws Exception {
        Seed root = Seed.generate(new SecureRandom());
        Token token =
                Token.issue(root, SeatKey.found("mail", root, 3).getFirst().view(), "tenant", QUOTA);
        Mail.put(daemon.directory().mailFile("old"), arrival(0, "confirmed"));
        daemon.directory().adoptDestinationKeys("old", root);

        try (var first = new Wire(daemon.directory().root());
                var second = new Wire(daemon.directory().root())) {
            String open = "{'id':0,'op':'open','name':'%s','mailbox':true,'hosts':'" + token.revealText() + "'}";
            first.say(open.formatted("box"));
            second.say(open.formatted("old"));

            for (Wire each : List.of(first, second))
                assertThat(answerTo(each)).containsEntry("error", "mailbox_unavailable");
        }
        assertThat(daemon.directory().mailboxNames()).containsExactly("old");
        assertThat(daemon.directory().hostsFile("old")).doesNotExist();
    }

    /** No host answers, so the first waits for its reply. */
    @Test
    void aReaderThatLeftWhileItWaitedForItsHostsDoesNotKeepOutItsSuccessor() throws Exception {
        Seed root = Seed.generate(new SecureRandom());
        Token token =
                Token.issue(root, SeatKey.found("mail", root, 3).getFirst().view(), "tenant", QUOTA);
        String open = "{'id':0,'op':'open','name':'box','mailbox':true,'hosts':'" + token.revealText() + "'}";
        try (var first = new Wire(daemon.directory().root());
                var observer = Client.connect(daemon.directory().root())) {
            first.say(open);
            Run.await("the mailbox", () -> observer.status().texts("mailboxes").contains("box"));
        }

        try (var successor = new Wire(daemon.directory().root())) {
            assertThat(answerTo(successor.say(open))).containsEntry("error", "mailbox_unavailable");
        }
    }

    /** A large file, or a slow disk. */
    @Test
    void aMailboxThatIsSlowToLoadTellsItsSendersSo() throws Exception {
        var answers = new LinkedBlockingQueue<>();
        var plan = new MailFiles.Plan("box", daemon.directory().destinationKeys("box"), null, false, true);

        daemon.loop().execute(() -> {
            try {
                new Mailbox(new MailLoop.OfRouter(daemon.loop()), Runnable::run, plan, new Budget(QUOTA), (_, _) -> {})
                        .onMessage(
                                Mail.streamFromAPeer(answers),
                                0,
                                new Message(new byte[1]),
                                daemon.loop().now() + 45_000);
            } catch (Refused e) {
                answers.add(e);
            }
        });

        assertThat(answers.take()).isEqualTo(Reason.MAILBOX_UNAVAILABLE);
    }

    @Test
    void aReaderIsShownItsMailOnceAFailedReadWorksAgain() throws Exception {
        Mailbox mailbox = openNow();
        mailbox.store().store(List.of(arrival(0, "confirmed")), 0, _ -> {});
        var reader = new FakeReader();
        try (Run _ = lockMail()) {
            daemon.loop().execute(() -> mailbox.attach(reader).proceed());

            assertThat(reader.shown.poll(1, TimeUnit.MINUTES)).isNotNull();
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
        try (var store = Mail.open(file)) {
            store.store(List.of(arrival(0, "confirmed")), 0, _ -> {});
        }
        daemon.directory().markMailbox("box", true);
        byte[] backup = Files.readAllBytes(file);
        Files.writeString(file, "damaged");
        assertThatThrownBy(this::openNow).hasMessageContaining("damaged");
        Files.move(file, file.resolveSibling("aside"));

        assertThatThrownBy(this::openNow).hasMessageContaining("lost its mail file");
        Files.write(file, backup);
        assertThat(Mail.read(openNow().store())).hasSize(1);
    }

    @Test
    void aMailboxComesOnlineByItselfWhenItsFileIsBack() throws Exception {
        Mail.open(file).close();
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
        Mail.open(file).close();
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
        Mail.open(file).close();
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
        try (var store = Mail.open(file)) {
            store.store(List.of(arrival(0, "read long ago")), 0, _ -> {});
        }
        Files.delete(file);

        assertThat(openNow().restoredWarning()).isEmpty();
    }

    @Test
    void aRestoredMailFileIsReported() throws Exception {
        try (var store = Mail.open(file)) {
            byte[] backup = Files.readAllBytes(file);
            store.store(List.of(arrival(0, "confirmed")), 0, _ -> {});
            Files.write(file, backup);
        }
        openNow();

        assertThat(daemon.loop().submit(mailboxes::warnings).get())
                .singleElement()
                .asString()
                .contains("started from a copy");
    }

    /** Otherwise an ack for the old stream, or a repetition of it, could delete an answer on the new one. */
    @Test
    void aNewStreamCannotTakeTheLabelOfStoredMail() throws Exception {
        try (var store = Mail.open(file)) {
            store.store(List.of(arrival(0, "an answer to an earlier reader")), 0, _ -> {});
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
        Mail.open(directory.mailFile("box")).close();
        var apps = new AppSettings(
                null,
                null,
                List.of(),
                null,
                List.of(Service.parse("box", "127.0.0.1:9")),
                null,
                false,
                1,
                null,
                0,
                null,
                1);

        assertThatThrownBy(() -> LoneRouter.start(data, apps).close()).hasMessageContaining("a mailbox");
    }

    private void damageWhileItRuns() throws Exception {
        Mailbox mailbox = openNow();
        byte[] damaged =
                Files.readString(file, ISO_8859_1).replace("nine", "five").getBytes(ISO_8859_1);
        damaged[27]++; // The count of changes, so that SQLite drops its cache.
        try (var inPlace = new RandomAccessFile(file.toFile(), "rw")) {
            inPlace.write(damaged);
        }
        daemon.loop().execute(() -> {
            if (mailboxes.names().contains("box"))
                mailbox.attach(new FakeReader()).proceed();
        });
        Run.await(
                "it to be closed",
                () -> daemon.loop()
                        .submit(() -> !mailboxes.problems().isEmpty() && !mailboxes.isLoading("box"))
                        .get());
    }

    private static Map<String, Object> answerTo(Wire wire) throws IOException {
        Map<String, Object> line = wire.readLine();
        return line.containsKey("event") ? answerTo(wire) : line;
    }

    /** Another program holds the mail file, for longer than SQLite waits. */
    private Run lockMail() throws Exception {
        String lock = "import sqlite3, sys, time; db = sqlite3.connect(sys.argv[1]); db.execute('BEGIN EXCLUSIVE');"
                + " print('locked', flush=True); time.sleep(7)";
        Run outsider = Run.program("python3", "-c", lock, file);
        outsider.awaitLine("locked");
        return outsider;
    }

    /** No file is opened until the result is closed, since SQLite's driver is made to take this lock for the next. */
    @SuppressWarnings("LockOnNonEnclosingClassLiteral")
    private static AutoCloseable holdUpTheLoading() throws Exception {
        var held = new CountDownLatch(1);
        var released = new CompletableFuture<Boolean>();
        Thread holder = Thread.ofPlatform().daemon().start(() -> {
            synchronized (SQLiteJDBCLoader.class) {
                held.countDown();
                released.join();
            }
        });
        held.await();
        Field isLoaded = NativeDB.class.getDeclaredField("isLoaded");
        isLoaded.setAccessible(true);
        isLoaded.setBoolean(null, false);
        return () -> {
            try {
                Run.await(
                        "a loader that is held up",
                        () -> Arrays.stream(ManagementFactory.getThreadMXBean().dumpAllThreads(false, false))
                                .anyMatch(thread -> thread.getLockOwnerId() == holder.threadId()));
            } finally {
                released.complete(true);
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

    private CompletableFuture<Mailbox> open() {
        return open(Placement.ONE_COPY);
    }

    private CompletableFuture<Mailbox> open(Placement placement) {
        var opened = new CompletableFuture<Mailbox>();
        mailboxes.open("box", placement, opened::complete, opened::completeExceptionally);
        return opened;
    }

    private static Arrival arrival(long seq, String text) {
        return Mail.arrival("a", seq, text);
    }
}
