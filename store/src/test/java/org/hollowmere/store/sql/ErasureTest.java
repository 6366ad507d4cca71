package org.hollowmere.store.sql;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What is deleted leaves no copy in the file, and what is not deleted is never touched. */
@Tag("slow")
class ErasureTest {
    private static final List<String> SCHEMA =
            List.of("CREATE TABLE t (tag TEXT PRIMARY KEY, value BLOB NOT NULL, sign INTEGER)");
    private static final Pattern TAG = Pattern.compile("<\\d{9}>");
    private static final int PAGE = 4096;

    private final Random random = new Random(1);
    private final Map<String, String> rows = new HashMap<>();
    private Path file;

    @BeforeEach
    void name(@TempDir Path folder) {
        file = folder.resolve("a.db");
    }

    @Test
    void rowsThatWereMovedBetweenPagesLeaveNoCopy() throws Exception {
        try (Database database = open()) {
            for (int round = 0; round < 3; round++) {
                database.transaction(() -> insert(database, 150));
                while (rows.size() > 50) {
                    delete(database, 1);
                    assertThat(deletedButOnDisk()).isEmpty();
                    if (random.nextInt(4) > 0) continue;
                    insert(database, 1);
                    assertThat(deletedButOnDisk()).isEmpty();
                }
            }
            assertIntact(database);
        }
    }

    /** Such a transaction's journal has several segments, and omits the free pages that it takes. */
    @Test
    void transactionsLargerThanTheCacheLeaveNoCopy() throws Exception {
        try (Database database = open()) {
            database.update("PRAGMA cache_size = 5");
            for (int round = 0; round < 20; round++) {
                database.transaction(() -> insert(database, 1_000));
                for (int step = 0; step < 3; step++) {
                    database.transaction(() -> delete(database, rows.size() / 3));
                    assertThat(deletedButOnDisk()).isEmpty();
                }
            }
            assertIntact(database);
        }
    }

    @Test
    void aLaterChangeDoesNotBringCopiesBackFromTheCache() throws Exception {
        try (Database database = open()) {
            database.transaction(() -> insert(database, 3_000));
            while (rows.size() > 100) {
                database.transaction(() -> delete(database, rows.size() / 3));
                database.update("UPDATE t SET sign = -sign");
                assertThat(deletedButOnDisk()).isEmpty();
            }
        }
    }

    @Test
    void rowsThatWereRolledBackGoWithTheNextDeletion() throws Exception {
        try (Database database = open()) {
            database.update("PRAGMA cache_size = 5");
            database.transaction(() -> insert(database, 1_000));
            database.transaction(() -> delete(database, 900));
            Set<String> committed = Set.copyOf(rows.keySet());
            assertThatThrownBy(() -> database.transaction(() -> {
                        insert(database, 500);
                        throw new IOException("the disk is full");
                    }))
                    .hasMessage("the disk is full");
            rows.keySet().retainAll(committed);

            delete(database, 1);

            assertThat(deletedButOnDisk()).isEmpty();
            assertIntact(database);
        }
    }

    @Test
    void whatAnEarlierVersionLeftIsErasedAtOpening() throws Exception {
        try (Database database = open()) {
            database.transaction(() -> insert(database, 3_000));
        }
        try (var earlier = DriverManager.getConnection("jdbc:sqlite:" + file);
                var statement = earlier.createStatement()) {
            statement.execute("PRAGMA secure_delete = ON");
            statement.execute("DELETE FROM t WHERE tag < '<5'");
            statement.execute("DELETE FROM t WHERE tag < '<7'");
            rows.keySet().removeIf(tag -> tag.compareTo("<7") < 0);
        }
        assertThat(deletedButOnDisk()).isNotEmpty();

        try (Database database = open()) {
            assertThat(deletedButOnDisk()).isEmpty();
            assertIntact(database);
        }
    }

    /** SQLite keeps its journal beside the link's target. */
    @Test
    void aFileThatWasMovedAndLinkedToLeavesNoCopy(@TempDir Path otherDisk) throws Exception {
        open().close();
        Files.createSymbolicLink(file, Files.move(file, otherDisk.resolve("b.db")));
        try (Database database = open()) {
            database.transaction(() -> insert(database, 3_000));
            while (rows.size() > 100) {
                database.transaction(() -> delete(database, rows.size() / 3));
                assertThat(deletedButOnDisk()).isEmpty();
            }
            assertThat(otherDisk.resolve("b.db-journal")).isEmptyFile();
        }
    }

