package org.hollowmere.mail;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.hollowmere.mail.box.MailStore.Verdict.DISK_FULL;
import static org.hollowmere.mail.box.MailStore.Verdict.LATE;
import static org.hollowmere.mail.box.MailStore.Verdict.SAFE;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.hollowmere.mail.box.FileMail;
import org.hollowmere.mail.box.MailStorage;
import org.hollowmere.mail.box.MailStore;
import org.hollowmere.mail.box.MailStore.Arrival;
import org.hollowmere.mail.box.Records;
import org.hollowmere.mail.box.Storage.Section;
import org.hollowmere.mail.facts.Acks;
import org.hollowmere.mail.facts.Position;
import org.hollowmere.mail.facts.StorageFailure;
import org.hollowmere.mail.facts.StorageFailure.Kind;
import org.hollowmere.mail.facts.StreamLabels;
import org.hollowmere.mail.file.OneCopyStorage;
import org.hollowmere.mail.file.Scratch;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A mailbox with one copy. */
class MailStoreTest extends MailStories {
    private final FullDisk disk = new FullDisk();
    private Path file;

    @BeforeEach
    void openIn(@TempDir Path root) throws Exception {
        file = root.resolve("an odd name?#%").resolve("tips.db");
        store = new MailStore(open(), Scratch::new);
    }

    @Override
    MailStorage open() throws Exception {
        return new FileMail(disk.open(file, quota), new NothingOld());
    }

    @Override
    Records records() {
        return ((FileMail) store.storage()).file();
    }

    @Override
    void freezeDuringTheNextWrite() {
        disk.afterCommit = () -> clock.set(2 * MINUTE);
    }

    @Override
    void setErasingFails(boolean fails) {
        disk.erasures = fails ? 0 : Integer.MAX_VALUE;
    }

    @Test
    @ExpectedToFail("With one copy, nothing outside the disk knows what it had")
    void anOldDiskHasAllThatWasHeld(@TempDir Path backups) throws Exception {
        store(stored("a", 0, "first"));
        Path backup = Files.copy(file, backups.resolve("tips.db"));
        store(stored("a", 1, "second"));
        store.close();
        Files.copy(backup, file, StandardCopyOption.REPLACE_EXISTING);
        reopen();

        assertThat(texts()).containsExactly("first", "second");
    }

    @Test
    @ExpectedToFail("With one copy, a message whose bytes are gone cannot be salvaged")
    void salvagingLeavesNoGap() throws Exception {
        salvageTheSecondOfThree();

        assertThat(texts()).containsExactly("message 0", "message 1", "message 2");
    }

    /** The floor is then above the epoch of new parcels, and says nothing of them. */
    @Test
    void aRepeatIsNotAcknowledgedPastUnreadMailAfterTheClockHasGoneBack() throws Exception {
        store.warmUp();
        store(stored("first", 0, "read"));
        removeAll(48 * HOUR);
        store(stored("b", 0, "unread"));
        store(Mail.withKey(stored("a", 0, "original"), "key"), Mail.withKey(stored("b", 1, "repeat"), "key"));

        readAndRemove("a", 0);

        assertThat(texts()).containsExactly("unread");
    }

    @Test
    void theReaderIsToldOfThatGap() throws Exception {
        salvageTheSecondOfThree();

        assertThat(Mail.read(store))
                .map(it -> Objects.requireNonNull(it.message().posting()).followsGap())
                .containsExactly(false, true);
    }

    private void salvageTheSecondOfThree() throws Exception {
        for (int seq = 0; seq < 3; seq++) store(stored("a", seq, "message " + seq));
        store.close();
        Files.writeString(
                file,
                Files.readString(file, StandardCharsets.ISO_8859_1).replace("message 1", "\0".repeat(9)),
                StandardCharsets.ISO_8859_1);
        OneCopyStorage.salvage(file);
        reopen();
    }

    @Test
    void keysExpireOnADiskWithLittleRoomForAJournal() throws Exception {
        fillWithKeys();
        disk.erasures = 4;

        assertThat(storeAt(Duration.ofDays(9).toMillis(), keyed(0, "new"))).containsExactly(SAFE);
        removeAll(Duration.ofDays(9).toMillis());
        assertThat(records().list(Section.DONE, Position.START).items())
                .as("the new key")
                .hasSize(1);
    }

