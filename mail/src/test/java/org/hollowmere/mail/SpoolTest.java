package org.hollowmere.mail;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.hollowmere.mail.Mail.QUOTA;
import static org.hollowmere.mail.Mail.arrival;
import static org.hollowmere.mail.box.MailStore.Verdict.OVER_QUOTA;
import static org.hollowmere.mail.box.MailStore.Verdict.SAFE;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.hollowmere.mail.box.Continuity;
import org.hollowmere.mail.box.MailStore;
import org.hollowmere.mail.box.Storage;
import org.hollowmere.mail.facts.StorageFailure;
import org.hollowmere.mail.file.OneCopyStorage;
import org.hollowmere.mail.file.Scratch;
import org.hollowmere.mail.file.SnapshotWitness.Memories;
import org.hollowmere.mail.file.SpoolingStorage;
import org.hollowmere.node.store.DataDirectory;
import org.hollowmere.store.FakeBootMemory;
import org.hollowmere.store.platform.BootMemory;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A mailbox with one copy, whose file takes as long to check as the test wants. */
class SpoolTest {
    private CompletableFuture<Boolean> isChecked = new CompletableFuture<>();
    private DataDirectory directory;
    private Path file;
    private Memories memories = Memories.NONE;

    @BeforeEach
    void makeFile(@TempDir Path root) throws Exception {
        directory = new DataDirectory(root);
        var _ = directory.destinationKeys("box");
        file = directory.mailFile("box");
        Mail.put(file, Mail.withKey(arrival("a", 0, "old"), "key"));
    }

    @Test
    void itTakesMailBeforeItsFileHasBeenRead() throws Exception {
        try (MailStore store = openSlowly()) {
            List<MailStore.Verdict> verdicts =
                    store(store, Mail.withKey(arrival("b", 0, "again"), "key"), arrival("b", 1, "meanwhile"));
            List<MailStore.Verdict> tooLong = store(store, arrival("c", 0, "x".repeat(QUOTA / 8)));
            long kept = Path.of(file + "-incoming-room").toFile().length();
            isChecked.complete(true);
            assertThat(kept - (256 << 10))
                    .as("room for a commit and for what it has taken, and no more")
                    .isBetween(1000L, 10_000L);
            assertThat(verdicts).containsOnly(SAFE);
            assertThat(tooLong).containsExactly(OVER_QUOTA);
            store.warmUp();
            store(store, arrival("b", 2, "afterwards"));

            assertThat(Mail.texts(store)).containsExactly("old", "meanwhile", "afterwards");
            assertThat(file.resolveSibling("")).isDirectoryNotContaining("glob:**incoming*");
            Mail.ack(store, Map.of("b", 1L), 0);
            assertThat(Mail.everythingIn(directory.root())).doesNotContain("meanwhile");
        }
        assertThat(textsAfterARestart()).containsExactly("old", "afterwards");
    }

    @Test
    void whatItHasTakenOutlastsAFileThatProvesDamaged() throws Exception {
        byte[] backup = Files.readAllBytes(file);
        Files.write(file, new byte[backup.length]);
        try (MailStore store = openSlowly()) {
            store(store, arrival("b", 0, "meanwhile"));
            isChecked.complete(true);

            assertThatThrownBy(store::warmUp).hasMessageContaining("damaged");
            assertThat(store(store, arrival("b", 1, "refused"))).doesNotContain(SAFE);
        }
        Files.write(file, backup);

        assertThat(textsAfterARestart()).containsExactly("old", "meanwhile");
    }

    @Test
    void aCrashBeforeTheSpoolIsDeletedDoublesNothing() throws Exception {
        try (MailStore store = openSlowly()) {
            store(store, arrival("b", 0, "meanwhile"));
            byte[] spool = Files.readAllBytes(SpoolingStorage.spoolOf(file));
            isChecked.complete(true);
            store.warmUp();
            Files.write(SpoolingStorage.spoolOf(file), spool);
        }
        assertThat(textsAfterARestart()).containsExactly("old", "meanwhile");
        assertThat(SpoolingStorage.spoolOf(file)).doesNotExist();
    }

