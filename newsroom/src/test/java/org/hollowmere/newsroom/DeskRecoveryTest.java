package org.hollowmere.newsroom;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.function.Predicate;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.hollowmere.attachment.Treatment;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.newsroom.FakeNewsroom.InMemory;
import org.hollowmere.newsroom.admin.Administration;
import org.hollowmere.newsroom.format.FilesKey;
import org.hollowmere.newsroom.format.FilesLink;
import org.hollowmere.newsroom.format.Letter;
import org.hollowmere.newsroom.format.SourceKeys;
import org.hollowmere.newsroom.format.UndecryptableFiles;
import org.hollowmere.newsroom.journalist.Backup;
import org.hollowmere.newsroom.journalist.Export;
import org.hollowmere.newsroom.journalist.HostSync;
import org.hollowmere.newsroom.journalist.JournalistStore;
import org.hollowmere.newsroom.rpc.HostGroup;
import org.hollowmere.newsroom.rpc.Upload;
import org.hollowmere.store.FaultyDisk;
import org.hollowmere.text.Problem;
import org.hollowmere.text.Text;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A desk that is lost, copied or damaged. */
@Execution(ExecutionMode.CONCURRENT)
@Tag("slow")
class DeskRecoveryTest {
    private static final InMemory FILE = InMemory.random("ledger", 1000);
    private static final InMemory LARGE = InMemory.random("film", 900_000);

