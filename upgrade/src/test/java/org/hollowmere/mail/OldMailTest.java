package org.hollowmere.mail;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.mail.box.MailStore;
import org.hollowmere.mail.box.MailStore.Arrival;
import org.hollowmere.mail.box.MailStore.Shown;
import org.hollowmere.mail.box.StoredMessage;
import org.hollowmere.mail.facts.StorageFailure;
import org.hollowmere.mail.facts.StreamLabels;
import org.hollowmere.mail.file.Scratch;
import org.hollowmere.node.sqlite.RollbackJournal;
import org.hollowmere.node.store.DataDirectory;
import org.hollowmere.testing.Tools;
import org.hollowmere.upgrade.mail.MailConverter;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Mail files that earlier releases wrote, by upgrade/make.py, which says what was sent and read. */
@Timeout(240)
class OldMailTest {
    private static final List<String> UNREAD =
            List.of("first", "long ".repeat(20_000), "", "answer to question", "answer to 7");

    private DataDirectory data;
    private Path file;
    private long madeAt;

    @BeforeEach
    void makeRoom(@TempDir Path root) throws Exception {
        data = new DataDirectory(root);
        file = data.mailFile("box");
    }

    @ParameterizedTest
    @ValueSource(strings = {"179b17f6", "ecfcc2d8", "7894c4fb", "557cbaf4", "15ca741", "cc99feb"})
    void keepsItsMailWithItsLabelsAndNumbers(String release) throws Exception {
        copy(release, data.root());

        try (MailStore store = upgrade()) {
            List<StoredMessage> shown =
                    Mail.read(store).stream().map(Shown::message).toList();
            assertThat(Mail.texts(store).equals(UNREAD)).isTrue();
            assertThat(shown).map(StoredMessage::seq).containsExactly(1L, 3L, 4L, 0L, 0L);
            assertThat(shown).map(StoredMessage::from).containsOnly(payer());
            assertThat(shown.subList(0, 3))
                    .map(StoredMessage::stream)
                    .allMatch(StreamLabels::isRouters)
                    .containsOnly(shown.getFirst().stream());
            boolean storedLabelsAsText =
                    List.of("cc99feb", "15ca741", "557cbaf4").contains(release);
            assertThat(shown.getLast().label()).isEqualTo(storedLabelsAsText ? "7" : 7L);
            assertThat(Mail.readersLabels(store)).containsExactlyInAnyOrder("question", "7");
        }
        try (var left = Files.list(file.resolveSibling(""))) {
            assertThat(left.map(it -> it.getFileName().toString()))
                    .allMatch(name -> name.matches("box.db(-journal|-change-\\d+)?"));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"179b17f6", "ecfcc2d8", "7894c4fb", "557cbaf4", "15ca741", "cc99feb"})
    void aKeyThatAnEarlierVersionStoredCountsAndExpires(String release) throws Exception {
        copy(release, data.root());

        try (MailStore store = upgrade()) {
            store.store(
                    List.of(again("a"), again("b"), again("new")),
                    madeAt + Duration.ofDays(7).toMillis(),
                    _ -> {});
            store.store(List.of(again("c")), madeAt + Duration.ofDays(9).toMillis(), _ -> {});

            assertThat(Mail.texts(store)).hasSize(UNREAD.size() + 2).endsWith("new", "c");
        }
    }

    @Test
    void anUpgradeInPlaceIsNoRestoreAndKeepsItsDate() throws Exception {
        copy("179b17f6", data.root());
        var witness = Files.readAttributes(file.resolveSibling("box.db-change-13"), "unix:ino,creationTime");
        change("UPDATE continuity SET witness = '" + witness.get("ino") + " " + witness.get("creationTime") + "'");
        long since = ask("SELECT since FROM continuity");

        try (MailStore store = upgrade()) {
            assertThat(store.storage().continuity().restored()).isFalse();
            assertThat(store.storage().continuity().since()).isEqualTo(since);
        }
    }

    @Test
    void aWholeCopyKeepsTheKeysOfAnEarlierProgram() throws Exception {
        copy("179b17f6", data.root());

        try (MailStore store = upgrade()) {
            store.store(List.of(again("a"), again("c")), madeAt, _ -> {});
            assertThat(Mail.texts(store)).hasSize(UNREAD.size());
            assertThat(store.storage().continuity().restored()).isTrue();
        }
    }

    @Test
    void aFileFromBeforeThereWereWitnessesIsGivenOne(@TempDir Path backup) throws Exception {
        copy("cc99feb", data.root());
        try (MailStore store = upgrade()) {
            assertThat(store.storage().continuity().restored()).isFalse();
            Files.copy(file, backup.resolve("box.db"));
            store.store(List.of(again("new")), madeAt, _ -> {});
        }
        Files.copy(backup.resolve("box.db"), file, StandardCopyOption.REPLACE_EXISTING);

        try (MailStore store = upgrade()) {
            assertThat(store.storage().continuity().restored()).isTrue();
        }
    }

