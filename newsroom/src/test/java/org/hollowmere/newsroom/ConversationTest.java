package org.hollowmere.newsroom;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.newsroom.format.Item;
import org.hollowmere.newsroom.format.ItemId;
import org.hollowmere.newsroom.format.SourceKeys;
import org.hollowmere.newsroom.format.ThreadId;
import org.hollowmere.newsroom.format.Tombstone;
import org.hollowmere.newsroom.journalist.Backup;
import org.hollowmere.newsroom.journalist.DeskKeys;
import org.hollowmere.newsroom.journalist.Export;
import org.hollowmere.newsroom.journalist.HostSync;
import org.hollowmere.newsroom.journalist.JournalistStore;
import org.hollowmere.newsroom.protocol.NewsroomRecord;
import org.hollowmere.newsroom.rpc.HostClient;
import org.hollowmere.newsroom.rpc.Upload;
import org.hollowmere.newsroom.source.SourceSession;
import org.hollowmere.newsroom.source.SourceThread;
import org.hollowmere.store.Polling;
import org.hollowmere.store.protocol.Request;
import org.hollowmere.store.protocol.Standing;
import org.hollowmere.store.sql.Database;
import org.hollowmere.testing.Disks;
import org.hollowmere.text.Text;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Execution(ExecutionMode.CONCURRENT)
@Tag("slow")
class ConversationTest {
    @Test
    void aReplyThatIsWrittenAsTheWeekChangesOpensForAColleague(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            JournalistStore ben = newsroom.hire("Ben");
            SourceKeys source = newsroom.newSource();
            newsroom.admin.renew(90, 90);
            newsroom.publish();
            newsroom.send(source, "tip");
            newsroom.sync(ada);
            // A sleep of ten weeks, just after the prekeys of nine were fetched. Ben has been at his desk meanwhile.
            var first = new AtomicBoolean(true);
            newsroom.network.tap = (_, _, request) -> {
                if (!Wire.writes(newsroom.parse(request), NewsroomRecord.Kind.PREKEY) || !first.getAndSet(false))
                    return;
                newsroom.network.daysAhead = 70;
                assertThatCode(() -> newsroom.sync(ben)).doesNotThrowAnyException();
            };

            newsroom.connect(ada).reply(source.thread().id(), "reply");
            newsroom.sync(ben);
            assertThat(FakeNewsroom.texts(ben)).containsExactly("tip", "reply");
        }
    }

    @Test
    void aReplyThatTheSourceDeletedShowsAsMissingOnlyOnDesksThatNeverHadIt(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            JournalistStore ben = newsroom.hire("Ben");
            JournalistStore cy = newsroom.hire("Cy");
            SourceKeys source = newsroom.newSource();
            SourceKeys other = newsroom.newSource();
            newsroom.send(source, "tip");
            newsroom.send(other, "unanswered");
            newsroom.sync(cy);
            replyAndHaveItDeleted(newsroom, ada, source);

            for (JournalistStore desk : List.of(ada, ben, cy)) {
                newsroom.sync(desk);
                assertThat(notesOfMissingReplies(desk, source, root)).isEqualTo(desk.equals(ada) ? 0 : 1);
                assertThat(notesOfMissingReplies(desk, other, root)).isZero();
            }
            // A new roster has the logs read again.
            newsroom.send(source, "agreed");
            newsroom.hire("Di");
            newsroom.sync(ben);
            assertThat(notesOfMissingReplies(ben, source, root)).isOne();
        }
    }

    @Test
    void aHostCannotMakeAReplySeemMissing(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            newsroom.send(source, "tip");
            replyAndHaveItDeleted(newsroom, ada, source);

            // All that it needs is in the real tombstone. It invents one token, and uses the real one again.
            Tombstone real = ada.inbox().letters(source.thread().id()).getLast().tombstone();
            Item.Header header = real.header();
            for (Seed token : List.of(new Seed(new byte[Seed.SIZE]), real.deleteToken())) {
                var forged = Item.Header.of(header.kind(), header.box(), header.day(), header.expires(), token);
                assertThat(newsroom.dial().delete(new Tombstone(forged, new byte[Crypto.KEY], token)))
                        .isTrue();
                newsroom.sync(ada);
                assertThat(notesOfMissingReplies(ada, source, root)).isZero();
            }
        }
    }

    @Test
    void aReplyThatTheSourceHasDeletedIsErasedForColleaguesToo(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            JournalistStore ben = newsroom.hire("Ben");
            SourceKeys source = newsroom.newSource();
            newsroom.send(source, "tip");
            replyAndHaveItDeleted(newsroom, ada, source);
            newsroom.sync(ada);
            newsroom.sync(ben);
            assertThat(FakeNewsroom.texts(ada)).containsExactly("tip", "reply");
            assertThat(FakeNewsroom.texts(ben)).containsExactly("tip");
        }
    }

    @Test
    void twoJournalistsAnswerASourceWhoStoresNothing(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            JournalistStore ben = newsroom.hire("Ben");
            SourceKeys source = newsroom.newSource();
            var ledger = FakeNewsroom.InMemory.random("../ledger.csv", 700_000);
            var empty = FakeNewsroom.InMemory.random("messages.txt", 0);
            var photo = FakeNewsroom.InMemory.random("photo.jpg", 10);
            assertThat(newsroom.send(source, "first", photo, ledger, empty)).isEqualTo(2);

            ThreadId thread = source.thread().id();
            assertThat(newsroom.sync(ada)).isEmpty();
            assertThat(newsroom.connect(ada).reply(thread, "tell me more")).isEqualTo(2);
            newsroom.send(source, "second");
            newsroom.sync(ben);
            newsroom.connect(ben).reply(thread, "thank you");

            assertThat(newsroom.replies(source)).containsExactly("Ada: tell me more", "Ben: thank you");
            assertThat(newsroom.replies(newsroom.newSource())).isEmpty();
            assertThat(FakeNewsroom.texts(ben)).containsExactly("first", "tell me more", "second", "thank you");
            assertThat(ben.inbox().threads().getFirst().unread()).isEqualTo(3);
            List<Export.Saved> saved = Export.write(ben, thread, root.resolve("out"));
            assertThat(saved).noneMatch(Export.Saved::afterGap);
            assertThat(ben.inbox().letter(saved.get(2).letter()).letter().number())
                    .isEqualTo(1);
            assertThat(root.resolve("out/ledger.csv")).hasBinaryContent(ledger.bytes());
            assertThat(root.resolve("out/photo.jpg")).hasBinaryContent(photo.bytes());
            assertThat(root.resolve("out/2-messages.txt")).isEmptyFile();
            assertThat(ben.inbox().threads().getFirst().unread()).isZero();

            SourceSession visit = newsroom.visit(source);
            visit.delete(visit.read().replies().getFirst());
            assertThat(visit.read().replies()).singleElement().matches(SourceThread.Reply::afterGap);
        }
    }

    @Test
    void aRemovedJournalistReadsNothingNewAndTheirRepliesAreHidden(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            newsroom.hire("Ada");
            JournalistStore ben = newsroom.hire("Ben");
            SourceKeys source = newsroom.newSource();
            newsroom.send(source, "before");
            newsroom.sync(ben);
            newsroom.connect(ben).reply(source.thread().id(), "meet me alone");
            newsroom.admin.removeJournalist("Ben");
            newsroom.publish();

            SourceSession visit = newsroom.visit(source);
            assertThat(visit.send("after", List.of(), Upload.ProgressListener.NONE)
                            .readers())
                    .containsExactly("Ada");
            assertThat(visit.read().replies()).isEmpty();
            assertThat(visit.read().warnings()).containsExactly(Text.of("source_unverified"));
            assertThatThrownBy(() -> newsroom.sync(ben)).hasMessageContaining("not in the newsroom’s roster");
        }
    }

    @Test
    void deletingLeavesNotEvenCiphertextOnAnyDisk(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            var fragments = new CopyOnWriteArrayList<byte[]>();
            newsroom.network.tap = (_, _, bytes) -> {
                Request request = newsroom.parse(bytes);
                boolean letter = Wire.writesLetter(request);
                if (letter || request instanceof Request.PutChunk) fragments.add(Arrays.copyOfRange(bytes, 1000, 1016));
            };
            newsroom.send(source, "burn this", FakeNewsroom.InMemory.random("a", 300_000));
            newsroom.sync(ada);
            assertThat(ada.inbox().threads()).hasSize(1);
            for (byte[] fragment : fragments)
                assertThat(Disks.hold(newsroom.disk(2), fragment)).isTrue();
            byte[] record = startOfLetterRecord(root.resolve("Ada/desk.db"));
            assertThat(Disks.hold(root.resolve("Ada"), record)).isTrue();

            ada.delete(source.thread().id());
            assertThat(newsroom.sync(ada)).isEmpty();
            assertThat(ada.inbox().threads()).isEmpty();
            assertThat(Disks.hold(root, record)).isFalse();
            for (byte[] fragment : fragments)
                assertThat(Disks.hold(root, fragment)).isFalse();
        }
    }

    @Test
    void mailAndPrekeysAreErasedByTheirDatesAndAnOldRosterIsRefused(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            newsroom.send(source, "kept for thirty days");
            newsroom.sync(ada);
            ItemId id = ada.inbox().letters(source.thread().id()).getFirst().id();
            Item tip;
            try (var host = new HostClient(newsroom.dial(), newsroom.key(1).address())) {
                tip = host.getItem(id);
            }
            assertThat(DeskKeys.open(ada, tip)).isTrue();
            newsroom.network.daysAhead = 30;
            restartHosts(newsroom);
            assertThat(newsroom.itemsAt(1)).hasSize(1);
            Polling.await(
                    "a warning", () -> newsroom.host(1).warnings().toString().contains("roster is out of date"));

            newsroom.network.daysAhead = 38;
            restartHosts(newsroom);
            Polling.await("the mail to expire", () -> newsroom.itemsAt(1).isEmpty());
            assertThatThrownBy(() -> newsroom.send(newsroom.newSource(), "late"))
                    .hasMessageContaining("out of date");
            assertThat(newsroom.sync(ada)).anyMatch(warning -> warning.contains("renew"));

            // Even with the ciphertext, the desk no longer has the key.
            assertThat(DeskKeys.open(ada, tip)).isFalse();
        }
    }

    @Test
    void aBackupHasTheThreadsAndOpensLaterTips(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            var file = new FakeNewsroom.InMemory("secret-name", Bytes.ascii("secret-content"));
            newsroom.send(source, "secret-text", file);
            newsroom.sync(ada);
            Backup.write(ada, root.resolve("backup"));
            assertThat(Disks.hold(root, Bytes.ascii("secret-"))).isFalse();
            assertThatThrownBy(() -> newsroom.unlock(root.resolve("Ada"))).hasMessageContaining("open in another");
            newsroom.send(source, "after the backup");

            Backup.restore(root.resolve("backup"), root.resolve("new"));
            assertThatThrownBy(() -> JournalistStore.unlock(root.resolve("new"), "wrong", new NewFormatsOnly()))
                    .hasMessageContaining("not the pass");
            JournalistStore restored = newsroom.unlock(root.resolve("new"));
            assertThat(newsroom.sync(restored)).containsExactly(Text.of("warning_foreign_keys"));
            newsroom.send(source, "after the restore");
            newsroom.sync(restored);

            assertThat(FakeNewsroom.texts(restored))
                    .containsExactly("secret-text", "after the backup", "after the restore");
            assertThat(FakeNewsroom.attachment(restored, source)).isEqualTo(file.bytes());
            assertThat(Export.write(restored, source.thread().id(), root.resolve("out"))
                            .getLast()
                            .afterGap())
                    .isFalse();
        }
    }

    @Test
    void aDownloadThatOutlivesItsDeskErasesNothing(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore locked = newsroom.hire("Ada");
            HostSync late = newsroom.connect(locked);
            locked.close();
            SourceKeys source = newsroom.newSource();
            var file = FakeNewsroom.InMemory.random("a", 10);
            newsroom.send(source, "", file);
            JournalistStore unlocked = newsroom.unlock(root.resolve("Ada"));
            newsroom.sync(unlocked);

            late.download(Upload.ProgressListener.NONE);
            assertThat(FakeNewsroom.attachment(unlocked, source)).isEqualTo(file.bytes());
        }
    }

    @Test
    void hostsThatAreFullOfFilesWarnAndStillTakeText(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2, 2_500_000)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            assertThat(newsroom.send(source, "big", FakeNewsroom.InMemory.random("a", 2_000_000)))
                    .isEqualTo(2);
            assertThatThrownBy(() -> newsroom.send(source, "too much", FakeNewsroom.InMemory.random("b", 500_000)))
                    .hasMessageContaining("no room for these files");
            assertThat(newsroom.send(source, "only text")).isEqualTo(2);

            Polling.await(
                    "a warning", () -> newsroom.host(1).warnings().toString().contains("lack of space"));
            assertThat(newsroom.sync(ada)).singleElement().asString().contains("% full");
            assertThat(FakeNewsroom.texts(ada)).containsExactly("big", "only text");
        }
    }

    private static void restartHosts(FakeNewsroom newsroom) throws Exception {
        for (int host = 1; host <= 2; host++) {
            Wire.restart(newsroom, host);
            newsroom.awaitState(host, Standing.State.SERVING);
        }
    }

    private static byte[] startOfLetterRecord(Path vault) throws IOException {
        try (Database database = Database.open(vault, 2, List.of())) {
            return database.first(
                            "SELECT substr(value, 1, 48) FROM records WHERE kind = 'LETTER'", row -> row.getBytes(1))
                    .orElseThrow();
        }
    }

    private static void replyAndHaveItDeleted(FakeNewsroom newsroom, JournalistStore author, SourceKeys source)
            throws Exception {
        newsroom.sync(author);
        newsroom.connect(author).reply(source.thread().id(), "reply");
        SourceSession visit = newsroom.visit(source);
        visit.delete(visit.read().replies().getFirst());
    }

    private static long notesOfMissingReplies(JournalistStore desk, SourceKeys source, Path root) throws Exception {
        Path folder = Files.createTempDirectory(root, "saved");
        Export.write(desk, source.thread().id(), folder);
        return Files.readAllLines(folder.resolve(Export.TRANSCRIPT)).stream()
                .filter(line -> line.equals(Text.of("desk_reply_missing")))
                .count();
    }
}