    @Test
    void aWholeSpoolIsNoBreak() throws Exception {
        Continuity before = continuityAfter(Placement.AS_BEFORE);
        leaveASpool();

        assertThat(continuityAfter(Placement.AS_BEFORE)).isEqualTo(before);
        assertThat(continuityAfter(Placement.AS_BEFORE)).isEqualTo(before);
    }

    @Test
    void aSalvagedOneIs() throws Exception {
        Path spool = leaveASpool();
        Files.writeString(spool, Files.readString(spool, ISO_8859_1).replace("meanwhile", "meanwhale"), ISO_8859_1);

        Continuity after = continuityAfter(new Placement.Salvage());

        assertThat(after.restored()).isTrue();
        assertThat(continuityAfter(Placement.AS_BEFORE)).isEqualTo(after);
    }

    @Test
    void andSoIsALostOne() throws Exception {
        Files.delete(leaveASpool());

        Continuity after = continuityAfter(Placement.AS_BEFORE);

        assertThat(after.restored()).isTrue();
        assertThat(continuityAfter(Placement.AS_BEFORE)).isEqualTo(after);
    }

    @Test
    void andASnapshotFromBeforeThereWasOne() throws Exception {
        var ofMachine = new HashMap<Path, BootMemory>();
        memories = it -> ofMachine.computeIfAbsent(it, _ -> new FakeBootMemory());
        OneCopyStorage.delete(leaveASpool());

        assertThat(isRestoredOnThisMachine()).isTrue();
    }

    @Test
    void butNotOneThatHasBeenEmptied() throws Exception {
        var ofMachine = new HashMap<Path, BootMemory>();
        memories = it -> ofMachine.computeIfAbsent(it, _ -> new FakeBootMemory());
        leaveASpool();

        assertThat(isRestoredOnThisMachine()).isFalse();
        assertThat(isRestoredOnThisMachine()).as("at the next start").isFalse();
    }

    @Test
    void aLostOneIsNoticedAlsoIfAnotherTakesItsPlace() throws Exception {
        Files.delete(leaveASpool());

        try (MailStore store = openSlowly()) {
            isChecked.complete(true);
            store.warmUp();
        }

        assertThat(continuityAfter(Placement.AS_BEFORE).restored()).isTrue();
    }

    /** A mailbox that was found damaged is tried again only once its stamp has changed. */
    @Test
    void movingItAwayChangesTheMailboxsStamp() throws Exception {
        Path spool = leaveASpool();
        var files = new MailFiles(directory, QUOTA, new NothingOld(), _ -> {});
        String before = files.stamp("box").orElseThrow();

        Files.delete(spool);

        assertThat(files.stamp("box")).get().isNotEqualTo(before);
    }

    private Path leaveASpool() throws StorageFailure {
        try (MailStore store = openSlowly()) {
            store(store, arrival("b", 0, "meanwhile"));
            isChecked.complete(true);
        }
        isChecked = new CompletableFuture<>();
        return SpoolingStorage.spoolOf(file);
    }

    private boolean isRestoredOnThisMachine() throws StorageFailure {
        try (Storage storage = SpoolingStorage.withLeftSpool(file, memories, OneCopyStorage.open(file, QUOTA, false))) {
            return storage.continuity().restored();
        }
    }

    private Continuity continuityAfter(Placement opening) throws Exception {
        var files = new MailFiles(directory, QUOTA, new NothingOld(), _ -> {});
        try (Storage storage = files.openOneCopy(files.plan("box", opening)).file()) {
            return storage.continuity();
        }
    }

    private MailStore openSlowly() throws StorageFailure {
        return Mail.open(SpoolingStorage.open(file, QUOTA, memories, Duration.ZERO, () -> {
            isChecked.join();
            return OneCopyStorage.open(file, QUOTA, false);
        }));
    }

    private List<String> textsAfterARestart() throws Exception {
        var files = new MailFiles(directory, QUOTA, new NothingOld(), _ -> {});
        try (var store = new MailStore(files.openOneCopy(files.plan("box", Placement.AS_BEFORE)), Scratch::new)) {
            return Mail.texts(store);
        }
    }

    private static List<MailStore.Verdict> store(MailStore store, MailStore.Arrival... arrivals) {
        return store.store(List.of(arrivals), 60_000, _ -> {});
    }
}
