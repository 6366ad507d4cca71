package org.hollowmere.chat;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.hollowmere.chat.SimulatedChat.Letter;
import org.hollowmere.store.platform.Disk;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.sql.Database;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Ben's disk has 4 MiB. It notes the most that his file and its journal have taken, which is when the journal is synced. */
class FullDiskTest {
    private static final long DISK_BYTES = 4 << 20;

    private final Map<String, List<Letter>> drops = new HashMap<>();
    private final Path root;
    private final Path disk;
    private long peak;
    private long usedAtFirstQuestion = -1;

    /** The disk fails when it has been asked so often for its free space. */
    private int questionsUntilFailure = Integer.MAX_VALUE;

    FullDiskTest(@TempDir Path root) {
        this.root = root;
        disk = root.resolve("ben");
    }

    @ParameterizedTest
    @ValueSource(strings = {"/delete 1", "/forget ada"})
    void aFileWaitsForRoomWhichErasingMakesAndATextPassesIt(String erasing) throws Exception {
        Path ledger = Files.write(root.resolve("ledger.bin"), new byte[2 << 20]);
        onSmallDisk((ada, ben) -> {
            ada.type("/file " + ledger, "/file " + ledger, "Leave the flat now.");
            assertThat(carry(ada, ben)).containsExactly("ledger.bin", "Leave the flat now.");
            assertThat(ben.atHosts()).isNotEmpty();

            assertThat(ben.type(erasing)).isTrue();
            ben.restart();

            // What had begun to come from someone who is forgotten has been erased too.
            assertThat(carry(ada, ben)).hasSize(erasing.equals("/delete 1") ? 1 : 0);
            assertThat(ben.atHosts()).isEmpty();
        });
    }

    @Test
    void longTextsCanBeErasedToo() throws Exception {
        onSmallDisk((ada, ben) -> {
            for (int n = 0; n < 80; n++) ada.type("x".repeat(Post.MAX_TEXT_BYTES));
            int first = carry(ada, ben).size();

            assertThat(ben.type("/forget ada")).isTrue();
            ben.restart();

            assertThat(first).isLessThan(80);
            assertThat(carry(ada, ben)).hasSize(80 - first);
        });
    }

    @Test
    void aFounderCanForgetSomeoneWhoIsInTheListOfEachText() throws Exception {
        onSmallDisk((_, ben) -> {
            var names = new StringBuilder();
            for (int n = 0; n < 18; n++) {
                ben.type("/add m" + n + " " + FakeDrops.cardOf("m" + n).drop());
                names.append(" m").append(n);
            }
            ben.type("/group #desk ada" + names);
            ben.file.database.transaction(() -> {
                History.Message list = ben.file.history.get(1).orElseThrow();
                byte[] members = ben.file.history.part(list, 0);
                Contact group = ben.file.book.get(list.contact());
                for (int n = 0; n < 550; n++)
                    ben.file.history.add(
                            group,
                            History.SELF,
                            new Post("" + n, Post.Kind.TEXT, group.key(), 0, List.of(), "Hi", 0, 1, members));
            });
            ben.type("/group #desk" + names, "/delete 1", "/delete 552");

            assertThat(ben.type("/forget ada")).isTrue();

            assertThat(Files.readString(disk.resolve("chat.db"), ISO_8859_1)
                            .contains(FakeDrops.cardOf("ada").drop()))
                    .isFalse();
        });
    }

    @Test
    void anEncryptedFileIsUpgradedInTheRoomThatItsJournalKeeps() throws Exception {
        Path file = disk.resolve("chat.db");
        ChatLock lock = new Person(disk, "").with("a passphrase").lock();
        try (var chat = ChatFile.open(file, InstantSource.system(), lock)) {
            chat.database.update("WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 20000)"
                    + " INSERT INTO delivery (message, person, previous) SELECT i, 1, i FROM n");
            chat.database.update("DELETE FROM disguised");
        }
        long before = used();

        ScopedValue.where(Platform.SIMULATED, platformWithSmallDisk())
                .call(() -> ChatFile.open(file, InstantSource.system(), lock))
                .close();

        assertThat(peak - before).isLessThan(1 << 20);
    }

    @Test
    void theJournalTakesItsReserveOnlyAfterAnUpgrade() throws Exception {
        Path file = disk.resolve("chat.db");
        ChatLock lock = new Person(disk, "").with("a passphrase").lock();
        try (var chat = ChatFile.open(file, InstantSource.system(), lock)) {
            chat.database.update("INSERT INTO delivery (message, person) VALUES (1, 1)");
            chat.database.update("DELETE FROM disguised");
        }
        Path journal = disk.resolve("chat.db-journal");
        Files.write(journal, new byte[0]);
        long before = used();

        try (var _ = ScopedValue.where(Platform.SIMULATED, platformWithSmallDisk())
                .call(() -> ChatFile.open(file, InstantSource.system(), lock))) {
            assertThat(usedAtFirstQuestion - before)
                    .as("taken before the upgrade's first step")
                    .isBetween(0L, 64L << 10);
            assertThat(Files.size(journal)).isGreaterThanOrEqualTo(384 << 10);
        }
    }

