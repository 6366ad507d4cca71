package org.hollowmere.newsroom.sql;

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
import org.hollowmere.newsroom.platform.Disk;
import org.hollowmere.newsroom.platform.Platform;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class DatabaseTest {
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
    @ExpectedToFail("journal/bug-killed-salvage-without-links.md")
    void soItIsOnADiskThatRefusesHardLinks(@TempDir Path root) throws Exception {
        // A link is refused if its name is taken.
        killAReplacement(root, true, _ -> Files.createFile(root.resolve("running/a.db.scratch-for-salvage")));
    }

    private static void killAReplacement(Path root, boolean renamed, Database.Contents contents) throws Exception {
        Path folder = Files.createDirectory(root.resolve("running"));
        Path killed = Files.createDirectory(root.resolve("killed"));
        Path file = folder.resolve("a.db");
        Database.open(file, 1, List.of("CREATE TABLE secret (value)")).close();
        Platform real = Platform.current();
        // The files are taken away, so that nothing tidies them up after the kill.
        Disk disk = proxy(Disk.class, (_, method, arguments) -> {
            if (!method.getName().equals("publish")) return method.invoke(real.disk(), arguments);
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