    @Test
    void theJournalOfAnotherProgramsTransactionIsLeftAlone() throws Exception {
        try (Database database = open()) {
            database.transaction(() -> insert(database, 300));
        }
        try (var other = DriverManager.getConnection("jdbc:sqlite:" + file);
                var statement = other.createStatement()) {
            statement.execute("BEGIN");
            statement.execute("DELETE FROM t");
            open().close();
            statement.execute("ROLLBACK");
            statement.execute("UPDATE t SET sign = 3");
            statement.execute("INSERT INTO t VALUES ('other', 'program', 2)");
            rows.put("other", "program");
        }
        try (Database database = open()) {
            assertIntact(database);
        }
    }

    @Test
    void aPageInUseThatADamagedFreeListNamesIsLeftAlone() throws Exception {
        try (Database database = open()) {
            database.transaction(() -> insert(database, 300));
            database.transaction(() -> delete(database, 200));
        }
        var bytes = ByteBuffer.wrap(Files.readAllBytes(file));
        int firstTrunk = (bytes.getInt(32) - 1) * PAGE;
        assertLeftAlone(bytes.putInt(firstTrunk + 8, 2).array());
    }

    @Test
    void aPageWhoseHeaderPutsItsRowsInTheUnallocatedSpaceIsLeftAlone() throws Exception {
        try (Database database = open()) {
            insert(database, 3);
        }
        assertLeftAlone(ByteBuffer.wrap(Files.readAllBytes(file))
                .putChar(PAGE + 5, (char) (PAGE - 1))
                .array());
    }

    @Test
    void aChangeIsRefusedIfTheFreeListWasDamagedSinceTheOpening() throws Exception {
        try (Database database = open()) {
            database.transaction(() -> insert(database, 300));
            database.transaction(() -> delete(database, 200));
            var bytes = ByteBuffer.wrap(Files.readAllBytes(file));
            int leafInUse = 4;
            while (bytes.get((leafInUse - 1) * PAGE) != 13) leafInUse++;
            byte[] damaged =
                    bytes.putInt((bytes.getInt(32) - 1) * PAGE + 8, leafInUse).array();
            Files.write(file, damaged);

            assertThatThrownBy(() -> database.update("INSERT INTO t VALUES ('long', zeroblob(9000), 2)"))
                    .hasMessageContaining("the disk has damaged a page");
            assertThat(file).hasBinaryContent(damaged);
        }
    }

    private void assertLeftAlone(byte[] damaged) throws IOException {
        Files.write(file, damaged);
        open().close();
        assertThat(file).hasBinaryContent(damaged);
    }

    private Database open() throws IOException {
        return Database.open(file, 1, SCHEMA);
    }

    private void insert(Database database, int count) throws IOException {
        for (int i = 0; i < count; i++) {
            String tag = "<" + random.nextInt(100_000_000, 1_000_000_000) + ">";
            rows.put(tag, tag.repeat(random.nextInt(4, random.nextInt(50) == 0 ? 1_000 : 50)));
            database.update("INSERT INTO t VALUES (?, ?, 2)", tag, rows.get(tag));
        }
    }

    private void delete(Database database, int count) throws IOException {
        var tags = new ArrayList<>(rows.keySet());
        Collections.shuffle(tags, random);
        for (String tag : tags.subList(0, count)) {
            database.update("DELETE FROM t WHERE tag = ?", tag);
            rows.remove(tag);
        }
    }

    private Set<String> deletedButOnDisk() throws IOException {
        return TAG.matcher(Files.readString(file, ISO_8859_1))
                .results()
                .map(MatchResult::group)
                .filter(tag -> !rows.containsKey(tag))
                .collect(Collectors.toSet());
    }

    private void assertIntact(Database database) throws IOException {
        assertThat(database.isSound(SCHEMA)).isTrue();
        assertThat(database.query("SELECT tag, value FROM t", row -> Map.entry(row.getString(1), row.getString(2))))
                .containsExactlyInAnyOrderElementsOf(rows.entrySet());
    }
}