    /** Each may lie on a page of its own, and a full mailbox leaves room for 384. */
    @Test
    void manyShortMessagesAreDeletedOnADiskWithLittleRoomForAJournal() throws Exception {
        for (int seq = 0; seq < 600; seq += 3)
            store(stored("a", seq, ""), stored("a", seq + 1, ""), stored("a", seq + 2, ""));
        disk.erasures = 128;

        readAndRemove("a", 599);

        assertThat(texts()).isEmpty();
    }

    @Test
    void deletingInStepsKeepsWhatDeletingAtOnceKeeps() throws Exception {
        for (int seq = 0; seq < 200; seq++) store(stored("a", seq, "acknowledged"));
        store(stored("a", 200, "later"), stored("b", 0, "acknowledged"), stored("b", 1, "unread"));
        Mail.read(store);
        store(stored("c", 0, "not shown"));
        disk.erasures = 128;

        Mail.ack(store, Map.of("a", 199L, "c", 0L, "b", 0L), start);

        assertThat(everythingOnDisk()).doesNotContain("acknowledged");
        assertThat(texts()).containsExactly("later", "unread", "not shown");
    }

    @Test
    void nothingIsConfirmedInACopyThatWasWrittenOverTheOpenFile() throws Exception {
        byte[] backup = Files.readAllBytes(file);
        store(stored("a", 0, "lost"));
        Files.write(file, backup);

        assertIsDamage(stored("a", 1, "next"), "replaced");
        reopen();
        assertThat(store.storage().continuity().restored()).isTrue();
    }

    @Test
    void norInOneThatHasCountedMoreChanges(@TempDir Path lostDisk) throws Exception {
        for (int seq = 0; seq < 9; seq++) Mail.put(lostDisk.resolve("tips.db"), stored("old", seq, ""));
        store(stored("a", 0, "lost"));
        Files.write(file, Files.readAllBytes(lostDisk.resolve("tips.db")));

        assertIsDamage(stored("a", 1, "next"), "replaced");
    }

    @Test
    void aCopyThatIsMovedOverTheOpenFileIsNotTakenForAFullDisk() throws Exception {
        Path backup = Files.copy(file, file.resolveSibling("backup"));
        store(stored("a", 0, "lost"));
        Files.move(backup, file, StandardCopyOption.REPLACE_EXISTING);

        assertIsDamage(stored("a", 1, "next"), "replaced");
        reopen();
        assertThat(store.storage().continuity().restored()).isTrue();
    }

    @Test
    void aLateBatchIsUndoneOnADiskWithLittleRoomForAJournal() throws Exception {
        store(stored("a", 0, "earlier"));
        disk.erasures = 128;
        freezeDuringTheNextWrite();

        assertThat(store(lateBatch(600))).containsOnly(LATE);
        assertThat(store(keyed(1, "sent again"))).containsExactly(SAFE);
        reopen();
        assertThat(texts()).containsExactly("earlier", "sent again");
    }

    @Test
    void anUndoThatIsCutShortLeavesNoGapAndEachMessageWithItsKey() throws Exception {
        freezeDuringTheNextWrite();
        assertThat(store(lateBatch(10))).containsOnly(LATE);
        cutTheUndoShortAndCrash();

        store(sentAgain(3), sentAgain(9));
        assertThat(texts()).containsExactly("again 3", "again 9");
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
        assertThat(store.storage().continuity().restored()).isFalse();
    }

    /** Those open only files of versions 1 and 2. */
    @Test
    void anEarlierProgramIsKeptFromAnUnconfirmedBatch() throws Exception {
        crashAfterTheFirstPhase();

        try (var other = connect();
                var row = other.createStatement().executeQuery("PRAGMA user_version")) {
            assertThat(row.getLong(1) & ~256).isGreaterThan(2);
        }
    }

    @Test
    void noAckReachesAnUnconfirmedBatch() throws Exception {
        setErasingFails(true);
        crashAfterTheFirstPhase();
        readAndRemove("k0", 99);
        setErasingFails(false);
        reopen();

        store(keyed(2, "sent again"));
        assertThat(texts()).containsExactly("sent again");
    }

    @Test
    void aBatchIsUndoneIfItsSecondPhaseEndsLate() throws Exception {
        freezeDuringTheSecondPhase();

        assertThat(store(late(keyed(1, "late")))).containsExactly(LATE);
        store.storage().retractUnconfirmed();
        reopen();
        assertThat(texts()).isEmpty();
    }