    @Test
    void aCopyFromBeforeThereWereWitnessesIsNoticed() throws Exception {
        copy("cc99feb", data.root());
        upgrade().close();
        Files.delete(RollbackJournal.of(file));
        copy("cc99feb", data.root());

        try (MailStore store = upgrade()) {
            assertThat(store.storage().continuity().restored()).isTrue();
        }
    }

    /** The copy had read the header and the messages, but not yet the keys, when the last keyed one came. */
    @Test
    void aTornCopyThatHadNoRoomToForgetAKeyDoesNotBelieveIt() throws Exception {
        copy("179b17f6", data.root());
        change("DELETE FROM letters WHERE seq > 1 OR seq = 0; PRAGMA application_id = "
                + ((madeAt - 1) & Integer.MAX_VALUE));

        try (MailStore store = upgrade()) {
            store.store(List.of(again("a"), again("c")), madeAt, _ -> {});
            assertThat(Mail.texts(store)).containsExactly("first", "c");
        }
    }

    @Test
    void aBatchThatACrashLeftUnconfirmedIsTakenBackWithItsKeys() throws Exception {
        copy("179b17f6", data.root());
        change(
                "DELETE FROM letters WHERE seq IN (0, 4); PRAGMA user_version = 258;"
                        + " INSERT INTO unconfirmed SELECT max(id), (SELECT digest FROM keys ORDER BY stored_at DESC) FROM letters");

        try (MailStore store = upgrade()) {
            store.store(List.of(again("b"), again("c")), madeAt, _ -> {});
            assertThat(Mail.texts(store)).containsExactly("first", "c");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "PRAGMA user_version = 258",
                "DROP TABLE unconfirmed; PRAGMA user_version = 258",
                "INSERT INTO unconfirmed SELECT max(id), x'' FROM letters",
                "INSERT INTO unconfirmed SELECT min(id), x'' FROM letters; PRAGMA user_version = 258"
            })
    void aFalseRecordOfAnUnconfirmedBatchDeletesNoMail(String damage) throws Exception {
        copy("179b17f6", data.root());
        change(damage);

        try (MailStore store = upgrade()) {
            assertThat(Mail.texts(store).equals(UNREAD)).isTrue();
        }
    }

    @Test
    void aMessageThatACrashLeftInTheLogIsErasedAtTheNextStart() throws Exception {
        copy("cc99feb", data.root());
        String acknowledged = new String(payer().reveal(), ISO_8859_1);
        assertThat(Mail.everythingIn(file.resolveSibling("")))
                .containsPattern(Pattern.quote(acknowledged) + "(?s:.{1,8})read");

        upgrade().close();

        assertThat(Mail.everythingIn(file.resolveSibling("")).contains("read")).isFalse();
    }

    @ParameterizedTest
    @CsvSource({
        "UPDATE letters SET checksum = 0 WHERE seq = 3, DELETE FROM letters WHERE id = 3",
        "UPDATE keys SET stored_at = 0, DELETE FROM keys",
        "PRAGMA user_version = 3, A later version"
    })
    void aFileThatCannotBeConvertedWholeIsLeftAsItIs(String damage, String advice) throws Exception {
        copy("179b17f6", data.root());
        change(damage);
        byte[] before = Files.readAllBytes(file);

        assertThatThrownBy(this::upgrade).hasMessageContaining(advice);
        assertThat(file).hasBinaryContent(before);
    }

    @ParameterizedTest
    @ValueSource(strings = {"length", "schema", "sector"})
    void salvageKeepsTheLettersOfAFileThatSqliteCannotRead(String damage) throws Exception {
        copy("179b17f6", data.root());
        if (damage.equals("length")) change("CREATE TABLE last (page); INSERT INTO last VALUES (zeroblob(200000))");
        try (var channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            if (damage.equals("length")) channel.truncate(channel.size() - 4096);
            else if (damage.equals("sector")) channel.write(ByteBuffer.allocate(512), 4096 - 512);
            else channel.write(ByteBuffer.allocate(4096));
        }
        var files = new MailFiles(data, Mail.QUOTA, new MailConverter(), _ -> {});

        try (var store = new MailStore(files.openOneCopy(files.plan("box", new Placement.Salvage())), Scratch::new)) {
            assertThat(Mail.texts(store))
                    .containsSubsequence("first", "", "answer to question", "answer to 7")
                    .doesNotHaveDuplicates()
                    .isSubsetOf(UNREAD);
            assertThat(Mail.read(store).getLast().message().label()).isEqualTo(7L);
            assertThat(store.storage().continuity().restored()).isTrue();
        }
    }

    @Test
    void salvageKeepsTheLettersThatAreOnlyInTheLog() throws Exception {
        copy("cc99feb", data.root());

        new MailConverter().salvageFile(file);

        try (MailStore store = OldRecordsTest.convert(file)) {
            assertThat(Mail.texts(store).equals(UNREAD)).isTrue();
        }
    }

