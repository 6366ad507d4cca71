package org.hollowmere.daemon.mail;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.hollowmere.daemon.mail.MailStore.Verdict.LATE;
import static org.hollowmere.daemon.mail.MailStore.Verdict.OVER_QUOTA;
import static org.hollowmere.daemon.mail.MailStore.Verdict.SAFE;
import static org.hollowmere.daemon.mail.MailStore.Verdict.SKIPPED;
import static org.hollowmere.daemon.mail.MailStore.Verdict.TOO_MANY_KEYS;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.MessageDigest;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntUnaryOperator;
import java.util.function.LongSupplier;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.daemon.mail.MailStore.Ack;
import org.hollowmere.daemon.mail.MailStore.Arrival;
import org.hollowmere.daemon.mail.MailStore.Verdict;
import org.hollowmere.node.Deadline;
import org.hollowmere.node.problem.Problem;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class MailStoreTest {
    private static final int QUOTA = 1 << 20;
    private static final long MINUTE = 60_000;
    private static final long HOUR = 60 * MINUTE;

    private Path file;
    private MailStore store;
    private int keysSent;

    @BeforeEach
    void open(@TempDir Path root) throws Exception {
        file = root.resolve("an odd name?#%").resolve("tips.db");
        store = new MailStore(file, QUOTA);
    }

    @AfterEach
    void close() throws SQLException {
        store.close();
    }

    @Test
    void keepsMessagesInOrderUntilTheyAreAcknowledged() throws Exception {
        store(stored("a", 0, "one"), stored("b", 0, ""), stored("a", 1, "two"), stored("a", 2, "three"));
        remove(List.of(new Ack("a", 1)), store.newestId());
        reopen();

        assertThat(texts()).containsExactly("", "three");
    }

    @Test
    void aLabelKeepsItsType() throws Exception {
        store(stored(7L, 0, "a number"), stored("8", 0, "a string"));
        assertThat(store.read(0).values()).map(StoredMessage::label).containsExactly(7L, "8");

        remove(List.of(new Ack("7", 0), new Ack("8", 0)), store.newestId());
        assertThat(texts()).isEmpty();
    }

    @Test
    void anAckRemovesNothingThatTheReaderCannotHaveSeen() throws Exception {
        store(stored("a", 0, "shown"), stored("a", 0, "of a later stream"));
        long shown = store.newestId();
        store(stored("b", 0, "not shown"));

        remove(List.of(new Ack("a", 0), new Ack("b", 0)), shown);

        assertThat(texts()).containsExactly("of a later stream", "not shown");
    }

    @Test
    void aKeyCountsOncePerSenderForAWeekEvenAfterItsMessageIsRead() throws Exception {
        assertThat(store(keyed(1, "first"), keyed(1, "again"), keyed(2, "another sender's")))
                .containsOnly(SAFE);
        assertThat(texts()).containsExactly("first", "another sender's");
        remove(List.of(new Ack("k", 99)), store.newestId());
        reopen();

        store.store(List.of(keyed(1, "after seven days")), Duration.ofDays(7).toMillis());
        store.store(List.of(keyed(1, "after nine days")), Duration.ofDays(9).toMillis());

        assertThat(texts()).containsExactly("after nine days");
    }

    @Test
    void aFullMailboxKeepsAPrefixAndTakesMoreOnceItIsRead() throws Exception {
        String big = "x".repeat(QUOTA * 2 / 3);
        assertThat(store(stored("a", 0, big), stored("a", 1, big), stored("a", 2, "small"), stored("b", 0, "fits")))
                .containsExactly(SAFE, OVER_QUOTA, SKIPPED, SAFE);
        assertThat(store(stored("c", 0, big))).containsExactly(OVER_QUOTA);

        remove(List.of(new Ack("a", 0)), store.newestId());

        assertThat(store(stored("d", 0, big))).containsExactly(SAFE);
    }

    @Test
    void theKeysOfMailThatWasReadTakeNoRoomFromMessages() throws Exception {
        String big = "x".repeat(QUOTA * 9 / 10);
        fillWithKeys();
        assertThat(store(stored("a", 0, big))).containsExactly(SAFE);
        remove(List.of(new Ack("a", 0)), store.newestId());
        reopen();

        assertThat(store(stored("b", 0, big), stored("c", 0, big))).containsExactly(SAFE, OVER_QUOTA);
    }

    @Test
    void withNoRoomForKeysItConfirmsKnownOnesAndRefusesNewOnesUntilOldOnesExpire() throws Exception {
        store(keyed(1, "first"));
        fillWithKeys();
        reopen();
        var warning = new FullMailboxWarning("tips", () -> 0);

        List<Verdict> verdicts = store(keyed(1, "again"), keyed(0, "new"));
        warning.note(verdicts);

        assertThat(verdicts).containsExactly(SAFE, TOO_MANY_KEYS);
        assertThat(warning.warning().orElseThrow()).contains("no room for more keys");
        assertThat(store.store(List.of(keyed(0, "new")), Duration.ofDays(9).toMillis()))
                .containsExactly(SAFE);
    }

    @Test
    void keysExpireOnADiskWithLittleRoomForAJournal() throws Exception {
        fillWithKeys();
        FullDisk.limitEachTransaction(file, "keys", 4_000);

        assertThat(store.store(List.of(keyed(0, "new")), Duration.ofDays(9).toMillis()))
                .containsExactly(SAFE);
        assertThat(askFile("SELECT count(*) FROM keys")).isEqualTo("1");
    }

    @Test
    void mailIsStoredEvenIfKeysCannotExpire() throws Exception {
        store(keyed(0, "old"));
        FullDisk.limitEachTransaction(file, "keys", 0);

        assertThat(store.store(
                        List.of(stored("a", 0, "new")), Duration.ofDays(9).toMillis()))
                .containsExactly(SAFE);
    }

    @Test
    void aKeyThatCouldNotExpireDoesNotSwallowANewMessage() throws Exception {
        store(keyed(0, "old"));
        FullDisk.limitEachTransaction(file, "keys", 0);

        for (String text : List.of("new", "repeated")) {
            assertThat(store.store(List.of(keyed(0, text)), Duration.ofDays(20).toMillis()))
                    .containsExactly(SAFE);
        }
        assertThat(texts()).containsExactly("old", "new");
    }

    /** Each may lie on a page of its own, and a full mailbox leaves room for 384. */
    @Test
    void manyShortMessagesAreDeletedOnADiskWithLittleRoomForAJournal() throws Exception {
        for (int seq = 0; seq < 600; seq += 3)
            store(stored("a", seq, ""), stored("a", seq + 1, ""), stored("a", seq + 2, ""));
        FullDisk.limitEachTransaction(file, "letters", 128);

        remove(List.of(new Ack("a", 599)), store.newestId());

        assertThat(texts()).isEmpty();
    }

    @Test
    void deletingInStepsKeepsWhatDeletingAtOnceKeeps() throws Exception {
        for (int seq = 0; seq < 200; seq++) store(stored("a", seq, "acknowledged"));
        store(stored("a", 0, "of a later stream"), stored("b", 0, "acknowledged"), stored("b", 1, "unread"));
        long shown = store.newestId();
        store(stored("c", 0, "not shown"));
        FullDisk.limitEachTransaction(file, "letters", 128);

        remove(List.of(new Ack("a", 199), new Ack("c", 0), new Ack("b", 0), new Ack("b", 0)), shown);

        assertThat(texts()).containsExactly("of a later stream", "unread", "not shown");
    }

    @Test
    void nothingIsConfirmedInACopyThatWasWrittenOverTheOpenFile() throws Exception {
        byte[] backup = Files.readAllBytes(file);
        store(stored("a", 0, "lost"));
        Files.write(file, backup);

        assertThatThrownBy(() -> store(stored("a", 1, "next"))).hasMessageContaining("replaced");
        reopen();
        assertThat(store.continuity().restored()).isTrue();
    }

    @Test
    void norInOneThatHasCountedMoreChanges(@TempDir Path lostDisk) throws Exception {
        try (var earlier = new MailStore(lostDisk.resolve("tips.db"), QUOTA)) {
            for (int seq = 0; seq < 9; seq++) earlier.store(List.of(stored("old", seq, "")), 0);
        }
        store(stored("a", 0, "lost"));
        Files.write(file, Files.readAllBytes(lostDisk.resolve("tips.db")));

        assertThatThrownBy(() -> store(stored("a", 1, "next"))).hasMessageContaining("replaced");
    }

    @Test
    void aCopyThatIsMovedOverTheOpenFileIsNotTakenForAFullDisk() throws Exception {
        Path backup = Files.copy(file, file.resolveSibling("backup"));
        store(stored("a", 0, "lost"));
        Files.move(backup, file, StandardCopyOption.REPLACE_EXISTING);

        assertThatThrownBy(() -> store(stored("a", 1, "next")))
                .isInstanceOfSatisfying(
                        SQLException.class,
                        e -> assertThat(MailFile.isDamage(e)).isTrue())
                .hasMessageContaining("replaced");
        reopen();
        assertThat(store.continuity().restored()).isTrue();
    }

    @Test
    void oneSendersKeysLeaveRoomForAnothers() throws Exception {
        fillWithKeys();

        assertThat(store(keyed(1, "another sender's"))).containsExactly(SAFE);
    }

    @Test
    void alsoWhileThatSenderGoesOnAndTheKeysStayBounded() throws Exception {
        fillWithKeys();
        long taken = 0;
        for (long time = 0; time < Duration.ofDays(7).toMillis(); time += 6 * HOUR) {
            taken += flood(_ -> 0, time);
            Arrival other = new Arrival(keyed(1, "x").stored(), Bytes.of(time), deadline(() -> 0));
            assertThat(store.store(List.of(other), time)).containsExactly(SAFE);
        }
        assertThat(taken).isLessThan(QUOTA / 64 / 4);
    }

    @Test
    void aFloodFromManyAddressesDoesNotUseUpTheRoomOfLaterDays() throws Exception {
        fillWithKeys();
        flood(key -> 2 + key, 0);

        assertThat(store.store(List.of(keyed(1, "later")), 5 * MINUTE)).containsExactly(SAFE);
        reopen();
        assertThat(store.store(List.of(keyed(0, "after a restart")), 10 * MINUTE))
                .containsExactly(SAFE);
    }

    @Test
    @ExpectedToFail("A new address costs next to nothing, and looks like any other sender's")
    void aFloodFromManyAddressesLeavesRoomWhileItLasts() throws Exception {
        fillWithKeys();
        flood(key -> 2 + key, 0);

        assertThat(store(keyed(1, "another sender's"))).containsExactly(SAFE);
    }

    @Test
    void doesNotStoreAMessageThatIsNearItsDeadline() throws Exception {
        Arrival late = withClock(stored("a", 0, "late"), () -> MINUTE - MailStore.SYNC_MARGIN_MILLIS + 1);

        assertThat(store(late, stored("a", 1, "behind it"), stored("b", 0, "timely")))
                .containsExactly(LATE, SKIPPED, SAFE);
        assertThat(texts()).containsExactly("timely");
    }

    @Test
    void undoesASyncThatEndedAfterTheDeadlineAndItsKeysToo() throws Exception {
        store(stored("a", 0, "earlier"));
        var freezesAfterOneReading = new AtomicLong();

        assertThat(store(withClock(keyed(1, "late"), () -> freezesAfterOneReading.getAndAdd(2 * MINUTE))))
                .containsExactly(LATE);
        assertThat(store(keyed(1, "sent again"))).containsExactly(SAFE);
        assertThat(texts()).containsExactly("earlier", "sent again");
    }

    @Test
    void aLateMessageThatCannotBeDeletedAtOnceIsNeitherShownNorConfirmedByItsKey() throws Exception {
        store(stored("a", 0, "earlier"));
        storeLateAndFailToUndo();

        assertThat(texts()).containsExactly("earlier");
        assertThatThrownBy(() -> store(keyed(1, "too soon"))).hasMessageContaining("full");
        FullDisk.liftLimit(file);
        assertThat(store(keyed(1, "sent again"))).containsExactly(SAFE);
        assertThat(texts()).containsExactly("earlier", "sent again");
    }

    @Test
    void aLateBatchIsUndoneOnADiskWithLittleRoomForAJournal() throws Exception {
        store(stored("a", 0, "earlier"));
        FullDisk.limitEachTransaction(file, "letters", 128);

        assertThat(store.store(lateBatch(600), 0)).containsOnly(LATE);
        assertThat(store(keyed(1, "sent again"))).containsExactly(SAFE);
        reopen();
        assertThat(texts()).containsExactly("earlier", "sent again");
    }

    @Test
    void anUndoThatIsCutShortLeavesNoGapAndEachMessageWithItsKey() throws Exception {
        undoAllButFourAndCrash(lateBatch(10));

        assertThat(askFile("SELECT group_concat(seq) FROM letters")).isEqualTo("0,1,2,3");
        assertThat(askFile("SELECT count(*) FROM keys")).isEqualTo("4");
        changeFile("DROP TRIGGER broken");
        store(keyed(3, "undone after the restart"), keyed(5, "undone before it"));
        assertThat(texts()).containsExactly("undone after the restart", "undone before it");
    }

    @Test
    void norIsItShownAfterACrash() throws Exception {
        storeLateAndFailToUndo();
        reopen();

        assertThat(texts()).isEmpty();
    }

    @Test
    void aCrashBetweenThePhasesTakesBackThatBatchWithItsKeysAndNoOther() throws Exception {
        store(keyed(1, "confirmed"));
        crashAfterTheFirstPhase();

        assertThat(store(keyed(1, "known"), keyed(2, "sent again"))).containsOnly(SAFE);
        reopen();
        assertThat(texts()).containsExactly("confirmed", "sent again");
        assertThat(store.continuity().restored()).isFalse();
    }

    @Test
    void anEarlierProgramIsKeptFromAnUnconfirmedBatch() throws Exception {
        crashAfterTheFirstPhase();
        assertThat(Long.parseLong(askFile("PRAGMA user_version"))).isGreaterThan(2);

        store.retractUnconfirmed();
        assertThat(askFile("PRAGMA user_version")).isEqualTo("2");
    }

    @Test
    void noAckReachesAnUnconfirmedBatch() throws Exception {
        crashAfterTheFirstPhase();
        remove(List.of(new Ack("k", 99)), store.newestId());
        reopen();

        store(keyed(2, "sent again"));
        assertThat(texts()).containsExactly("sent again");
    }

    @Test
    void aBatchIsUndoneIfItsSecondPhaseEndsLate() throws Exception {
        var readings = new AtomicLong();

        assertThat(store(withClock(keyed(1, "late"), () -> readings.incrementAndGet() > 2 ? 2 * MINUTE : 0)))
                .containsExactly(LATE);
        reopen();
        assertThat(texts()).isEmpty();
    }

    /** What is left was stored in time, and has no record by which a start could know it. */
    @Test
    void ifThatUndoIsCutShortWhatIsLeftHasNoGapAndHasItsKeys() throws Exception {
        undoAllButFourAndCrash(lateBatch(10, 20));

        store(keyed(3, "kept with its key"), keyed(5, "undone with its key"));
        assertThat(texts()).containsExactly("late 0", "late 1", "late 2", "late 3", "undone with its key");
    }

    @Test
    void aBatchWhoseSecondPhaseFailsIsNotConfirmedByItsKey() throws Exception {
        store(stored("a", 0, "earlier"));
        FullDisk.limitEachTransaction(file, "unconfirmed", 0);
        assertThatThrownBy(() -> store(keyed(1, "refused"))).hasMessageContaining("full");
        FullDisk.liftLimit(file);

        assertThat(store(keyed(1, "sent again"))).containsExactly(SAFE);
        reopen();
        assertThat(texts()).containsExactly("earlier", "sent again");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "PRAGMA user_version = 257",
                "DROP TABLE unconfirmed; PRAGMA user_version = 257",
                "INSERT INTO unconfirmed VALUES (2, x'')",
                "INSERT INTO unconfirmed VALUES (1, x''); PRAGMA user_version = 257"
            })
    void aFalseRecordOfAnUnconfirmedBatchDeletesNoMail(String damage) throws Exception {
        store(stored("a", 0, "one"), stored("a", 1, "two"));
        changeFile(damage.split("; "));
        reopen();
        crashAfterTheFirstPhase();

        store(stored("b", 0, "three"));
        assertThat(texts()).containsExactly("one", "two", "three");
    }

    @Test
    void detectsAChangedByteInAMessage() throws Exception {
        store(stored("a", 0, "meet at nine"));
        store.close();
        Files.writeString(file, Files.readString(file, ISO_8859_1).replace("nine", "five"), ISO_8859_1);
        store = new MailStore(file, QUOTA);

        assertThatThrownBy(this::texts).matches(failure -> MailFile.isDamage((Exception) failure));
    }

    @Test
    void leavesNoTraceOfAnAcknowledgedMessage() throws Exception {
        store(stored("a", 0, "meet at nine"));
        reopen();
        remove(List.of(new Ack("a", 0)), store.newestId());
        store.close();

        assertThat(Files.readString(file, ISO_8859_1)).doesNotContain("meet at nine");
    }

    @Test
    void anAcknowledgedMessageIsInNoFileEvenIfTheStoreIsNeverClosed() throws Exception {
        store(stored("a", 0, "meet at nine ".repeat(5_000)), stored("b", 0, "still unread"));
        remove(List.of(new Ack("a", 0)), store.newestId());

        assertThat(everythingOnDisk()).contains("still unread").doesNotContain("meet at nine");
    }

    /** SQLite moves rows between pages as their neighbours come and go. */
    @Test
    void anAcknowledgedMessageLeavesNoCopyAmongThoseThatStillWait() throws Exception {
        var random = new Random(1);
        var waiting = new ArrayList<String>();
        for (int round = 0; round < 3; round++) {
            var arrivals = new ArrayList<Arrival>();
            for (int i = 0; i < 200; i++) {
                waiting.add("<secret " + round + " " + i + ">");
                arrivals.add(stored(waiting.getLast(), 0, waiting.getLast().repeat(random.nextInt(4, 40))));
            }
            store.store(arrivals, 0);
            while (waiting.size() > 50) {
                String read = waiting.remove(random.nextInt(waiting.size()));
                remove(List.of(new Ack(read, 0)), store.newestId());
                assertThat(everythingOnDisk().contains(read)).as(read).isFalse();
            }
        }
        reopen();
        assertThat(store.read(0).values()).map(StoredMessage::stream).isEqualTo(waiting);
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    @ExpectedToFail("A mailbox is checked and scrubbed as a whole before it goes online")
    void aLargeMailboxTakesMailBeforeItsWholeFileHasBeenRead() throws Exception {
        store.close();
        store = new MailStore(file, 64 * QUOTA);
        for (int i = 0; i < 32; i++) store(stored("a", i, "x".repeat(QUOTA)));
        store.close();

        long before = bytesReadByThisThread();
        store = new MailStore(file, 64 * QUOTA);

        assertThat(store(stored("b", 0, "new"))).containsExactly(SAFE);
        assertThat(bytesReadByThisThread() - before).isLessThan(Files.size(file) / 2);
    }

    @Test
    void aMessageThatACrashUndidIsErasedAtTheNextStart(@TempDir Path afterACrash) throws Exception {
        store(stored("a", 0, "x".repeat(500_000)), stored("b", 0, "still unread"));
        remove(List.of(new Ack("a", 0)), store.newestId());
        try (var killed = MailFile.open(file)) {
            String insert = "INSERT INTO letters VALUES (NULL, 'c', 0, '', 0, '" + "meet at nine".repeat(9_000) + "')";
            MailFile.execute(killed, "PRAGMA cache_size = 1", "BEGIN", insert);
            crash(afterACrash, "-journal");
        }

        reopen();

        assertThat(everythingOnDisk().contains("meet at nine")).isFalse();
        assertThat(texts()).containsExactly("still unread");
    }

    @Test
    void aMessageThatACrashLeftInTheLogIsErasedAtTheNextStart(@TempDir Path afterACrash) throws Exception {
        store(stored("a", 0, "meet at nine"), stored("a", 1, "still unread"));
        try (var earlierVersion = MailFile.open(file)) {
            MailFile.execute(earlierVersion, "PRAGMA journal_mode = WAL", "DELETE FROM letters WHERE seq = 0");
            crash(afterACrash, "-wal");
        }
        assertThat(everythingOnDisk()).contains("meet at nine");

        reopen();

        assertThat(everythingOnDisk()).doesNotContain("meet at nine");
        assertThat(texts()).containsExactly("still unread");
    }

    @Test
    void undoesAChangeThatACrashLeftHalfDone(@TempDir Path afterACrash) throws Exception {
        store(stored("a", 0, "x".repeat(500_000)));
        try (var killed = MailFile.open(file)) {
            MailFile.execute(killed, "PRAGMA cache_size = 1", "BEGIN", "DELETE FROM letters");
            crash(afterACrash, "-journal");
        }

        reopen();

        assertThat(texts()).hasSize(1);
    }

    @Test
    void refusesADamagedFileAndLeavesItAlone() throws Exception {
        store(stored("a", 0, "x".repeat(50_000)));
        store.close();
        byte[] good = Files.readAllBytes(file);
        byte[] noHeader = good.clone();
        Arrays.fill(noHeader, 0, 16, (byte) 7);
        byte[] noTables = good.clone();
        Arrays.fill(noTables, 4096, 3 * 4096, (byte) 7);

        for (byte[] damaged : List.of(new byte[0], Arrays.copyOf(good, good.length / 2), noHeader, noTables)) {
            Files.write(file, damaged);
            assertThatThrownBy(() -> new MailStore(file, QUOTA)).hasMessageContaining("is damaged");
            assertThat(file).hasBinaryContent(damaged);
        }
    }

    /** A mailbox may go offline instead, and its file is then left as it is. */
    @Test
    void aFlippedBitInTheIndexNeitherErasesAMessageNorKeepsOne() throws Exception {
        store(
                stored("b", 0, "b0"),
                stored("a", 2, "a2"),
                stored("b", 2, "b2"),
                stored("a", 3, "a3"),
                stored("a", 4, "a4"));
        store.close();
        byte[] good = Files.readAllBytes(file);
        int endOfIndex = 4 * 4096;
        int cellsOfIndex = 40;
        int mended = 0;
        for (int bit = 0; bit < cellsOfIndex * Byte.SIZE; bit++) {
            byte[] damaged = good.clone();
            damaged[endOfIndex - 1 - bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
            Files.write(file, damaged);
            try {
                reopen();
                var _ = texts();
            } catch (Problem | SQLException e) {
                assertThat(e).hasMessageMatching(".*(is damaged|CORRUPT).*");
                continue;
            }
            remove(List.of(new Ack("a", 3)), store.newestId());
            assertThat(texts()).as("bit " + bit).containsExactly("b0", "b2", "a4");
            mended++;
        }
        assertThat(mended).isGreaterThan(100);
    }

    @Test
    void aMessageWhoseIdIsBelowEveryCursorIsNotHiddenInSilence() throws Exception {
        store(stored("a", 0, "one"), stored("b", 0, "two"));
        try (var disk = MailFile.open(file)) {
            MailFile.execute(disk, "UPDATE letters SET id = 0 WHERE id = 1");
        }
        reopen();

        assertThatThrownBy(this::texts)
                .isInstanceOfSatisfying(
                        SQLException.class,
                        e -> assertThat(MailFile.isDamage(e)).isTrue());
    }

    @Test
    void anIndexThatIsDamagedAfterTheReadingErasesNoOtherMessage() throws Exception {
        store(stored("b", 0, "b0"), stored("a", 2, "a2"), stored("b", 2, "b2"));
        store.close();
        byte[] bytes = Files.readAllBytes(file);
        bytes[new String(bytes, ISO_8859_1).indexOf("a\2\2", 3 * 4096) + 2] ^= 1;
        Files.write(file, bytes);
        reopen();

        remove(List.of(new Ack("a", 2)), store.newestId());

        assertThat(texts()).contains("b0", "b2");
    }

    @Test
    void nothingIsWrittenOntoAPageThatWasDamagedWhileItRan() throws Exception {
        for (int i = 0; i < 4; i++) store(stored("a", i, "x".repeat(100)));
        remove(List.of(), 0); // It changes nothing, but SQLite's cache is then dropped.
        byte[] damaged = Files.readAllBytes(file);
        int startOfCells = 4096 + 5;
        damaged[startOfCells]++;
        Files.write(file, damaged);

        assertThatThrownBy(() -> store(stored("a", 4, "next")))
                .isInstanceOfSatisfying(
                        SQLException.class,
                        e -> assertThat(MailFile.isDamage(e)).isTrue());
        assertThat(file).hasBinaryContent(damaged);
    }

    @Test
    void theJournalThatACrashLeftIsNotTakenForDamage() throws Exception {
        store(stored("a", 0, "one"));
        store.close();
        byte[] unscrubbed = Files.readAllBytes(file);
        unscrubbed[4096 + 2000] = 1;
        Files.write(file, unscrubbed);
        Path journal = Path.of(file + "-journal");
        byte[] left;
        try (var dying = MailFile.open(file)) {
            MailFile.execute(dying, "BEGIN", "DELETE FROM letters WHERE id = 1");
            left = Files.readAllBytes(journal);
        }
        Files.write(journal, left);
        reopen();

        assertThat(store.store(List.of(stored("a", 1, "two")), 2 * HOUR)).containsExactly(SAFE);
    }

    /** A mailbox may go offline instead. */
    @Test
    void aFlippedBitInAKeyLetsNoMessageInTwice() throws Exception {
        long now = Duration.ofDays(20_000).toMillis();
        List<Arrival> sent = List.of(keyed(1, "a"), keyed(2, "b"), keyed(3, "c"));
        store.store(sent, now);
        int endOfKeys = 4096 * Integer.parseInt(askFile("SELECT rootpage FROM sqlite_schema WHERE name = 'keys'"));
        store.close();
        byte[] good = Files.readAllBytes(file);
        for (int bit = 0; bit < 3 * 38 * Byte.SIZE; bit++) {
            byte[] damaged = good.clone();
            damaged[endOfKeys - 1 - bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
            store.close();
            Files.write(file, damaged);
            try {
                reopen();
                store.store(sent, now);
            } catch (Problem | SQLException e) {
                assertThat(e).hasMessageMatching(".*(is damaged|CORRUPT|checksum).*");
                continue;
            }
            assertThat(texts()).as("bit " + bit).containsExactly("a", "b", "c");
        }
    }

    @Test
    void aKeyThatAnEarlierVersionStoredCountsAndExpires() throws Exception {
        var hash = MessageDigest.getInstance("SHA-256");
        hash.update(sender(1).reveal());
        try (var disk = MailFile.open(file)) {
            String digest = HexFormat.of().formatHex(hash.digest(keyed(1, "").key()));
            MailFile.execute(disk, "INSERT INTO keys VALUES (x'" + digest + "', 0)");
        }

        store(keyed(1, "again"), keyed(2, "another sender's"));
        store.store(List.of(keyed(1, "after nine days")), Duration.ofDays(9).toMillis());

        assertThat(texts()).containsExactly("another sender's", "after nine days");
    }

    /** Programs that do not know such a key open only files of version 1. */
    @Test
    void aKeyWithAChecksumRaisesTheFilesVersion() throws Exception {
        store(stored("a", 0, "no key"));
        assertThat(askFile("PRAGMA user_version")).isEqualTo("1");

        store(keyed(1, "first"));
        assertThat(askFile("PRAGMA user_version")).isEqualTo("2");
    }

    @Test
    void aFileOfALaterVersionIsLeftAloneAndNotCalledDamaged() throws Exception {
        try (var disk = MailFile.open(file)) {
            MailFile.execute(disk, "PRAGMA user_version = 3");
        }
        byte[] before = Files.readAllBytes(file);

        assertThatThrownBy(this::reopen).hasMessageContaining("A later version");
        assertThat(file).hasBinaryContent(before);
    }

    @Test
    void confirmedMailDoesNotDependOnTheLog(@TempDir Path afterACrash) throws Exception {
        store(stored("a", 0, "one"));
        store(stored("a", 1, "two"));
        Path withoutItsLog = Files.copy(file, afterACrash.resolve("tips.db"));
        store.close();
        store = new MailStore(withoutItsLog, QUOTA);

        assertThat(texts()).containsExactly("one", "two");
    }

    @Test
    void confirmsNothingWhileAnotherProgramKeepsItFromTheFile() throws Exception {
        try (var backup = MailFile.open(file)) {
            MailFile.execute(backup, "BEGIN");
            MailFile.ask(backup, "SELECT count(*) FROM letters");
            assertThatThrownBy(() -> store(keyed(1, "refused"))).hasMessageContaining("locked");
        }

        assertThat(store(keyed(1, "sent again"))).containsExactly(SAFE);
        assertThat(texts()).containsExactly("sent again");
    }

    private void storeLateAndFailToUndo() throws SQLException {
        FullDisk.limitEachTransaction(file, "letters", 0);
        var freezesAfterOneReading = new AtomicLong();
        Arrival late = withClock(keyed(1, "late"), () -> freezesAfterOneReading.getAndAdd(2 * MINUTE));
        assertThatThrownBy(() -> store(late)).hasMessageContaining("full");
    }

    private void undoAllButFourAndCrash(List<Arrival> late) throws Exception {
        changeFile("""
                CREATE TRIGGER broken BEFORE DELETE ON letters WHEN old.seq = 3
                BEGIN SELECT RAISE(ABORT, 'the disk fails'); END""");
        assertThatThrownBy(() -> store.store(late, 0)).hasMessageContaining("the disk fails");
        reopen();
    }

    /** The clock is read once as the message is written, and next between the phases. */
    private void crashAfterTheFirstPhase() throws Exception {
        var readings = new AtomicLong();
        Arrival last = withClock(keyed(2, "unconfirmed"), () -> {
            if (readings.incrementAndGet() > 1) throw new IllegalStateException("killed");
            return 0;
        });
        assertThatThrownBy(() -> store(stored("u", 0, "unconfirmed"), last)).hasMessage("killed");
        reopen();
    }

    private void changeFile(String... commands) throws SQLException {
        try (var other = DriverManager.getConnection("jdbc:sqlite:" + file.toUri())) {
            MailFile.execute(other, commands);
        }
    }

    private void remove(List<Ack> acks, long shownUpTo) throws SQLException {
        var removal = new Removal(acks, shownUpTo);
        do store.removeSome(removal);
        while (!removal.isDone());
    }

    private String askFile(String query) throws SQLException {
        try (var other = DriverManager.getConnection("jdbc:sqlite:" + file.toUri())) {
            return MailFile.ask(other, query);
        }
    }

    private void fillWithKeys() throws SQLException {
        flood(_ -> 0, 0);
    }

    /** Sends new keys until no more are taken, and returns how many were. The reader acknowledges all. */
    private long flood(IntUnaryOperator senderOfKey, long networkTime) throws SQLException {
        for (long total = 0; ; ) {
            assertThat(total).as("keys are bounded").isLessThan(QUOTA);
            var batch = new ArrayList<Arrival>();
            for (; batch.size() < 1_000; keysSent++) {
                var message =
                        new StoredMessage("flood", batch.size(), sender(senderOfKey.applyAsInt(keysSent)), new byte[1]);
                batch.add(new Arrival(message, Bytes.of((long) keysSent), deadline(() -> 0)));
            }
            int taken = Collections.frequency(store.store(batch, networkTime), SAFE);
            remove(List.of(new Ack("flood", batch.size())), store.newestId());
            if (taken == 0) return total;
            total += taken;
        }
    }

    private static long bytesReadByThisThread() throws IOException {
        String line = Files.readAllLines(Path.of("/proc/thread-self/io")).getFirst();
        return Long.parseLong(line.substring("rchar: ".length()));
    }

    private String everythingOnDisk() throws IOException {
        var all = new StringBuilder();
        try (var files = Files.newDirectoryStream(file.resolveSibling(""))) {
            for (Path each : files) all.append(Files.readString(each, ISO_8859_1));
        }
        return all.toString();
    }

    /** Goes on with a copy of the files as they are now. */
    private void crash(Path folder, String companion) throws IOException {
        Files.copy(Path.of(file + companion), folder.resolve("tips.db" + companion));
        file = Files.copy(file, folder.resolve("tips.db"));
    }

    private void reopen() throws Exception {
        store.close();
        store = new MailStore(file, QUOTA);
    }

    private List<Verdict> store(Arrival... arrivals) throws SQLException {
        return store.store(List.of(arrivals), 0);
    }

    private List<String> texts() throws SQLException {
        return store.read(0).values().stream()
                .map(stored -> new String(stored.data(), ISO_8859_1))
                .toList();
    }

    private static Arrival stored(Object stream, long seq, String text) {
        return new Arrival(
                new StoredMessage(stream, seq, sender(0), text.getBytes(ISO_8859_1)), new byte[0], deadline(() -> 0));
    }

    private static Arrival keyed(int sender, String text) {
        return new Arrival(
                new StoredMessage("k", 0, sender(sender), text.getBytes(ISO_8859_1)), new byte[32], deadline(() -> 0));
    }

    /** One stream, in which each message has a key of its own. The process is frozen after it has written the last. */
    private static List<Arrival> lateBatch(int size) {
        return lateBatch(size, size);
    }

    /** The clock is read for each message as it is written, and again after each phase. */
    private static List<Arrival> lateBatch(int size, int readingsInTime) {
        var readings = new AtomicLong();
        Deadline deadline = deadline(() -> readings.incrementAndGet() > readingsInTime ? 2 * MINUTE : 0);
        var batch = new ArrayList<Arrival>();
        for (int seq = 0; seq < size; seq++) {
            var message = new StoredMessage("late", seq, sender(seq), Bytes.ascii("late " + seq));
            batch.add(new Arrival(message, new byte[32], deadline));
        }
        return batch;
    }

    private static Arrival withClock(Arrival arrival, LongSupplier clock) {
        return new Arrival(arrival.stored(), arrival.key(), deadline(clock));
    }

    private static Deadline deadline(LongSupplier clock) {
        return new Deadline(Deadline.monotonicClock() + 60 * MINUTE, MINUTE, clock);
    }

    private static Address sender(int number) {
        byte[] key = new byte[Address.SIZE];
        ByteBuffer.wrap(key).putInt(number);
        return new Address(key);
    }
}