    @Test
    void ifThatUndoIsCutShortTheNextStartEndsIt() throws Exception {
        freezeDuringTheSecondPhase();
        assertThat(store(lateBatch(10))).containsOnly(LATE);
        cutTheUndoShortAndCrash();

        store(sentAgain(3), sentAgain(9));
        assertThat(texts()).map(String::strip).containsExactly("again 3", "again 9");
    }

    @Test
    void aBatchWhoseSecondPhaseFailsIsNotConfirmedByItsKey() throws Exception {
        store(stored("a", 0, "earlier"));
        disk.commitsLeft = 1;
        assertThat(store(keyed(1, "refused"))).containsExactly(DISK_FULL);
        disk.commitsLeft = Integer.MAX_VALUE;

        assertThat(store(keyed(1, "sent again"))).containsExactly(SAFE);
        reopen();
        assertThat(texts()).containsExactly("earlier", "sent again");
    }

    /** The record is a row with a checksum. A mailbox goes offline instead. */
    @Test
    void aFalseRecordOfAnUnconfirmedBatchDeletesNoMail() throws Exception {
        store(stored("a", 0, "one"), stored("a", 1, "two"));
        String parcel = HexFormat.of()
                .formatHex(records()
                        .list(Section.PARCELS, Position.START)
                        .items()
                        .getFirst()
                        .name()
                        .position()
                        .toBytes());
        change("UPDATE records SET bytes = CAST(bytes || x'" + parcel
                + "' AS BLOB) WHERE id = (SELECT max(id) FROM records)");
        byte[] before = Files.readAllBytes(file);

        assertThatThrownBy(this::reopen).hasMessageContaining("is damaged");
        assertThat(file).hasBinaryContent(before);
    }

    @Test
    void detectsAChangedByteInAMessage() throws Exception {
        store(stored("a", 0, "meet at nine"));
        store.close();
        Files.writeString(file, Files.readString(file, ISO_8859_1).replace("nine", "five"), ISO_8859_1);

        assertThatThrownBy(this::reopen).hasMessageContaining("is damaged");
    }

    @Test
    void leavesNoTraceOfAnAcknowledgedMessage() throws Exception {
        store(stored("a", 0, "meet at nine"), stored("a", 1, "still unread"));
        reopen();
        readAndRemove("a", 0);
        store.close();

        assertThat(everythingOnDisk()).contains("still unread").doesNotContain("meet at nine");
    }

