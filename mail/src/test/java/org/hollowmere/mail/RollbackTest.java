package org.hollowmere.mail;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.hollowmere.mail.box.MailStore.Verdict.SAFE;

import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.hollowmere.mail.box.Continuity;
import org.hollowmere.mail.box.MailStore;
import org.hollowmere.mail.facts.StorageFailure;
import org.hollowmere.mail.file.OneCopyStorage;
import org.hollowmere.mail.file.ScratchSpace;
import org.hollowmere.mail.file.SnapshotWitness.Memories;
import org.hollowmere.store.FakeBootMemory;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.testing.Tools;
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

    private final FakeBootMemory memory = new FakeBootMemory();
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
    void soIsASnapshotOfTheWholeDisk() throws Exception {
        store(1);
        goBackToSnapshot();

        Continuity after = store(2);
        assertThat(after.restored()).isTrue();
        assertThat(store(3)).as("at the next start").isEqualTo(after);
    }

    @Test
    void alsoAfterARebootIfTheMailboxWasInUse() throws Exception {
        try (var _ = openStore()) {
            shell("rm -r old && cp -a mail old");
        }
        store(1);
        goBackToSnapshot();
        memory.reboot();

        Continuity after = store(2);
        assertThat(after.restored()).isTrue();
        memory.reboot();
        assertThat(store(3)).as("after the next reboot").isEqualTo(after);
    }

    @Test
    @ExpectedToFail("journal/bugs/snapshot-of-a-stopped-router.md")
    void orIfItWasNot() throws Exception {
        store(1);
        goBackToSnapshot();
        memory.reboot();

        assertThat(store(2).restored()).isTrue();
    }

    @Test
    @ExpectedToFail("journal/bugs/power-cut-passes-for-a-snapshot.md")
    void aPowerCutIsNoAlarm() throws Exception {
        assertThat(afterAPowerCut().restored()).isFalse();
    }

    @Test
    void andItsWarningDoesNotSayThatThereWasACopy() throws Exception {
        assertThat(afterAPowerCut().warning("box").orElseThrow()).contains("or after a power cut");
    }

    private Continuity afterAPowerCut() throws Exception {
        store(1);
        shell("touch mail/box.db-open");
        memory.reboot();
        return store(2);
    }

    @Test
    void aKillIsNoAlarmAndNorIsAnOrderlyReboot() throws Exception {
        Continuity before = store(1);
        shell("touch mail/box.db-open");
        assertThat(store(2)).isEqualTo(before);

        memory.reboot();
        assertThat(store(3)).isEqualTo(before);
    }

    @Test
    void aMachineWithoutBootMemoryDoesNotTakeAKillForASnapshot() throws Exception {
        try (var _ = Mail.open(file)) {
            shell("rm -r old && cp -a mail old");
        }
        goBackToSnapshot();
        memory.reboot();

        assertThat(store(1).restored()).isFalse();
    }

    @Test
    void aNewMailboxInPlaceOfADeletedOneIsNoAlarm() throws Exception {
        OneCopyStorage.delete(file);

        assertThat(store(0).restored()).isFalse();
        assertThat(store(1).restored()).isFalse();
    }

    @Test
    void aForgottenAcknowledgementIsNoticed() throws Exception {
        try (MailStore store = openStore()) {
            Mail.ack(store, Map.of("a", 0L), 0);
        }
        shell("cp -a old/. mail/");
        assertThat(store(1).restored()).isTrue();
    }

    /** The message of the interrupted commit can be confirmed later, by its key, with no further change. */
    @Test
    void aCrashBetweenACommitAndItsRenameHidesNoLaterRestore() throws Exception {
        store(1);
        shell("mv mail/*-change-* mail/$(basename old/*-change-*)");
        try (var store = openStore()) {
            assertThat(store.storage().continuity().restored()).isFalse();
        }
        shell("cp old/box.db mail/");
        assertThat(store(2).restored()).isTrue();
    }

    @Test
    void theWarningOfARestoreOutlastsTheSettingOfAClockThatWasFarBehind() throws Exception {
        restoreWhileTheClockSays1970();
        try (var store = openStore()) {
            assertThat(store.storage().continuity().warning("box")).isPresent();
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

    /** The copy had read up to some page when the second one came. It may be refused, and is then salvaged. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aCopyOfARunningMailboxConfirmsNothingThatItLacks(boolean hadKeys) throws Exception {
        if (hadKeys) send("first", 1_000);
        byte[] before = Files.readAllBytes(file);
        send("second", 1_001);
        byte[] after = Files.readAllBytes(file);

        for (int tear = 0; tear <= before.length; tear += 4096) {
            restoreTornCopy(before, after, tear);
            send("first", 2_000);
            assertThat(send("second", 2_001)).containsExactlyInAnyOrder("a", "first", "second");
        }
    }

    @Test
    void andKeepsTheOrderOfItsStreams() throws Exception {
        send("first", 1_000);
        byte[] before = Files.readAllBytes(file);
        send("second", 1_001);
        byte[] after = Files.readAllBytes(file);

        for (int tear = 0; tear <= before.length; tear += 4096) {
            restoreTornCopy(before, after, tear);
            send("first", 2_000);
            assertThat(send("second", 2_001)).containsExactly("a", "first", "second");
        }
    }

    @Test
    void mailOfALaterRunComesLaterEvenIfTheNetworksTimeHasGoneBack() throws Exception {
        send("first", 1L << 40);

        assertThat(send("second", 1L << 39)).containsExactly("a", "first", "second");
    }

    @Test
    void aWholeCopyKeepsItsKeys() throws Exception {
        send("first", 1L << 40);
        send("second", (1L << 40) + 1);
        shell("cp -a mail new && rm -r mail && mv new mail");

        send("first", (1L << 40) + 2);
        assertThat(send("second", (1L << 40) + 3)).containsExactly("a", "first", "second");
    }

    @Test
    void aTornCopyBesideTheOriginalWitnessIsNoticedOnce() throws Exception {
        byte[] before = Files.readAllBytes(file);
        send("second", 1_000);
        byte[] torn = Files.readAllBytes(file);
        System.arraycopy(before, 0, torn, 0, 2 * 4096);
        Files.write(file, torn);
        assertThatThrownBy(this::open).hasMessageContaining("is damaged");
        OneCopyStorage.salvage(file);

        Continuity after = open();
        assertThat(after.restored()).isTrue();
        assertThat(open()).as("at the next start").isEqualTo(after);
        assertThat(send("second", 2_000)).containsExactly("a", "second");
    }

    /** As when its message was late. */
    @Test
    void aWholeCopyKeepsItsKeysThoughTheNewestWasTakenBack() throws Exception {
        send("first", 1_000);
        var disk = new FullDisk();
        try (var store = Mail.open(disk.open(file, QUOTA))) {
            disk.commitsLeft = 1;
            store.store(List.of(Mail.withKey(Mail.arrival("second", 0, ""), "second")), 1_001, _ -> {});
        }
        open();
        shell("cp -a mail new && rm -r mail && mv new mail");

        assertThat(send("first", 2_000)).containsExactly("a", "first");
    }

    @Test
    void aCopyOfARunningMailboxHasTheMailFromBeforeItBegan() throws Exception {
        byte[] before = Files.readAllBytes(file);
        send("second", 1_000);
        byte[] after = Files.readAllBytes(file);

        for (int tear = 0; tear <= before.length; tear += 4096) {
            restoreTornCopy(before, after, tear);
            assertThat(open().restored()).isTrue();
            assertThat(send("second", 2_000)).contains("a");
        }
    }

    private void restoreTornCopy(byte[] before, byte[] after, int tear) throws Exception {
        byte[] torn = after.clone();
        System.arraycopy(before, 0, torn, 0, tear);
        shell("cp -a mail new && rm -r mail && mv new mail");
        Files.write(file, torn);
        try {
            open();
        } catch (StorageFailure e) {
            assertThat(OneCopyStorage.offersSalvage(e)).isTrue();
            OneCopyStorage.salvage(file);
        }
    }

    private Continuity open() throws Exception {
        try (var store = openStore()) {
            return store.storage().continuity();
        }
    }

    /** One run of the mailbox, in which it confirms a message whose stream and key are {@code name}. Returns all streams. */
    private List<Object> send(String name, long time) throws Exception {
        try (MailStore store = openStore()) {
            assertThat(store.store(List.of(Mail.withKey(Mail.arrival(name, 0, ""), name)), time, _ -> {}))
                    .containsExactly(SAFE);
            return Mail.read(store).stream()
                    .map(shown -> shown.message().label())
                    .toList();
        }
    }

    private void restoreWhileTheClockSays1970() throws Exception {
        store(1);
        Platform real = Platform.current();
        var behind = (Platform) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Platform.class},
                (_, method, arguments) ->
                        method.getName().equals("wallClock") ? (Object) 1000L : method.invoke(real, arguments));
        Path fresh = root.resolve("1970/box.db");
        ScopedValue.where(Platform.SIMULATED, behind).call(() -> {
            Mail.open(fresh).close();
            Files.copy(fresh, file, StandardCopyOption.REPLACE_EXISTING);
            assertThat(open().since()).isLessThan(2000);
            return true;
        });
    }

    private Continuity store(long seq) throws Exception {
        return store(seq, 0);
    }

    /** One run of the mailbox, in which it confirms one message. */
    private Continuity store(long seq, long networkTime) throws Exception {
        try (var store = openStore()) {
            store.store(List.of(Mail.arrival("a", seq, "")), networkTime, _ -> {});
            return store.storage().continuity();
        }
    }

    private MailStore openStore() throws StorageFailure {
        Memories memories = _ -> memory;
        return Mail.open(OneCopyStorage.open(file, QUOTA, false, ScratchSpace.temporary(), memories));
    }

    /** A snapshot keeps each file's inode and time of creation. */
    private void goBackToSnapshot() throws Exception {
        shell("cat old/box.db > mail/box.db && witness=mail/$(basename old/*-change-*)"
                + " && { [ -e $witness ] || mv mail/*-change-* $witness; }"
                + " && { [ ! -e old/box.db-open ] || touch mail/box.db-open; }");
    }

    private void shell(String command) throws Exception {
        Tools.run("sh", "-ec", "cd \"$0\" && " + command, root);
    }
}