    @Test
    void aBackupOpensTipsForWhichNoPrekeyHadBeenMadeYet(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            Backup.write(ada, root.resolve("backup"));
            newsroom.admin.renew(90, 30);
            newsroom.publish();
            newsroom.network.daysAhead = 77;
            newsroom.sync(ada);
            newsroom.send(newsroom.newSource(), "eleven weeks later");

            newsroom.network.daysAhead = 85;
            for (String copy : List.of("first", "second")) {
                Backup.restore(root.resolve("backup"), root.resolve(copy));
                JournalistStore restored = newsroom.unlock(root.resolve(copy));
                newsroom.sync(restored);
                assertThat(FakeNewsroom.texts(restored)).contains("eleven weeks later");
                assertThat(ada.inbox().threads()).isEmpty();
                newsroom.send(newsroom.newSource(), "after the " + copy);
            }
            assertThat(newsroom.sync(ada)).contains(Text.of("warning_foreign_keys"));
            assertThat(FakeNewsroom.texts(ada)).hasSize(3);
        }
    }

    @ParameterizedTest
    @CsvSource({"CHAIN, 77", "PREKEY, 14"})
    void soDoesOneThatIsMadeAfterKeysWereDamaged(String kind, int days, @TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = withDamaged(kind, newsroom, root);
            Backup.write(ada, root.resolve("backup"));
            newsroom.network.daysAhead = days;
            newsroom.sync(ada);
            newsroom.send(newsroom.newSource(), "later");

            Backup.restore(root.resolve("backup"), root.resolve("restored"));
            JournalistStore restored = newsroom.unlock(root.resolve("restored"));
            newsroom.sync(restored);
            assertThat(FakeNewsroom.texts(restored)).containsExactly("later");
        }
    }

    @Test
    void aCheckThatReplacesADamagedChainLeavesAWarningForTheNextPerson(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = withDamaged("CHAIN", newsroom, root);
            newsroom.network.daysAhead = 7;
            newsroom.connect(ada).sync();
            ada.close();

            assertThat(newsroom.unlock(root.resolve("Ada")).warnings().texts())
                    .containsExactly(Text.of("warning_new_chain"));
        }
    }

    @Test
    void soDoesABackupThatReplacesItAndThenFails(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = withDamaged("CHAIN", newsroom, root);
            Path noFolder = Files.createFile(root.resolve("stick"));
            assertThatThrownBy(() -> Backup.write(ada, noFolder.resolve("backup")))
                    .isInstanceOf(Problem.class);
            ada.close();

            assertThat(newsroom.unlock(root.resolve("Ada")).warnings().texts())
                    .containsExactly(Text.of("warning_new_chain"));
        }
    }

    @Test
    void aDamagedLetterCostsNothingElseAndIsFetchedAgain(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            newsroom.send(source, "damaged", FILE);
            newsroom.sync(ada);
            ada.close();
            change(
                    root.resolve("Ada/desk.db"),
                    "UPDATE records SET value = substr(value, 2) WHERE kind IN ('LETTER', 'LABELS', 'ROSTER')");

            JournalistStore damaged = newsroom.unlock(root.resolve("Ada"));
            assertThat(damaged.warnings().texts()).containsExactly(Text.of("warning_damaged", 2));
            assertThat(root.resolve("Ada/attachments")).isNotEmptyDirectory();
            Backup.write(damaged, root.resolve("backup"));
            newsroom.sync(damaged);
            assertThat(FakeNewsroom.attachment(damaged, source)).isEqualTo(FILE.bytes());
            assertThat(damaged.warnings().texts()).isEmpty();
        }
    }

    @Test
    void deletingAThreadErasesItsDamagedLetterToo(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            newsroom.send(source, "one");
            newsroom.send(source, "two");
            newsroom.sync(ada);
            ada.close();
            Path vault = root.resolve("Ada/desk.db");
            change(
                    vault,
                    "UPDATE records SET value = substr(value, 1, length(value) - 1)"
                            + " WHERE rowid = (SELECT min(rowid) FROM records WHERE kind = 'LETTER')");

            JournalistStore damaged = newsroom.unlock(root.resolve("Ada"));
            damaged.delete(source.thread().id());
            damaged.close();
            assertThat(number(vault, "SELECT total(length(value)) FROM records WHERE kind IN ('LETTER', 'WORDS')"))
                    .as("bytes left, of which one marks the damaged letter's place")
                    .isOne();

            // Its tombstone could not be read, so the hosts' copy must not be forgotten.
            JournalistStore reopened = newsroom.unlock(root.resolve("Ada"));
            newsroom.sync(reopened);
            assertThat(FakeNewsroom.texts(reopened)).containsExactly("one");
        }
    }

    @Test
    void aDeletionWhoseCopiesCannotBeOverwrittenIsNotCalledErased(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            newsroom.send(source, "tip");
            newsroom.sync(ada);
            ada.checkErased();
            ada.close();
            try (var other = DriverManager.getConnection("jdbc:sqlite:" + root.resolve("Ada/desk.db"));
                    var statement = other.createStatement()) {
                statement.executeUpdate("PRAGMA auto_vacuum = FULL; VACUUM"); // Such a file is not scrubbed.
            }

            JournalistStore desk = newsroom.unlock(root.resolve("Ada"));
            desk.inbox().onListed(desk.inbox().threads());
            desk.delete(source.thread().id());

            assertThatThrownBy(desk::checkErased).hasMessageStartingWith(Text.of("problem_not_erased"));
            assertThat(desk.warnings().texts()).containsExactly(Text.of("warning_not_erased"));
        }
    }

    @Test
    void aWrongBitInTheVaultsIndexDoesNotHideALetterInSilence(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            newsroom.send(newsroom.newSource(), "tip", FILE);
            newsroom.sync(ada);
            ada.close();
            Path vault = root.resolve("Ada/desk.db");
            long page = number(vault, "SELECT rootpage FROM sqlite_schema WHERE type = 'index'");
            byte[] bytes = Files.readAllBytes(vault);
            int start = (int) ((page - 1) * number(vault, "PRAGMA page_size"));
            bytes[new String(bytes, ISO_8859_1).indexOf("LETTER", start) + 5] ^= 1;
            Files.write(vault, bytes);

            JournalistStore damaged = newsroom.unlock(root.resolve("Ada"));
            assertThat(damaged.warnings().texts()).containsExactly(Text.of("warning_damaged", 1));
            assertThat(root.resolve("Ada/attachments")).isNotEmptyDirectory();
        }
    }

    /** SQLite has each record's tag twice. No host is asked, since they may have erased the letter. */
    @ParameterizedTest
    @ValueSource(strings = {"index", "table"})
    void aWrongBitInOneCopyOfALettersTagLosesNothing(String where, @TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            newsroom.send(source, "tip", FILE);
            newsroom.sync(ada);
            ada.close();
            Path vault = root.resolve("Ada/desk.db");
            String row = text(vault, "SELECT hex(kind) || hex(tag) || hex(value) FROM records WHERE kind = 'LETTER'");
            String record = new String(HexFormat.of().parseHex(row), ISO_8859_1);
            String key = record.substring(0, "LETTER".length() + 32);
            byte[] bytes = Files.readAllBytes(vault);
            String file = new String(bytes, ISO_8859_1);
            for (int at = file.indexOf(key); at >= 0; at = file.indexOf(key, at + 1)) {
                boolean inTable = file.regionMatches(at, record, 0, key.length() + 8);
                if (inTable == where.equals("table")) bytes[at + key.length() - 1] ^= 1;
            }
            Files.write(vault, bytes);

            JournalistStore damaged = newsroom.unlock(root.resolve("Ada"));
            assertThat(damaged.warnings().texts()).containsExactly(Text.of("warning_damaged", 1));
            assertThat(FakeNewsroom.texts(damaged)).containsExactly("tip");
            JournalistStore restored = backUpAndRestore(newsroom, damaged, root);
            assertThat(FakeNewsroom.attachment(restored, source)).isEqualTo(FILE.bytes());
            damaged.close();
            assertThat(newsroom.unlock(root.resolve("Ada")).warnings().texts()).isEmpty();
        }
    }

    @Test
    void aLetterWhoseRecordHasVanishedIsFetchedAgain(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            newsroom.send(newsroom.newSource(), "tip");
            newsroom.sync(ada);
            ada.close();
            change(root.resolve("Ada/desk.db"), "UPDATE records SET kind = 'LETTES' WHERE kind = 'LETTER'");

            JournalistStore damaged = newsroom.unlock(root.resolve("Ada"));
            assertThat(damaged.warnings().texts()).containsExactly(Text.of("warning_damaged", 1));
            newsroom.sync(damaged);
            assertThat(FakeNewsroom.texts(damaged)).containsExactly("tip");
        }
    }

    @Test
    void aBackupHasTheFilesThatArrivedBeforeADownloadStopped(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            newsroom.send(source, "tip", FILE, LARGE);
            HostSync sync = newsroom.connect(ada);
            sync.sync();
            assertThatThrownBy(() -> sync.download((_, _, _) -> {
                        throw new CancellationException();
                    }))
                    .isInstanceOf(CancellationException.class);

            JournalistStore restored = backUpAndRestore(newsroom, ada, root);
            assertThat(saved(restored, source, root)).containsExactly(FILE.bytes());
            newsroom.sync(restored);
            assertThat(saved(restored, source, root)).containsExactly(FILE.bytes(), LARGE.bytes());
        }
    }

    @Test
    void aDamagedFileCostsNoOtherAndIsFetchedAgain(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            var medium = InMemory.random("scan", 600_000);
            newsroom.send(source, "tip", FILE, medium, LARGE);
            newsroom.sync(ada);
            flipBitOfFiles(root.resolve("Ada"), 300_000);

            for (int i = 0; i < 2; i++)
                assertThat(saved(ada, source, root)).containsExactly(FILE.bytes(), LARGE.bytes());
            assertThat(ada.warnings().texts()).singleElement().asString().contains("is damaged");
            newsroom.sync(ada);
            assertThat(saved(ada, source, root)).containsExactly(FILE.bytes(), medium.bytes(), LARGE.bytes());
            try (var files = Files.list(root.resolve("Ada/attachments"))) {
                assertThat(files).hasSize(1);
            }
        }
    }

    @Test
    void filesThatTheirSenderSpoiledRaiseNoAlarmAboutTheDisk(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys stranger = newsroom.newSource();
            HostGroup hosts = newsroom.dial();
            int today = hosts.dayForWriting();
            var key = new FilesKey(new Seed(new byte[Seed.SIZE]), today, today + 1, 1000);
            var files = UndecryptableFiles.under(key, hosts.newsroom());
            Upload.store(hosts, files.item(), _ -> files.chunk(), Upload.ProgressListener.NONE);
            var listed = List.of(new Letter.Attachment("a", key.length(), Treatment.UNTOUCHED));
            var tip = new Letter(stranger.thread(), null, 0, 0, today, "", listed, FilesLink.of(key, files.item()));
            newsroom.sendWithFilesOf(tip, stranger, "junk");

            newsroom.sync(ada);
            Backup.write(ada, root.resolve("backup"));
            assertThat(saved(ada, stranger, root)).isEmpty();
            assertThat(ada.warnings().texts()).singleElement().asString().contains("were never sent");
        }
    }

    @Test
    void aBackupNoticesADamagedFileAndKeepsWhatIsSound(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            newsroom.send(source, "tip", FILE, LARGE);
            newsroom.sync(ada);
            flipBitOfFiles(root.resolve("Ada"), 300_000);

            JournalistStore restored = backUpAndRestore(newsroom, ada, root);
            assertThat(ada.warnings().texts()).singleElement().asString().contains("is damaged");
            assertThat(saved(restored, source, root)).containsExactly(FILE.bytes());
            for (JournalistStore desk : List.of(ada, restored)) {
                newsroom.sync(desk);
                assertThat(saved(desk, source, root)).containsExactly(FILE.bytes(), LARGE.bytes());
            }
        }
    }

    @Test
    void aFileThatTheDiskCannotReadBlocksNoBackupAndIsFetchedAgain(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            newsroom.send(source, "tip", FILE);
            newsroom.sync(ada);
            // Like a file with a bad sector, a folder can be opened but not read.
            try (var files = Files.list(root.resolve("Ada/attachments"))) {
                Path file = files.findFirst().orElseThrow();
                Files.delete(file);
                Files.createDirectory(file);
            }

            JournalistStore restored = backUpAndRestore(newsroom, ada, root);
            assertThat(ada.warnings().texts()).singleElement().asString().contains("is damaged");
            assertThat(FakeNewsroom.texts(restored)).containsExactly("tip");
            for (JournalistStore desk : List.of(ada, restored)) {
                newsroom.sync(desk);
                assertThat(saved(desk, source, root)).containsExactly(FILE.bytes());
            }
        }
    }

    /** SQLite would play the journal into the new vault, and the first unlock would erase the old desk's later files. */
    @Test
    void noDeskIsMadeInTheFolderOfOneWhoseVaultWasMovedAway(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            Backup.write(ada, root.resolve("backup"));
            ada.close();
            Files.move(root.resolve("Ada/desk.db"), root.resolve("old.db"));
            assertThatThrownBy(() -> Backup.restore(root.resolve("backup"), root.resolve("Ada")))
                    .hasMessageContaining("part of another desk");
            assertThatThrownBy(() -> newsroom.hire("Ada")).hasMessageContaining("part of another desk");
        }
    }

    @Test
    void aBackupThatFailsInTheDesksFolderNamesThatFolder(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            Files.createDirectories(root.resolve("Ada/desk.db.scratch-for-backup/in the way"));
            assertThatThrownBy(() -> Backup.write(ada, root.resolve("backup")))
                    .hasMessageStartingWith("Cannot use " + root.resolve("Ada") + ":");
        }
    }

    @Test
    void aBackupWithOneWrongBitIsRefused(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            newsroom.send(newsroom.newSource(), "tip", FILE);
            newsroom.sync(ada);
            Path backup = root.resolve("backup");
            Backup.write(ada, backup);
            byte[] sound = Files.readAllBytes(backup);
            // In the vault, in the attachment, and in the attachment's name in the ZIP's directory.
            for (int place : List.of(5000, sound.length - 5000, sound.length - 30)) {
                byte[] bytes = sound.clone();
                bytes[place] ^= 1;
                Files.write(backup, bytes);
                assertThatThrownBy(() -> Backup.restore(backup, root.resolve("new")))
                        .hasMessageStartingWith(Text.of("problem_backup_damaged", backup));
            }
            Files.write(backup, sound);
            Backup.restore(backup, root.resolve("new"));
        }
    }

    @Test
    void aDeskOrBackupOfAnotherVersionIsNotCalledDamaged(@TempDir Path root) throws Exception {
        Path folder = Files.createDirectory(root.resolve("old"));
        change(folder.resolve("desk.db"), "PRAGMA user_version = 3");
        assertThatThrownBy(() -> JournalistStore.unlock(folder, FakeNewsroom.PASSPHRASE, new NewFormatsOnly()))
                .hasMessageStartingWith(Text.of("problem_other_version", folder));

        Path backup = root.resolve("backup");
        try (var zip = new ZipOutputStream(Files.newOutputStream(backup))) {
            zip.putNextEntry(new ZipEntry("desk.db"));
            Files.copy(folder.resolve("desk.db"), zip);
        }
        assertThatThrownBy(() -> Backup.restore(backup, root.resolve("new")))
                .hasMessageStartingWith(Text.of("problem_other_version", backup));
        assertThat(root.resolve("new/desk.db")).doesNotExist();
    }

    @Test
    void theCopyThatAKilledBackupLeftIsErasedAtTheNextUnlock(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            newsroom.hire("Ada").close();
            Path copy = Files.copy(root.resolve("Ada/desk.db"), root.resolve("Ada/desk.db.scratch-for-backup"));
            Path sameBlocks = Files.createLink(root.resolve("link"), copy);
            newsroom.unlock(root.resolve("Ada"));
            assertThat(copy).doesNotExist();
            assertThat(Files.readAllBytes(sameBlocks)).containsOnly(0);
        }
    }

    @Test
    void aCopyThatAJournalistMadeInTheDesksFolderIsLeftAlone(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            newsroom.hire("Ada").close();
            Path copy = Files.copy(root.resolve("Ada/desk.db"), root.resolve("Ada/desk.db.backup"));
            byte[] bytes = Files.readAllBytes(copy);
            Backup.write(newsroom.unlock(root.resolve("Ada")), root.resolve("Ada/monday.backup"));
            assertThat(copy).hasBinaryContent(bytes);
            assertThat(root.resolve("Ada/monday.backup")).isNotEmptyFile();
        }
    }

    @Test
    void soAreTheirOwnFilesAmongItsAttachments(@TempDir Path root) throws Exception {
        Path saved = Files.createDirectories(root.resolve("Ada/attachments/saved"));
        List<Path> own = List.of(saved.resolve("notes.txt"), saved.resolveSibling("ledger.pdf"));
        for (Path file : own) Files.writeString(file, "mine");
        Path leftByARestore = Files.createFile(saved.resolveSibling("0".repeat(64) + ".part.draft"));
        try (var newsroom = new FakeNewsroom(root, 2)) {
            newsroom.hire("Ada");
        }
        assertThat(own).allSatisfy(file -> assertThat(file).hasContent("mine"));
        assertThat(leftByARestore).doesNotExist();
    }

    @Test
    void aBackupThatFailsLeavesNoCopyOfTheDesk(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            // It cannot be opened, and comes after the vault.
            Files.createSymbolicLink(root.resolve("Ada/attachments").resolve("0".repeat(64)), root.resolve("gone"));
            Path stick = Files.createDirectory(root.resolve("stick"));
            assertThatThrownBy(() -> Backup.write(ada, stick.resolve("backup"))).isInstanceOf(Problem.class);
            assertThat(stick).isEmptyDirectory();
        }
    }

    @Test
    void norDoesOneThatIsKilledOnceTheDeskHasBeenOpenedAgain(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            Path stick = Files.createDirectory(root.resolve("stick"));
            Path draft = killABackup(newsroom.hire("Ada"), stick);

            try (var blocks = Files.newInputStream(draft)) {
                assertThat(newsroom.unlock(root.resolve("Ada")).warnings().texts())
                        .isEmpty();
                assertThat(stick).isEmptyDirectory();
                assertThat(blocks.readAllBytes()).containsOnly(0);
            }
        }
    }

    @Test
    void aKilledBackupThatIsOutOfReachIsNamedUntilThatHasBeenShown(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            Path stick = Files.createDirectory(root.resolve("a stick"));
            Path draft = killABackup(newsroom.hire("Ada"), stick);
            Files.move(stick, root.resolve("unplugged"));

            newsroom.unlock(root.resolve("Ada")).close();
            try (JournalistStore ada = newsroom.unlock(root.resolve("Ada"))) {
                assertThat(ada.warnings().texts()).containsExactly(Text.of("warning_unfinished_backup", 1, draft));
                ada.warnings().onShown(ada.warnings().texts());
            }
            assertThat(newsroom.unlock(root.resolve("Ada")).warnings().texts()).isEmpty();
        }
    }

    @Test
    void aDraftThatItsOwnerHasRenamedIsLeftAlone(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            Path stick = Files.createDirectory(root.resolve("stick"));
            Path draft = killABackup(newsroom.hire("Ada"), stick);
            Path kept = Files.move(draft, stick.resolve("backup.draft"));
            Files.createSymbolicLink(draft, kept);
            byte[] bytes = Files.readAllBytes(kept);

            Backup.write(newsroom.unlock(root.resolve("Ada")), stick.resolve("backup"));
            assertThat(kept).hasBinaryContent(bytes);
        }
    }

    @Test
    void aRemovedDeskCannotPassOffAHardLinkAsItsDraft(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ben = newsroom.hire("Ben");
            newsroom.hire("Ada").close();
            byte[] desk = Files.readAllBytes(root.resolve("Ada/desk.db"));
            Path draft = killABackup(ben, Files.createDirectory(root.resolve("Ben/notes")));
            Files.delete(draft);
            Files.createLink(draft, root.resolve("Ada/desk.db"));

            JournalistStore.unlockFormer(root.resolve("Ben"), FakeNewsroom.PASSPHRASE, new NewFormatsOnly())
                    .close();
            assertThat(root.resolve("Ada/desk.db")).hasBinaryContent(desk);
        }
    }

    @Test
    void aDeskWhoseMendedVaultHasYetToGetItsNameIsStillADesk(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            Path folder = root.resolve("Ada");
            try (JournalistStore ada = newsroom.hire("Ada")) {
                Backup.write(ada, root.resolve("backup"));
            }
            Files.move(folder.resolve("desk.db"), folder.resolve("desk.db.scratch-mended"));
            Files.deleteIfExists(folder.resolve("desk.db-journal"));

            assertThatThrownBy(() -> Backup.restore(root.resolve("backup"), folder))
                    .hasMessageStartingWith(Text.of("problem_desk_exists", folder));
            assertThat(newsroom.unlock(folder).profile().name()).isEqualTo("Ada");
        }
    }

    @Test
    void aStickThatIsPulledOutDuringABackupIsWarnedOf(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            Path stick = Files.createDirectory(root.resolve("stick"));
            try (JournalistStore ada = newsroom.hire("Ada")) {
                Predicate<Object[]> pullOut = arguments -> ((Path) arguments[0]).startsWith(stick)
                        && stick.toFile().renameTo(root.resolve("out").toFile());
                assertThatThrownBy(() -> FaultyDisk.failingIf("publish", pullOut, new IOException("gone"), () -> {
                            Backup.write(ada, stick.resolve("backup"));
                            return true;
                        }))
                        .isInstanceOf(Problem.class);
            }
            assertThat(newsroom.unlock(root.resolve("Ada")).warnings().texts())
                    .singleElement()
                    .asString()
                    .contains(stick.toString());
        }
    }

    @Test
    void aBackupThatIsFinishedLeavesNoWarning(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            try (JournalistStore ada = newsroom.hire("Ada")) {
                Backup.write(ada, root.resolve("backup"));
            }
            assertThat(newsroom.unlock(root.resolve("Ada")).warnings().texts()).isEmpty();
        }
    }

    /** Returns the file that it leaves. */
    private static Path killABackup(JournalistStore desk, Path stick) throws Exception {
        // No handler takes this, so nothing is tidied up, as after a kill.
        var kill = new CancellationException();
        assertThatThrownBy(() -> FaultyDisk.failingFor("publish", stick, kill, () -> {
                    Backup.write(desk, stick.resolve("backup"));
                    return true;
                }))
                .isSameAs(kill);
        desk.close();
        try (var left = Files.list(stick)) {
            return left.findFirst().orElseThrow();
        }
    }

    @Test
    void aRestoreThatCannotWriteNamesTheFolderAndLeavesNoDraft(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            String name = "attachments/" + "0".repeat(64);
            Files.createFile(root.resolve("Ada").resolve(name));
            Backup.write(ada, root.resolve("backup"));
            Path folder = root.resolve("new");
            Path inTheWay = Files.createDirectories(folder.resolve(name));

            assertThatThrownBy(() -> Backup.restore(root.resolve("backup"), folder))
                    .hasMessageStartingWith("Cannot use " + folder + ":");
            assertThat(Path.of(inTheWay + ".draft")).doesNotExist();
        }
    }

    @Test
    void noBackupIsWrittenUnderANameThatTheDeskMayUse(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            Files.createSymbolicLink(root.resolve("link"), root.resolve("Ada"));
            for (String name :
                    List.of("Ada/desk.db.scratch-for-backup", "link/desk.db.draft", "Ada/attachments/backup")) {
                assertThatThrownBy(() -> Backup.write(ada, root.resolve(name)))
                        .hasMessageStartingWith(Text.of("problem_name_of_desk", root.resolve(name)));
            }
        }
    }

    @Test
    void anotherNewsroomsInvitationIsRefused(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            var other = Administration.create(root.resolve("other"), "The Other", 2, 30, 20_000)
                    .invite(List.of());
            assertThatThrownBy(() -> ada.follow(other)).hasMessageStartingWith(Text.of("problem_other_newsroom"));
        }
    }

    private static JournalistStore withDamaged(String kind, FakeNewsroom newsroom, Path root) throws Exception {
        newsroom.hire("Ada").close();
        newsroom.admin.renew(90, 30);
        newsroom.publish();
        change(root.resolve("Ada/desk.db"), "UPDATE records SET value = substr(value, 2) WHERE kind = '" + kind + "'");
        return newsroom.unlock(root.resolve("Ada"));
    }

    private static JournalistStore backUpAndRestore(FakeNewsroom newsroom, JournalistStore desk, Path root)
            throws Exception {
        Backup.write(desk, root.resolve("backup"));
        Backup.restore(root.resolve("backup"), root.resolve("restored"));
        return newsroom.unlock(root.resolve("restored"));
    }

    /** What {@code desk read} saves of the thread's first letter. */
    private static List<byte[]> saved(JournalistStore desk, SourceKeys source, Path root) throws Exception {
        var contents = new ArrayList<byte[]>();
        Path folder = Files.createTempDirectory(root, "saved");
        for (Path file :
                Export.write(desk, source.thread().id(), folder).getFirst().files())
            contents.add(Files.readAllBytes(file));
        return contents;
    }

    private static void flipBitOfFiles(Path desk, int place) throws IOException {
        try (var files = Files.list(desk.resolve("attachments"))) {
            Path file = files.findFirst().orElseThrow();
            byte[] bytes = Files.readAllBytes(file);
            bytes[place] ^= 1;
            Files.write(file, bytes);
        }
    }

    private static String text(Path vault, String sql) throws SQLException {
        try (var disk = DriverManager.getConnection("jdbc:sqlite:" + vault);
                var statement = disk.createStatement();
                var row = statement.executeQuery(sql)) {
            return row.getString(1);
        }
    }

    private static long number(Path vault, String sql) throws SQLException {
        try (var disk = DriverManager.getConnection("jdbc:sqlite:" + vault);
                var statement = disk.createStatement();
                var row = statement.executeQuery(sql)) {
            return row.getLong(1);
        }
    }

    private static void change(Path vault, String sql) throws SQLException {
        try (var disk = DriverManager.getConnection("jdbc:sqlite:" + vault);
                var statement = disk.createStatement()) {
            statement.execute(sql);
        }
    }
}