    @Test
    void theJournalKeepsItsReserveThroughMessagesErasingAndARestart() throws Exception {
        Path ledger = Files.write(root.resolve("ledger.bin"), new byte[2 << 20]);
        Path journal = disk.resolve("chat.db-journal");
        onSmallDisk((ada, ben) -> {
            ada.type("/file " + ledger);
            carry(ada, ben);
            assertThat(Files.size(journal)).isGreaterThanOrEqualTo(384 << 10);
            assertThat(ben.type("/delete 1")).isTrue();
            assertThat(Files.size(journal)).isGreaterThanOrEqualTo(384 << 10);
            ben.restart();
            assertThat(Files.size(journal)).isGreaterThanOrEqualTo(384 << 10);
        });
    }

    @Test
    void anUpgradeThatIsCutShortAgainAndAgainChangesEachRowOnce() throws Exception {
        Path file = disk.resolve("chat.db");
        ChatLock lock = new Person(disk, "").with("a passphrase").lock();
        String address = FakeDrops.cardOf("ada").address();
        try (var chat = ChatFile.open(file, InstantSource.system(), lock)) {
            chat.database.update(
                    "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 1500)"
                            + " INSERT INTO delivery (message, person, number, previous) SELECT i, ?, i, -i FROM n",
                    chat.book.meet(address).id());
            chat.database.update("DELETE FROM disguised");
        }

        for (int cut = 0; cut < 3; cut++) {
            questionsUntilFailure = cut == 0 ? 5 : 4;
            assertThatIOException()
                    .isThrownBy(() -> ScopedValue.where(Platform.SIMULATED, platformWithSmallDisk())
                            .call(() -> ChatFile.open(file, InstantSource.system(), lock)));
            assertThat(Database.peek(file, 7, "SELECT count(*) FROM disguising", row -> row.getInt(1)))
                    .hasValueSatisfying(passes -> assertThat(passes).isPositive());
        }

        try (var chat = ChatFile.open(file, InstantSource.system(), lock)) {
            List<List<Long>> rows = chat.database.query(
                    "SELECT message, number, previous FROM delivery",
                    row -> List.of(
                            row.getLong(1),
                            chat.columns.numberInPost(row.getLong(2), Columns.Direction.SENT, address),
                            -chat.columns.readPreviousTag(row, 3, row.getLong(2))));
            assertThat(rows).hasSize(1500).allSatisfy(row -> assertThat(row).containsOnly(row.getFirst()));
        }
    }

    @FunctionalInterface
    private interface Story {
        void play(SimulatedChat ada, SimulatedChat ben) throws Exception;
    }

    private void onSmallDisk(Story story) throws Exception {
        ScopedValue.where(Platform.SIMULATED, platformWithSmallDisk()).call(() -> {
            try (var ada = new SimulatedChat(root.resolve("ada/chat.db"), FakeDrops.cardOf("ada"), drops);
                    var ben = new SimulatedChat(disk.resolve("chat.db"), FakeDrops.cardOf("ben"), drops)) {
                ada.type("/add ben " + ben.card.drop());
                ben.type("/add ada " + ada.card.drop());
                story.play(ada, ben);
            }
            return true;
        });
        assertThat(peak).isBetween(DISK_BYTES / 2, DISK_BYTES);
    }

    /** Returns what Ben is shown whole. */
    private static List<String> carry(SimulatedChat ada, SimulatedChat ben) throws IOException {
        while (!ada.accepted.isEmpty()) ada.settle(ada.accepted.getFirst(), true, true);
        var shown = new ArrayList<String>();
        for (Letter letter : ben.unfetched()) {
            for (History.Message message : ben.fetch(letter, true))
                shown.add(message.whole() ? message.text() : "a part");
        }
        return shown;
    }

    private Platform platformWithSmallDisk() {
        Platform real = Platform.current();
        Disk small = proxy(Disk.class, (_, method, values) -> {
            boolean isSmall = values[values.length - 1] instanceof Path path && path.startsWith(disk);
            if (isSmall && method.getName().equals("freeSpace")) {
                if (usedAtFirstQuestion < 0) usedAtFirstQuestion = used();
                if (questionsUntilFailure-- == 0) throw new IOException("the disk has gone");
                return Math.max(0, DISK_BYTES - used());
            }
            if (isSmall && values[0] instanceof FileChannel) peak = Math.max(peak, used());
            return method.invoke(real.disk(), values);
        });
        return proxy(
                Platform.class,
                (_, method, values) -> method.getName().equals("disk") ? small : method.invoke(real, values));
    }

    private long used() throws IOException {
        try (var files = Files.list(disk)) {
            return files.mapToLong(file -> file.toFile().length()).sum();
        }
    }

    private static <T> T proxy(Class<T> type, InvocationHandler handler) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }
}
