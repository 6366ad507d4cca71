package org.hollowmere.store.sql;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import org.hollowmere.store.FaultyDisk;
import org.hollowmere.store.platform.Disk;
import org.hollowmere.store.platform.Platform;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DatabaseTest {
    @Test
    void anErrorInATransactionUndoesItAndIsNoDamage(@TempDir Path folder) throws IOException {
        try (Database database = Database.open(folder.resolve("a.db"), 1, List.of("CREATE TABLE t (value TEXT)"))) {
            assertThatThrownBy(() -> database.transaction(() -> {
                        database.update("INSERT INTO t VALUES ('half')");
                        throw new OutOfMemoryError();
                    }))
                    .isInstanceOf(OutOfMemoryError.class);

            database.update("INSERT INTO t VALUES ('whole')");
            assertThat(database.query("SELECT value FROM t", row -> row.getString(1)))
                    .containsExactly("whole");
        }
    }

    @Test
    void aTransactionThatGoesOnAfterAFullDiskCommitsNothingAndIsNoDamage(@TempDir Path folder) throws IOException {
        try (Database database = Database.open(folder.resolve("a.db"), 1, List.of("CREATE TABLE t (value TEXT)"))) {
            var _ = database.number("PRAGMA max_page_count = 10");
            assertThatThrownBy(() -> database.transaction(() -> {
                        database.update("INSERT INTO t VALUES ('first')");
                        assertThatThrownBy(
                                        () -> database.update("INSERT INTO t VALUES (?)", (Object) new byte[1 << 20]))
                                .hasMessageContaining("full");
                        database.update("INSERT INTO t VALUES ('last')");
                    }))
                    .isInstanceOf(IOException.class)
                    .isNotInstanceOf(Database.Damaged.class);

            assertThat(database.number("SELECT count(*) FROM t")).isZero();
        }
    }

    @Test
    void theJournalFreesItsBlocksOnlyOnceTheyAreOverwrittenAndSynced(@TempDir Path folder) throws Exception {
        Path journal = folder.resolve("a.db-journal");
        var synced = new ArrayList<byte[]>();
        Platform real = Platform.current();
        Disk disk = proxy(Disk.class, (_, method, arguments) -> {
            if (method.getName().equals("force")) synced.add(Files.readAllBytes(journal));
            return method.invoke(real.disk(), arguments);
        });
        Platform watched = proxy(
                Platform.class,
                (_, method, arguments) -> method.getName().equals("disk") ? disk : method.invoke(real, arguments));

        try (Database database = Database.open(folder.resolve("a.db"), 1, List.of("CREATE TABLE t (value TEXT)"))) {
            database.update("INSERT INTO t VALUES ('secret')");
            database.update("INSERT INTO t VALUES ('other')");
            assertThat(Files.readAllBytes(journal))
                    .asString(StandardCharsets.ISO_8859_1)
                    .contains("secret");
            ScopedValue.where(Platform.SIMULATED, watched).call(() -> {
                database.transaction(() -> database.update("DELETE FROM t WHERE value = 'secret'"));
                return true;
            });
            assertThat(synced).hasSize(1);
            assertThat(synced.getFirst()).hasSizeGreaterThan(4096).containsOnly(0);
            assertThat(database.number("SELECT count(*) FROM t")).isEqualTo(1);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "REPLACE INTO t VALUES (1, 'other')",
                "INSERT OR REPLACE INTO t VALUES (1, 'other')",
                "INSERT INTO t VALUES (1, 'other') ON CONFLICT DO UPDATE SET value = 'other'",
                "UPDATE t SET value = NULL"
            })
    void aValueThatIsOverwrittenStaysInNoFile(String change, @TempDir Path folder) throws IOException {
        List<String> schema = List.of("CREATE TABLE t (id INTEGER PRIMARY KEY, value TEXT)");
        try (Database database = Database.open(folder.resolve("a.db"), 1, schema)) {
            database.update("INSERT INTO t VALUES (1, 'first draft')");
            database.update(change);
        }
        for (String name : List.of("a.db", "a.db-journal"))
            assertThat(Files.readString(folder.resolve(name), ISO_8859_1)).doesNotContain("first draft");
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void checkingAFileInATransactionKeepsItsLocks(@TempDir Path folder) throws IOException {
        Path file = folder.resolve("a.db");
        List<String> schema = List.of("CREATE TABLE t (value TEXT)");
        try (Database database = Database.open(file, 1, schema)) {
            String inode = ":" + Files.getAttribute(file, "unix:ino") + " ";
            database.transaction(() -> {
                assertThat(database.isSound(schema)).isTrue();
                assertThat(locksOfThisProcess()).anyMatch(lock -> lock.contains("WRITE") && lock.contains(inode));
            });
        }
    }

    /** Not from /proc/locks, which can skip a line while other processes take locks. */
    private static List<String> locksOfThisProcess() throws IOException {
        var locks = new ArrayList<String>();
        try (var descriptors = Files.newDirectoryStream(Path.of("/proc/self/fdinfo"))) {
            for (Path descriptor : descriptors) {
                try {
                    locks.addAll(Files.readAllLines(descriptor));
                } catch (IOException _) {
                    // Another test has closed it meanwhile.
                }
            }
        }
        return locks;
    }

    @Test
    void anInterruptLeavesNoDeletedRowInTheJournal(@TempDir Path folder) throws IOException {
        try (Database database = Database.open(folder.resolve("a.db"), 1, List.of("CREATE TABLE t (value TEXT)"))) {
            database.update("INSERT INTO t VALUES ('secret')");
            Thread.currentThread().interrupt();
            database.update("DELETE FROM t WHERE value = 'secret'");

            assertThat(Thread.interrupted()).isTrue();
            assertThat(folder.resolve("a.db-journal")).isEmptyFile();
        }
    }

    @Test
    void anInterruptDoesNotKeepAReplacedFileFromBeingOverwritten(@TempDir Path folder) throws Exception {
        Path file = folder.resolve("a.db");
        Database.open(file, 1, List.of()).close();
        Platform real = Platform.current();
        Disk disk = proxy(Disk.class, (_, method, arguments) -> {
            Object result = method.invoke(real.disk(), arguments);
            if (method.getName().equals("publish")) Thread.currentThread().interrupt();
            return result;
        });
        Platform interrupting = proxy(
                Platform.class,
                (_, method, arguments) -> method.getName().equals("disk") ? disk : method.invoke(real, arguments));

        try (var blocks = Files.newInputStream(file)) {
            ScopedValue.where(Platform.SIMULATED, interrupting).call(() -> {
                Database.replace(file, 1, List.of(), _ -> {});
                return true;
            });
            assertThat(Thread.interrupted()).isTrue();
            assertThat(blocks.readAllBytes()).containsOnly(0);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aFileIsOverwrittenAfterAKillOnlyIfItHadBeenReplaced(boolean renamed, @TempDir Path root) throws Exception {
        killAReplacement(root, renamed, _ -> {});
    }

    @Test
    void soItIsOnADiskThatRefusesHardLinks(@TempDir Path root) throws Exception {
        // A link is refused if its name is taken.
        killAReplacement(root, true, _ -> Files.createFile(root.resolve("running/a.db.scratch-for-salvage")));
    }

    /** The steps are the rename of the draft, the syncs of the mark and of the zeros, and the last rename. */
    @ParameterizedTest
    @CsvSource({"1, old", "2, new", "3, new", "4, new"})
    void withoutHardLinksAKillAtAnyStepLeavesOneWholeDatabase(int step, String table, @TempDir Path folder)
            throws Exception {
        Path file = folder.resolve("a.db");
        Database.open(file, 1, List.of("CREATE TABLE old (value)")).close();
        try (var blocks = Files.newInputStream(file)) {
            killWithoutLinksBefore(step, file);

            assertThat(tablesOf(file)).containsExactly(table);
            assertThat(new String(blocks.readAllBytes(), StandardCharsets.ISO_8859_1).contains("CREATE TABLE old"))
                    .isEqualTo(table.equals("old"));
            assertThat(folder.toFile().list()).isSubsetOf("a.db", "a.db-journal");
        }
    }

    @Test
    void withoutHardLinksTheOldFileIsOverwrittenEvenIfItsMarkCannotBeSynced(@TempDir Path folder) throws Exception {
        Path file = folder.resolve("a.db");
        Database.open(file, 1, List.of("CREATE TABLE old (value)")).close();
        try (var blocks = Files.newInputStream(file)) {
            FaultyDisk.failing("force", 1, new IOException("Input/output error"), () -> {
                Database.replace(file, 1, List.of(), _ -> Files.createFile(Path.of(file + ".scratch-for-salvage")));
                return true;
            });
            assertThat(blocks.readAllBytes()).containsOnly(0);
        }
    }

    @Test
    void aBackupThatWasPutInPlaceAfterSuchAKillIsKept(@TempDir Path folder) throws Exception {
        Path file = folder.resolve("a.db");
        Database.open(file, 1, List.of("CREATE TABLE old (value)")).close();
        byte[] backup = Files.readAllBytes(file);
        killWithoutLinksBefore(4, file);
        Files.write(file, backup);

        assertThat(tablesOf(file)).containsExactly("old");
        assertThat(MendedCopy.of(file)).doesNotExist();
    }

    @Test
    void theMendedCopyIsFoundIfTheRenameHasLostTheOldName(@TempDir Path folder) throws Exception {
        Path file = folder.resolve("a.db");
        Database.open(file, 1, List.of()).close();
        killWithoutLinksBefore(4, file);
        Files.delete(file);

        assertThat(tablesOf(file)).containsExactly("new");
    }

    /** A running host tries again without opening the file first. */
    @Test
    void theNextSalvageReadsTheMendedCopyAndNotTheZeros(@TempDir Path folder) throws Exception {
        Path file = folder.resolve("a.db");
        Database.open(file, 1, List.of()).close();
        killWithoutLinksBefore(4, file);

        Database.replace(
                file,
                1,
                List.of(),
                _ -> assertThat(Files.readString(file, StandardCharsets.ISO_8859_1))
                        .contains("CREATE TABLE new"));
    }

    private static List<String> tablesOf(Path file) throws IOException {
        try (Database database = Database.open(file, 1, List.of())) {
            return database.query("SELECT name FROM sqlite_schema", row -> row.getString(1));
        }
    }

    private static void killWithoutLinksBefore(int step, Path file) {
        Platform real = Platform.current();
        var steps = new AtomicInteger();
        var kill = new CancellationException();
        Disk disk = proxy(Disk.class, (_, method, arguments) -> {
            boolean isStep =
                    method.getName().equals("publish") || method.getName().equals("force");
            if (isStep && steps.incrementAndGet() == step) throw kill;
            return method.invoke(real.disk(), arguments);
        });
        Platform killing = proxy(
                Platform.class,
                (_, method, arguments) -> method.getName().equals("disk") ? disk : method.invoke(real, arguments));
        assertThatThrownBy(() -> ScopedValue.where(Platform.SIMULATED, killing).call(() -> {
                    Database.replace(
                            file,
                            1,
                            List.of("CREATE TABLE new (value)"),
                            _ -> Files.createFile(Path.of(file + ".scratch-for-salvage")));
                    return true;
                }))
                .isSameAs(kill);
    }

    private static void killAReplacement(Path root, boolean renamed, Database.Contents contents) throws Exception {
        Path folder = Files.createDirectory(root.resolve("running"));
        Path killed = Files.createDirectory(root.resolve("killed"));
        Path file = folder.resolve("a.db");
        Database.open(file, 1, List.of("CREATE TABLE secret (value)")).close();
        Platform real = Platform.current();
        // The files are taken away, so that nothing tidies them up after the kill.
        Disk disk = proxy(Disk.class, (_, method, arguments) -> {
            if (!method.getName().equals("publish") || !((Path) arguments[1]).endsWith("a.db"))
                return method.invoke(real.disk(), arguments);
            if (renamed) method.invoke(real.disk(), arguments);
            try (var left = Files.list(folder)) {
                for (Path each : left.toList()) Files.move(each, killed.resolve(each.getFileName()));
            }
            throw new IOException("killed");
        });
        Platform killing = proxy(
                Platform.class,
                (_, method, arguments) -> method.getName().equals("disk") ? disk : method.invoke(real, arguments));

        try (var blocks = Files.newInputStream(file)) {
            assertThatThrownBy(() -> ScopedValue.where(Platform.SIMULATED, killing)
                            .call(() -> {
                                Database.replace(file, 1, List.of(), contents);
                                return true;
                            }))
                    .hasMessage("killed");
            Database.open(killed.resolve("a.db"), 1, List.of()).close();
            assertThat(new String(blocks.readAllBytes(), StandardCharsets.ISO_8859_1).contains("secret"))
                    .isEqualTo(!renamed);
            assertThat(killed.toFile().list()).isSubsetOf("a.db", "a.db-journal");
        }
    }

    @Test
    void aFileThatItsOwnerHasSetAsideIsNotTakenForALeftover(@TempDir Path folder) throws IOException {
        Path setAside = Files.writeString(folder.resolve("a.db-replaced"), "mine");
        Database.open(folder.resolve("a.db"), 1, List.of()).close();
        assertThat(setAside).hasContent("mine");
    }

    @Test
    void aDraftThatACrashLeftIsOverwrittenAtTheNextOpening(@TempDir Path folder) throws IOException {
        Database.open(folder.resolve("a.db"), 1, List.of()).close();
        Path draft = Files.writeString(folder.resolve("a.db.draft"), "secret");
        try (var blocks = Files.newInputStream(draft)) {
            Database.open(folder.resolve("a.db"), 1, List.of()).close();
            assertThat(draft).doesNotExist();
            assertThat(blocks.readAllBytes()).containsOnly(0);
        }
    }

    @Test
    void theDraftOfAFailedReplacementIsOverwritten(@TempDir Path folder) throws IOException {
        Path file = folder.resolve("a.db");
        Database.open(file, 1, List.of()).close();
        var blocks = new ArrayList<InputStream>();
        assertThatThrownBy(() -> Database.replace(file, 1, List.of("CREATE TABLE t (value)"), fresh -> {
                    fresh.update("INSERT INTO t VALUES (randomblob(5000000))"); // More than SQLite's cache holds.
                    blocks.add(Files.newInputStream(folder.resolve("a.db.draft")));
                    throw new IOException("the disk is full");
                }))
                .hasMessage("the disk is full");
        try (InputStream left = blocks.getFirst()) {
            assertThat(BitSet.valueOf(left.readAllBytes()).cardinality()).isZero();
        }
    }

    @Test
    void aFileOfAnotherVersionIsNotCalledDamaged(@TempDir Path folder) throws IOException {
        Database.open(folder.resolve("a.db"), 1, List.of()).close();
        assertThatThrownBy(() -> Database.open(folder.resolve("a.db"), 2, List.of()))
                .isInstanceOf(Database.OtherVersion.class);
    }

    private static <T> T proxy(Class<T> type, InvocationHandler handler) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }
}