    @Test
    void anAcknowledgedMessageIsInNoFileEvenIfTheStoreIsNeverClosed() throws Exception {
        store(stored("a", 0, "meet at nine ".repeat(5_000)), stored("b", 0, "still unread"));
        readAndRemove("a", 0);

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
            store(arrivals.toArray(Arrival[]::new));
            Mail.read(store);
            while (waiting.size() > 50) {
                String read = waiting.remove(random.nextInt(waiting.size()));
                Mail.ack(store, Map.of(read, 0L), start);
                assertThat(everythingOnDisk().contains(read)).as(read).isFalse();
            }
        }
        reopen();
        assertThat(Mail.read(store)).map(shown -> shown.message().stream()).isEqualTo(waiting);
    }

    @Test
    void aMessageThatACrashUndidIsErasedAtTheNextStart(@TempDir Path afterACrash) throws Exception {
        store(stored("a", 0, "x".repeat(500_000)), stored("b", 0, "still unread"));
        readAndRemove("a", 0);
        String insert = "INSERT INTO records VALUES (99, x'', 0, 0, x'', 0, x'', 0, 0, NULL, 0, '"
                + "meet at nine".repeat(9_000) + "')";
        crashDuring(insert, afterACrash);

        reopen();

        assertThat(everythingOnDisk().contains("meet at nine")).isFalse();
        assertThat(texts()).containsExactly("still unread");
    }

    @Test
    void undoesAChangeThatACrashLeftHalfDone(@TempDir Path afterACrash) throws Exception {
        store(stored("a", 0, "x".repeat(500_000)));
        crashDuring("DELETE FROM records", afterACrash);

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
            assertThatThrownBy(this::reopen).hasMessageContaining("is damaged");
            assertThat(file).hasBinaryContent(damaged);
        }
    }

    /** A mailbox may go offline instead, and its file is then left as it is. */
    @ParameterizedTest
    @ValueSource(strings = {"by_id", "by_box_and_id"})
    void aFlippedBitInTheIndexNeitherErasesAMessageNorKeepsOne(String index) throws Exception {
        for (Arrival each : List.of(
                stored("b", 0, "b0"),
                stored("a", 2, "a2"),
                stored("b", 2, "b2"),
                stored("a", 3, "a3"),
                stored("a", 4, "a4"))) store(each);

        forEachFlippedBitAtTheEndOf(index, 40, () -> {
            readAndRemove("a", 3);
            assertThat(texts()).containsExactly("b0", "b2", "a4");
            return true;
        });
    }

    @Test
    void aMessageWhoseIdIsBelowEveryCursorIsNotHiddenInSilence() throws Exception {
        store(stored("a", 0, "one"), stored("b", 0, "two"));
        change("UPDATE records SET id = zeroblob(32) WHERE id = (SELECT min(id) FROM records)");

        assertThatThrownBy(this::reopen).hasMessageContaining("is damaged");
    }

    @Test
    void anIndexThatIsDamagedAfterTheReadingErasesNoOtherMessage() throws Exception {
        store(stored(StreamLabels.next(), 0, "b0"), stored("a", 2, "a2"), stored(StreamLabels.next(), 2, "b2"));
        Mail.read(store);
        byte[] bytes = Files.readAllBytes(file);
        String id = "\0"
                + new String(
                        records()
                                .list(Section.PARCELS, Position.START)
                                .items()
                                .get(1)
                                .name()
                                .position()
                                .toBytes(),
                        ISO_8859_1);
        int rowNumber = new String(bytes, ISO_8859_1).indexOf(id, 4096 * (rootPage("by_id") - 1)) + 32;
        bytes[rowNumber]++;
        bytes[27]++; // The count of changes, so that SQLite drops its cache.
        Files.write(file, bytes);

        assertThatThrownBy(() -> Mail.ack(store, Map.of("a", 2L), start)).hasMessageContaining("is damaged");

        assertThat(everythingOnDisk()).contains("b0", "b2");
    }

    @Test
    void nothingIsWrittenOntoAPageThatWasDamagedWhileItRan() throws Exception {
        for (int i = 0; i < 4; i++) store(stored("a", i, "x".repeat(100)));
        byte[] damaged = Files.readAllBytes(file);
        int startOfCells = 4096 + 5;
        damaged[startOfCells]++;
        Files.write(file, damaged);

        assertIsDamage(stored("a", 4, "next"), "damaged");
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
        try (var dying = connect();
                var statement = dying.createStatement()) {
            statement.executeUpdate("BEGIN; DELETE FROM records WHERE id = (SELECT min(id) FROM records)");
            left = Files.readAllBytes(journal);
        }
        Files.write(journal, left);
        reopen();

        assertThat(storeAt(2 * HOUR, stored("a", 1, "two"))).containsExactly(SAFE);
    }

    /** A mailbox may go offline instead. */
    @Test
    void aFlippedBitInAKeyLetsNoMessageInTwice() throws Exception {
        store(keyed(1, "a"), keyed(2, "b"), keyed(3, "c"));
        removeAll(0);
        byte[] keys =
                records().list(Section.DONE, Position.START).items().getFirst().body();
        int end = Files.readString(file, ISO_8859_1).indexOf(new String(keys, ISO_8859_1)) + keys.length;

        forEachFlippedBitBefore(end, 3 * 38, () -> {
            store(keyed(1, "a"), keyed(2, "b"), keyed(3, "c"));
            assertThat(texts()).isEmpty();
            return true;
        });
    }

    @Test
    void aFileOfALaterVersionIsLeftAloneAndNotCalledDamaged() throws Exception {
        change("PRAGMA user_version = 5");
        byte[] before = Files.readAllBytes(file);

        assertThatThrownBy(this::reopen).hasMessageContaining("A later version");
        assertThat(file).hasBinaryContent(before);
    }

    @Test
    void confirmedMailDoesNotDependOnTheLog(@TempDir Path afterACrash) throws Exception {
        store(stored("a", 0, "one"));
        store(stored("a", 1, "two"));
        file = Files.copy(file, afterACrash.resolve("tips.db"));
        reopen();

        assertThat(texts()).containsExactly("one", "two");
    }

    @Test
    void confirmsNothingWhileAnotherProgramKeepsItFromTheFile() throws Exception {
        try (var backup = connect();
                var statement = backup.createStatement()) {
            statement.execute("BEGIN");
            statement.executeQuery("SELECT count(*) FROM records").close();
            assertThat(store(keyed(1, "refused"))).containsExactly(DISK_FULL);
            assertThat(troubles.getLast()).hasMessageContaining("locked");
        }

        assertThat(store(keyed(1, "sent again"))).containsExactly(SAFE);
        assertThat(texts()).containsExactly("sent again");
    }

    @Test
    void undoesASyncThatEndedAfterTheDeadlineAndItsKeysToo() throws Exception {
        store(stored("a", 0, "earlier"));
        freezeDuringTheNextWrite();

        assertThat(store(late(keyed(1, "late")))).containsExactly(LATE);
        store.storage().retractUnconfirmed();
        assertThat(store(keyed(1, "sent again"))).containsExactly(SAFE);
        assertThat(texts()).containsExactly("earlier", "sent again");
        reopen();
        assertThat(texts()).containsExactly("earlier", "sent again");
    }

    @Test
    void aLateMessageThatCannotBeDeletedAtOnceIsNeitherShownNorConfirmedByItsKey() throws Exception {
        store(stored("a", 0, "earlier"));
        storeLateAndFailToUndo();

        assertThat(texts()).containsExactly("earlier");
        setErasingFails(false);
        assertThat(store(keyed(1, "sent again"))).containsExactly(SAFE);
        assertThat(texts()).containsExactly("earlier", "sent again");
    }

    private void storeLateAndFailToUndo() {
        freezeDuringTheNextWrite();
        assertThat(store(late(keyed(1, "late")))).containsExactly(LATE);
        setErasingFails(true);
        assertThatThrownBy(store.storage()::retractUnconfirmed).isInstanceOf(StorageFailure.class);
    }

    private void assertIsDamage(Arrival next, String what) {
        assertThat(store(next)).doesNotContain(SAFE);
        assertThat(troubles.getLast())
                .hasMessageContaining(what)
                .extracting("kind")
                .isEqualTo(Kind.DAMAGED);
    }

    private void forEachFlippedBitAtTheEndOf(String tree, int bytes, Callable<Boolean> check) throws Exception {
        forEachFlippedBitBefore(4096 * rootPage(tree), bytes, check);
    }

    private void forEachFlippedBitBefore(int end, int bytes, Callable<Boolean> check) throws Exception {
        store.close();
        byte[] good = Files.readAllBytes(file);
        for (int bit = 0; bit < bytes * Byte.SIZE; bit++) {
            byte[] damaged = good.clone();
            damaged[end - 1 - bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
            store.close();
            Files.write(file, damaged);
            try {
                reopen();
            } catch (StorageFailure e) {
                assertThat(e).hasMessageContaining("is damaged");
                assertThat(Files.readAllBytes(file)).as("bit " + bit).isEqualTo(damaged);
                continue;
            }
            assertThat(check.call()).isTrue();
        }
    }

    private int rootPage(String tree) throws SQLException {
        try (var other = connect();
                var row = other.createStatement()
                        .executeQuery("SELECT rootpage FROM sqlite_schema WHERE name = '" + tree + "'")) {
            return row.getInt(1);
        }
    }

    private void freezeDuringTheSecondPhase() {
        int first = disk.commits.get() + 1;
        disk.afterCommit = () -> clock.set(disk.commits.get() > first ? 2 * MINUTE : 0);
    }

    /** Six of ten are erased, one at a time. */
    private void cutTheUndoShortAndCrash() throws Exception {
        disk.erasures = 1;
        disk.commitsLeft = 6;
        assertThatThrownBy(store.storage()::retractUnconfirmed).hasMessageContaining("full");
        disk.commitsLeft = Integer.MAX_VALUE;
        reopen();
    }

    private void crashAfterTheFirstPhase() throws Exception {
        Arrival last = late(keyed(2, "unconfirmed"));
        disk.commitsLeft = 1;
        assertThat(store(stored("u", 0, "unconfirmed"), last)).containsOnly(DISK_FULL);
        disk.commitsLeft = Integer.MAX_VALUE;
        reopen();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anAckLeavesNoTextInAResendThatAReaderHasGonePast(boolean readsFirst) throws Exception {
        acknowledgeWhatWasSentAgain(readsFirst);
        if (!readsFirst) {
            assertThat(texts()).containsExactly("before", "next");
            Mail.ack(store, Map.of(), start);
        }

        assertThat(everythingOnDisk()).doesNotContain("Quillfeather");
        reopen();
        assertThat(texts()).containsExactly("before", "next");
    }

    @Test
    void norInOneThatNoReaderHasReached() throws Exception {
        acknowledgeWhatWasSentAgain(false);

        assertThat(everythingOnDisk()).doesNotContain("Quillfeather");
    }

    /** Meeting a million keyed messages takes longer than an ack may. */
    @Test
    @Timeout(60)
    void andTheAckDoesNotWaitUntilEveryLetterHasBeenMet() throws Exception {
        quota = 4 * QUOTA;
        reopen();
        store(Mail.withKey(stored("a", 0, "Quillfeather"), "key"));
        for (int seq = 0; seq < 4; seq++) store(stored("more than a page", seq, "x".repeat(QUOTA / 2)));
        reopen();
        store(Mail.withKey(stored("b", 0, "Quillfeather"), "key"));
        store.close();
        var isMeeting = new CompletableFuture<Boolean>();
        var mayGoOn = new CompletableFuture<Boolean>();
        MailStorage storage = open();
        InvocationHandler slowToWarmUp = (_, method, arguments) -> {
            if (method.getName().equals("letters")
                    && Thread.currentThread().getName().equals("warming")) {
                isMeeting.complete(true);
                mayGoOn.get();
            }
            return method.invoke(storage, arguments);
        };
        store = new MailStore(
                (MailStorage) Proxy.newProxyInstance(
                        getClass().getClassLoader(), new Class<?>[] {MailStorage.class}, slowToWarmUp),
                Scratch::new);
        var warming = new FutureTask<>(() -> {
            store.warmUp();
            return true;
        });
        Thread.ofPlatform().name("warming").start(warming);
        try {
            isMeeting.get();
            MailStore.Pass reader = Mail.connect(store);
            reader.read(start).forEach(reader::onShown);

            assertThat(Mail.ack(store, Map.of("a", 0L), start)).containsValue(Acks.Result.DONE);
            assertThat(everythingOnDisk()).doesNotContain("Quillfeather");
        } finally {
            mayGoOn.complete(true);
            warming.get();
        }
    }

    private void acknowledgeWhatWasSentAgain(boolean readsFirst) throws Exception {
        store(Mail.withKey(stored("a", 0, "Quillfeather"), "key"));
        reopen();
        store(stored("b", 0, "before"), Mail.withKey(stored("b", 1, "Quillfeather"), "key"), stored("b", 2, "next"));
        if (readsFirst) assertThat(texts()).hasSize(3);
        Mail.ack(store, Map.of("a", 0L), start);
    }

    /** Goes on with a copy of the files as they are in the middle of that. */
    private void crashDuring(String command, Path folder) throws Exception {
        try (var killed = connect();
                var statement = killed.createStatement()) {
            statement.executeUpdate("PRAGMA cache_size = 1; BEGIN; " + command);
            Files.copy(Path.of(file + "-journal"), folder.resolve("tips.db-journal"));
            file = Files.copy(file, folder.resolve("tips.db"));
        }
    }

    private void change(String command) throws SQLException {
        try (var other = connect();
                var statement = other.createStatement()) {
            statement.executeUpdate(command);
        }
    }

    private Connection connect() throws SQLException {
        return DriverManager.getConnection("jdbc:sqlite:" + file.toUri());
    }

    private String everythingOnDisk() throws IOException {
        return Mail.everythingIn(file.resolveSibling(""));
    }

    /** One stream, in which each message has a key and a parcel of its own. */
    private Arrival[] lateBatch(int size) throws Exception {
        quota = 16 * QUOTA;
        reopen();
        String label = StreamLabels.next();
        return IntStream.range(0, size)
                .mapToObj(seq ->
                        late(Mail.withKey(stored(label, seq, "late " + seq + " ".repeat(5_000)), "key " + seq)))
                .toArray(Arrival[]::new);
    }

    private static Arrival sentAgain(int seq) {
        return Mail.withKey(stored("again", seq, "again " + seq), "key " + seq);
    }
}
