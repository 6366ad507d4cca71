package org.hollowmere.daemon.mail;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.daemon.fixture.Run;
import org.hollowmere.node.Deadline;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A mailbox's files are put back as they were, in the ways that operators do that. */
@EnabledOnOs(OS.LINUX)
class RollbackTest {
    private static final int QUOTA = 1 << 20;

    private Path root;
    private Path file;

    @BeforeEach
    void fillAndBackUp(@TempDir Path folder) throws Exception {
        root = folder;
        file = root.resolve("mail/box.db");
        store(0);
        shell("cp -a mail old");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "cp old/box.db mail/",
                "rm mail/box.db && cp -p old/box.db mail/",
                "cp -a old/. mail/",
                "rm mail/*-change-* && cp -a old/. mail/",
                "rm -r mail && cp -a old mail",
                "rm -r mail && mv old mail",
                "rm mail/* && cp old/box.db mail/"
            })
    void lostMailIsNoticed(String restore) throws Exception {
        long before = store(1).since();
        shell(restore);

        Continuity after = store(2);
        assertThat(after.restored()).isTrue();
        assertThat(after.since()).isGreaterThan(before);
        assertThat(store(3)).as("at the next start").isEqualTo(after);
    }

    @Test
    void aForgottenAcknowledgementIsNoticed() throws Exception {
        try (var store = new MailStore(file, QUOTA)) {
            store.removeSome(new Removal(List.of(new MailStore.Ack("a", 0)), Long.MAX_VALUE));
        }
        shell("cp -a old/. mail/");
        assertThat(store(1).restored()).isTrue();
    }

    /** The message of the interrupted commit can be confirmed later, by its key, with no further change. */
    @Test
    void aCrashBetweenACommitAndItsRenameHidesNoLaterRestore() throws Exception {
        store(1);
        shell("mv mail/*-change-* mail/$(basename old/*-change-*)");
        try (var store = new MailStore(file, QUOTA)) {
            assertThat(store.continuity().restored()).isFalse();
        }
        shell("cp old/box.db mail/");
        assertThat(store(2).restored()).isTrue();
    }

    @Test
    void aCopyFromBeforeThereWereWitnessesIsNoticed() throws Exception {
        dropTheCount(root.resolve("old/box.db"));
        shell("cp old/box.db mail/");
        assertThat(store(1).restored()).isTrue();
    }

    @Test
    void theWarningOfARestoreOutlastsTheSettingOfAClockThatWasFarBehind() throws Exception {
        restoreWhileTheClockSays1970();
        try (var store = new MailStore(file, QUOTA)) {
            assertThat(store.continuity().warning("box")).isPresent();
        }

        assertThat(store(2, System.currentTimeMillis()).warning("box")).isPresent();
        assertThat(store(3).warning("box")).as("at the next start").isPresent();
    }

    @Test
    void itEndsAWeekAfterTheFirstMail() throws Exception {
        restoreWhileTheClockSays1970();

        store(2, System.currentTimeMillis() - Duration.ofDays(8).toMillis());

        assertThat(store(3, System.currentTimeMillis()).warning("box")).isEmpty();
    }

    @Test
    void aNewFileHasAnotherStart() throws Exception {
        long before = store(1).since();
        shell("rm -r mail");
        assertThat(store(2).since()).isNotEqualTo(before);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "mv mail/*-change-* mail/box.db-change-0", // The last renames failed.
                "mv mail elsewhere && mv elsewhere mail",
                "chmod -R u+rw mail && cp -al mail linked"
            })
    void whatLosesNothingIsNoAlarm(String harmless) throws Exception {
        Continuity before = store(1);
        shell(harmless);
        assertThat(store(2)).isEqualTo(before);
        assertThat(before.restored()).isFalse();
    }

    @Test
    void aFileFromBeforeThereWereWitnessesIsGivenOne() throws Exception {
        dropTheCount(file);
        shell("rm mail/*-change-* && cp mail/box.db old/");
        assertThat(store(1).restored()).isFalse();
        shell("cp old/box.db mail/");
        assertThat(store(2).restored()).isTrue();
    }

    /** The copy had read the messages, but not yet the keys, when the second one came. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aCopyOfARunningMailboxConfirmsNothingThatItLacks(boolean hadKeys) throws Exception {
        if (hadKeys) send("first", 1_000);
        byte[] before = Files.readAllBytes(file);
        send("second", 1_001);
        restoreTornCopy(before, "keys");

        send("first", 2_000);
        assertThat(send("second", 2_001)).containsExactly("a", "first", "second");
    }

    @Test
    void aWholeCopyKeepsItsKeys() throws Exception {
        send("first", 1L << 40);
        send("second", (1L << 40) + 1);
        shell("cp -a mail new && rm -r mail && mv new mail");

        send("first", (1L << 40) + 2);
        assertThat(send("second", (1L << 40) + 3)).containsExactly("a", "first", "second");
    }

    /** Its count of changes was read after the last one, and so agrees with the witness. */
    @ParameterizedTest
    @ValueSource(strings = {"keys", "continuity"})
    void aTornCopyBesideTheOriginalWitnessIsNoticedOnce(String firstNewTree) throws Exception {
        byte[] before = Files.readAllBytes(file);
        send("second", 1_000);
        Files.write(file, tornCopy(before, firstNewTree));

        Continuity after = open();
        assertThat(after.restored()).isTrue();
        assertThat(open()).as("at the next start").isEqualTo(after);
        assertThat(send("second", 2_000)).containsExactly("a", "second");
    }

    @Test
    void aTornCopyThatHadNoRoomToForgetAKeyDoesNotBelieveIt() throws Exception {
        FullDisk.limitEachTransaction(file, "keys", 0);
        byte[] before = Files.readAllBytes(file);
        send("second", 1_000);
        restoreTornCopy(before, "keys");

        try (var store = new MailStore(file, QUOTA)) {
            assertThatThrownBy(() -> store.store(List.of(keyed("second")), 2_000))
                    .hasMessageContaining("full");
            FullDisk.liftLimit(file);
            assertThat(store.store(List.of(keyed("second")), 2_000)).containsExactly(MailStore.Verdict.SAFE);
            assertThat(store.read(0)).hasSize(2);
        }
    }

    /** As when its message was late. */
    @Test
    void aWholeCopyKeepsItsKeysThoughTheNewestWasTakenBack() throws Exception {
        send("first", 1_000);
        send("second", 1_001);
        change("DELETE FROM keys WHERE stored_at = 1001", "DELETE FROM letters WHERE stream = 'second'");
        shell("cp -a mail new && rm -r mail && mv new mail");

        assertThat(send("first", 2_000)).containsExactly("a", "first");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aWholeCopyKeepsTheKeysOfAnEarlierProgram(int version) throws Exception {
        send("first", 1_000);
        change(
                "CREATE TABLE earlier AS SELECT id, changes, witness, since, restored FROM continuity",
                "DROP TABLE continuity",
                "CREATE TABLE continuity (id INTEGER PRIMARY KEY, changes, witness, since, restored)",
                "INSERT INTO continuity SELECT * FROM earlier",
                "PRAGMA application_id = 0",
                "PRAGMA user_version = " + version);
        assertThat(open().restored()).isFalse();
        shell("cp -a mail new && rm -r mail && mv new mail");

        assertThat(send("first", 2_000)).containsExactly("a", "first");
    }

    @Test
    @ExpectedToFail("A mailbox's file that fails SQLite's check is not salvaged")
    void aCopyOfARunningMailboxHasTheMailFromBeforeItBegan() throws Exception {
        byte[] before = Files.readAllBytes(file);
        send("second", 1_000);
        restoreTornCopy(before, "letters_by_stream");

        assertThat(send("second", 2_000)).contains("a");
    }

    private void restoreTornCopy(byte[] before, String firstNewTree) throws Exception {
        byte[] torn = tornCopy(before, firstNewTree);
        shell("cp -a mail new && rm -r mail && mv new mail");
        Files.write(file, torn);
    }

    private byte[] tornCopy(byte[] before, String firstNewTree) throws Exception {
        int tear;
        try (Connection database = MailFile.open(file)) {
            tear = Integer.parseInt(MailFile.ask(
                    database,
                    "SELECT (rootpage - 1) * page_size FROM sqlite_schema, pragma_page_size WHERE name = '"
                            + firstNewTree + "'"));
        }
        byte[] torn = Files.readAllBytes(file);
        System.arraycopy(before, 0, torn, 0, tear);
        return torn;
    }

    private Continuity open() throws Exception {
        try (var store = new MailStore(file, QUOTA)) {
            return store.continuity();
        }
    }

    private void change(String... commands) throws Exception {
        try (Connection database = MailFile.open(file)) {
            MailFile.execute(database, commands);
        }
    }

    private static MailStore.Arrival keyed(String name) {
        var message = new StoredMessage(name, 0, new Address(new byte[Address.SIZE]), new byte[1]);
        var deadline = new Deadline(Deadline.monotonicClock() + 600_000, 600_000, () -> 0);
        return new MailStore.Arrival(message, Bytes.ascii(name), deadline);
    }

    /** One run of the mailbox, in which it confirms a message whose stream and key are {@code name}. Returns all streams. */
    private List<Object> send(String name, long time) throws Exception {
        try (var store = new MailStore(file, QUOTA)) {
            assertThat(store.store(List.of(keyed(name)), time)).containsExactly(MailStore.Verdict.SAFE);
            return store.read(0).values().stream().map(StoredMessage::label).toList();
        }
    }

    private void restoreWhileTheClockSays1970() throws Exception {
        store(1);
        shell("cp old/box.db mail/");
        new MailStore(file, QUOTA).close();
        try (Connection database = MailFile.open(file)) {
            MailFile.execute(database, "UPDATE continuity SET since = 1000");
        }
    }

    private Continuity store(long seq) throws Exception {
        return store(seq, 0);
    }

    /** One run of the mailbox, in which it confirms one message. */
    private Continuity store(long seq, long networkTime) throws Exception {
        var message = new StoredMessage("a", seq, new Address(new byte[Address.SIZE]), new byte[1]);
        var deadline = new Deadline(Deadline.monotonicClock() + 600_000, 600_000, () -> 0);
        try (var store = new MailStore(file, QUOTA)) {
            store.store(List.of(new MailStore.Arrival(message, new byte[0], deadline)), networkTime);
            return store.continuity();
        }
    }

    private static void dropTheCount(Path mail) throws Exception {
        try (Connection database = MailFile.open(mail)) {
            MailFile.execute(database, "DROP TABLE continuity");
        }
    }

    private void shell(String command) throws Exception {
        Run.tool("sh", "-ec", "cd \"$0\" && " + command, root);
    }
}