    @Test
    void salvageGivesUpOnlyADamagedLetterAndTakesItsResend() throws Exception {
        copy("179b17f6", data.root());
        change("UPDATE letters SET checksum = 0 WHERE seq = 3");
        var files = new MailFiles(data, Mail.QUOTA, new MailConverter(), _ -> {});

        try (var store = new MailStore(files.openOneCopy(files.plan("box", new Placement.Salvage())), Scratch::new)) {
            store.store(List.of(again("c")), madeAt, _ -> {});
            assertThat(Mail.texts(store)).containsExactly("first", "", "answer to question", "answer to 7", "c");
        }
    }

    /** The process is killed in place of its first, second and every later call of a kind. Of writes, it is each 23rd. */
    @ParameterizedTest
    @CsvSource({
        "179b17f6, fsync, 1", "179b17f6, unlink, 1", "179b17f6, rename, 1", "179b17f6, pwrite64, 23",
        "cc99feb, fsync, 1", "cc99feb, unlink, 1", "cc99feb, rename, 1", "cc99feb, pwrite64, 23"
    })
    @Tag("slow")
    @EnabledOnOs(OS.LINUX)
    @Execution(ExecutionMode.CONCURRENT)
    @Timeout(900)
    void anUpgradeSurvivesAKillAtAnyStep(String release, String call, int step, @TempDir Path folders)
            throws Exception {
        int kills = 0;
        for (boolean isKilled = true; isKilled; kills += isKilled ? 1 : 0) {
            Path root = folders.resolve("run" + kills);
            copy(release, root);
            file = new DataDirectory(root).mailFile("box");
            isKilled = upgradeInAProcess("/^" + call, 1 + kills * step);

            try (MailStore store = upgrade()) {
                store.store(List.of(again("a")), madeAt, _ -> {});
                assertThat(Mail.texts(store).equals(UNREAD))
                        .as("after kill " + kills)
                        .isTrue();
            }
        }
        assertThat(kills).isPositive();
    }

    /** What {@link #upgradeInAProcess} runs. */
    static final class Upgrader {
        private Upgrader() {}

        public static void main(String[] arguments) throws StorageFailure {
            new MailConverter().convertFile(Path.of(arguments[0]));
            OldRecordsTest.convert(Path.of(arguments[0])).close();
        }
    }

    private boolean upgradeInAProcess(String calls, int nth) throws Exception {
        var process = new ProcessBuilder(
                "strace",
                "-f",
                "-o",
                "/dev/null",
                "-e",
                "trace=" + calls,
                "-e",
                "inject=" + calls + ":signal=KILL:when=" + nth,
                ProcessHandle.current().info().command().orElseThrow(),
                "-XX:TieredStopAtLevel=1",
                "-XX:+UseSerialGC",
                "-XX:-UsePerfData",
                "--enable-native-access=ALL-UNNAMED",
                "-Djava.io.tmpdir=" + file.resolveSibling("..").normalize(),
                "-cp",
                System.getProperty("java.class.path"),
                Upgrader.class.getName(),
                file.toString());
        int status = process.redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start()
                .waitFor();
        assertThat(status).isIn(0, 128 + 9);
        return status != 0;
    }

    private void copy(String release, Path root) throws Exception {
        Path source =
                Path.of(OldMailTest.class.getResource("upgrade/" + release).toURI());
        Files.createDirectories(root);
        Tools.run("cp", "-r", source + "/.", root);
        if (madeAt != 0) return;
        data = new DataDirectory(root);
        Path scratch = Files.createTempDirectory(root, "look");
        Tools.run("cp", "-r", source + "/mail/.", scratch);
        madeAt = ask(scratch.resolve("box.db"), "SELECT max(stored_at) FROM keys");
    }

    private MailStore upgrade() throws StorageFailure {
        new MailConverter().convertFile(file);
        return OldRecordsTest.convert(file);
    }

    /** As the application socket hashes a key. */
    private Arrival again(String key) throws Exception {
        var message = new StoredMessage(key, 0, payer(), Bytes.ascii(key));
        return new Arrival(message, new SodiumCrypto().hash(Bytes.ascii(key)), Mail.deadline(() -> 0));
    }

    private Address payer() throws Exception {
        return data.savedKeys("payer").address(new SodiumCrypto());
    }

    private void change(String commands) throws SQLException {
        try (var old = DriverManager.getConnection("jdbc:sqlite:" + file);
                var statement = old.createStatement()) {
            statement.executeUpdate(commands);
        }
    }

    private long ask(String query) throws SQLException {
        return ask(file, query);
    }

    private static long ask(Path mail, String query) throws SQLException {
        try (var old = DriverManager.getConnection("jdbc:sqlite:" + mail);
                var row = old.createStatement().executeQuery(query)) {
            return row.getLong(1);
        }
    }
}
