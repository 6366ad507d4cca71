package org.hollowmere.newsroom;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.sql.DriverManager;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.newsroom.format.Erasure;
import org.hollowmere.newsroom.format.Item;
import org.hollowmere.newsroom.format.ItemId;
import org.hollowmere.newsroom.format.Journalist;
import org.hollowmere.newsroom.format.JournalistId;
import org.hollowmere.newsroom.format.Letter;
import org.hollowmere.newsroom.format.RosterEntry;
import org.hollowmere.newsroom.format.SealedLetter;
import org.hollowmere.newsroom.format.SourceKeys;
import org.hollowmere.newsroom.format.ThreadId;
import org.hollowmere.newsroom.format.WeeklyPrekey;
import org.hollowmere.newsroom.journalist.DeskPages;
import org.hollowmere.newsroom.journalist.Export;
import org.hollowmere.newsroom.journalist.HostSync;
import org.hollowmere.newsroom.journalist.JournalistStore;
import org.hollowmere.newsroom.protocol.NewsroomRecord;
import org.hollowmere.newsroom.rpc.HostGroup;
import org.hollowmere.newsroom.rpc.Upload;
import org.hollowmere.newsroom.source.SourceSession;
import org.hollowmere.newsroom.web.LocalSite;
import org.hollowmere.store.Polling;
import org.hollowmere.store.platform.Days;
import org.hollowmere.store.protocol.Request;
import org.hollowmere.store.protocol.Response;
import org.hollowmere.store.record.Holding;
import org.hollowmere.store.record.Refusal;
import org.hollowmere.store.wire.DecryptionKey;
import org.hollowmere.store.wire.Encoding;
import org.hollowmere.text.Text;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Ways in which a confirmed tip could fail to be shown to a journalist. */
@Execution(ExecutionMode.CONCURRENT)
@Tag("slow")
class DeskSafetyTest {
    @Test
    void aStrangersReplyIsFetchedOnceForEachRoster(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            var random = new SecureRandom();
            Seed stranger = Seed.generate(random);
            HostGroup hosts = newsroom.dial();
            int today = Days.of(hosts.now());
            var letter = new Letter(
                    newsroom.newSource().thread(), JournalistId.of(stranger), 0, 0, today, "hello", List.of(), null);
            Upload.store(
                    hosts,
                    SealedLetter.reply(letter, stranger, hosts.directory(1), random),
                    Upload.ProgressListener.NONE);
            var fetches = new AtomicInteger();
            newsroom.network.tap = (from, _, request) -> {
                boolean byDesk = !newsroom.invitation.hosts().contains(from);
                if (byDesk && newsroom.parse(request) instanceof Request.Get) fetches.incrementAndGet();
            };

            newsroom.sync(ada);
            newsroom.sync(ada);
            ada.close();
            JournalistStore reopened = newsroom.unlock(root.resolve("Ada"));
            newsroom.sync(reopened);
            assertThat(fetches).hasValue(1);
            assertThat(FakeNewsroom.texts(reopened)).isEmpty();

            newsroom.admin.addJournalist(new Journalist(JournalistId.of(stranger), "Ben"));
            newsroom.publish();
            newsroom.sync(reopened);
            assertThat(FakeNewsroom.texts(reopened)).containsExactly("hello");
        }
    }

    @Test
    void thePageDoesNotDeleteATipThatCameAfterTheThreadWasShown(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            String thread = "?id=" + Encoding.hex(source.thread().id());
            newsroom.send(source, "first");
            newsroom.sync(ada);
            try (var site = new LocalSite(0, new DeskPages(_ -> ada, Duration.ofHours(1)))) {
                ask(site, "POST", "unlock");
                String shown = tickIn(ask(site, "GET", "thread" + thread), "first");
                newsroom.send(source, "the one that matters");
                newsroom.sync(ada);

                ask(site, "POST", "delete?thread=" + shown);
                assertThat(ask(site, "GET", "")).contains(Text.of("desk_not_deleted", 1), "the one that matters");
                assertThat(FakeNewsroom.texts(ada)).hasSize(2);

                ask(
                        site,
                        "POST",
                        "delete?thread=" + tickIn(ask(site, "GET", "thread" + thread), "the one that matters"));
                assertThat(FakeNewsroom.texts(ada)).isEmpty();
            }
        }
    }

    @Test
    void aWarningOfLostMailIsKeptUntilAPersonHasSeenIt(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            for (int host = 1; host <= 2; host++) newsroom.stop(host);
            for (int host = 1; host <= 2; host++) newsroom.start(host);
            newsroom.awaitCaughtUp();
            String warning = Text.of("warning_may_have_lost");
            Polling.await("a background check to warn", () -> newsroom.sync(ada).contains(warning));
            ada.close();

            Path folder = root.resolve("Ada");
            try (var site = new LocalSite(0, new DeskPages(_ -> newsroom.unlock(folder), Duration.ofHours(1)))) {
                ask(site, "POST", "unlock");
                assertThat(ask(site, "GET", "", "Automatic", "yes")).contains(warning);
                ask(site, "POST", "lock");

                ask(site, "POST", "unlock");
                assertThat(ask(site, "GET", "")).contains(warning);
                assertThat(ask(site, "GET", "", "Automatic", "yes")).contains(warning);
                ask(site, "POST", "lock");

                ask(site, "POST", "unlock");
                assertThat(ask(site, "GET", "")).contains("Ada").doesNotContain(warning);
            }
        }
    }

    @Test
    void aRetentionThatWasLengthenedWhileAJournalistWasAwayKeepsTheirKeys(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            newsroom.admin.renew(90, 90);
            newsroom.publish();
            assertThat(newsroom.send(newsroom.newSource(), "kept for ninety days"))
                    .isEqualTo(2);

            newsroom.network.daysAhead = 40;
            newsroom.sync(ada);
            assertThat(FakeNewsroom.texts(ada)).containsExactly("kept for ninety days");
        }
    }

    @Test
    void warningsThatOnlyAnUnattendedCheckFoundAreKept(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            Path folder = root.resolve("Ada");
            JournalistStore ada = newsroom.hire("Ada");
            // A thief who has her signing key has tips sealed to keys of his own.
            HostGroup hosts = newsroom.dial();
            var stolen = new DecryptionKey(Seed.generate(new SecureRandom()));
            var prekey = WeeklyPrekey.sign(
                    hosts.newsroom(), ada.profile().key(), Days.week(Days.of(hosts.now())), 1, stolen.publicKey());
            RosterEntry hiring =
                    newsroom.admin.roster().hiringOf(prekey.journalist()).orElseThrow();
            hosts.write(List.of(new NewsroomRecord.Prekey(hiring, prekey)));
            newsroom.send(newsroom.newSource(), "for the thief");
            newsroom.sync(ada);
            ada.close();

            JournalistStore reopened = newsroom.unlock(folder);
            List<String> warnings = newsroom.sync(reopened);
            assertThat(warnings).containsExactly(Text.of("warning_foreign_keys"), Text.of("warning_unopened", 1));
            reopened.warnings().onShown(warnings);
            reopened.close();
            assertThat(newsroom.sync(newsroom.unlock(folder))).isEmpty();
        }
    }

    @Test
    void filesAreNotErasedWhileALetterThatLinksToThemMayBeWaiting(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            var file = FakeNewsroom.InMemory.random("ledger", 1000);
            newsroom.send(source, "first", file);
            newsroom.sync(ada);
            Letter first = ada.inbox().letters(source.thread().id()).getFirst().letter();
            ada.delete(source.thread().id());
            newsroom.sendWithFilesOf(first, source, "second");

            newsroom.network.tap = (_, _, request) -> {
                if (newsroom.parse(request) instanceof Request.Get) throw new IOException("cut");
            };
            assertThat(newsroom.sync(ada)).contains(Text.of("warning_unconfirmed_deletions"));
            newsroom.network.tap = (_, _, _) -> {};
            assertThat(newsroom.sync(ada)).isEmpty();
            assertThat(FakeNewsroom.attachment(ada, source)).isEqualTo(file.bytes());
        }
    }

    @Test
    void deletingAThreadDoesNotEraseATipThatWasFetchedButNeverShown(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            ThreadId thread = source.thread().id();
            newsroom.send(source, "first");
            newsroom.sync(ada);

            assertThat(newsroom.send(source, "the one that matters")).isEqualTo(2);
            // As the page does in the background, and as deleting another thread does.
            newsroom.connect(ada).sync();
            ada.close();
            JournalistStore reopened = newsroom.unlock(root.resolve("Ada"));
            assertThatThrownBy(() -> newsroom.connect(reopened).delete(List.of(thread)))
                    .hasMessageStartingWith(Text.of("problem_unread"));
            assertThatThrownBy(() -> reopened.delete(thread)).hasMessageStartingWith(Text.of("problem_unread"));
            assertThat(FakeNewsroom.texts(reopened)).contains("the one that matters");

            Export.write(reopened, thread, root.resolve("read"));
            assertThat(newsroom.connect(reopened).delete(List.of(thread))).isTrue();
        }
    }

    @Test
    void thePageDoesNotDeleteAThreadThatWasStarredAfterTheQuestion(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            newsroom.send(source, "first");
            newsroom.sync(ada);
            try (var site = new LocalSite(0, new DeskPages(_ -> ada, Duration.ofHours(1)))) {
                ask(site, "POST", "unlock");
                String question = "ask-delete?thread=" + tickIn(ask(site, "GET", ""), "first");
                String tick = tickIn(ask(site, "POST", question), "first");
                ask(
                        site,
                        "POST",
                        "label?star=yes&id=" + Encoding.hex(source.thread().id()));
                ask(site, "POST", "delete?thread=" + tick);
                assertThat(FakeNewsroom.texts(ada)).hasSize(1);

                assertThat(ask(site, "POST", question)).contains("name=\"starred\" value=\"yes\"");
                ask(site, "POST", "delete?starred=yes&thread=" + tick);
                assertThat(FakeNewsroom.texts(ada)).isEmpty();
            }
        }
    }

    @Test
    void aNewcomerIsToldThatDeletingLeavesAThreadsEarlierLetters(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            newsroom.send(source, "I am Jane");
            JournalistStore ben = newsroom.hire("Ben");
            newsroom.send(source, "erase it all");
            newsroom.sync(ada);
            newsroom.sync(ben);

            String warning = Text.of("desk_delete_incomplete", 1);
            assertThat(pagesAroundDeletion(ben, "erase it all")).allMatch(page -> page.contains(warning));
            assertThat(pagesAroundDeletion(ada, "erase it all")).noneMatch(page -> page.contains(warning));
        }
    }

    @Test
    void nobodyFetchesAThreadThatANewcomerHasDeleted(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            JournalistStore cy = newsroom.hire("Cy");
            SourceKeys source = newsroom.newSource();
            ThreadId thread = source.thread().id();
            newsroom.send(source, "I am Jane");
            JournalistStore ben = newsroom.hire("Ben");
            newsroom.send(source, "erase it all");
            newsroom.sync(ben);
            var _ = newsroom.connect(ben).delete(List.of(thread));

            // Nobody has been shown the first tip, so it stays until someone has read it.
            for (int check = 0; check < 2; check++)
                assertThat(newsroom.sync(ada)).containsExactly(Text.of("warning_deletion_asked", 1, thread.name()));
            assertThat(newsroom.visit(source).read().tipsStored()).isOne();
            Export.write(ada, thread, root.resolve("read"));
            newsroom.sync(ada);

            newsroom.sync(cy);
            assertThat(FakeNewsroom.texts(cy)).isEmpty();
            assertThat(newsroom.visit(source).read().tipsStored()).isZero();
            assertThat(FakeNewsroom.texts(ada)).containsExactly("I am Jane");
        }
    }

    @Test
    void aColleaguesDeskErasesWhatItHasShownAndTheRepliesByItself(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            SourceKeys other = newsroom.newSource();
            var file = FakeNewsroom.InMemory.random("a", 1000);
            List<ItemId> items = newsroom.visit(source)
                    .send("I am Jane", List.of(file), Upload.ProgressListener.NONE)
                    .items();
            newsroom.send(other, "another thread");
            newsroom.sync(ada);
            Export.write(ada, source.thread().id(), root.resolve("read"));
            Export.write(ada, other.thread().id(), root.resolve("read too"));
            newsroom.connect(ada).reply(source.thread().id(), "Hello, Jane");
            JournalistStore ben = newsroom.hire("Ben");
            newsroom.send(source, "erase it all");
            newsroom.sync(ben);
            assertThat(newsroom.connect(ben).delete(List.of(source.thread().id())))
                    .isTrue();
            assertThat(newsroom.dial().heldAmong(items)).hasSize(2);

            newsroom.sync(ada);

            assertThat(newsroom.dial().heldAmong(items)).isEmpty();
            assertThat(newsroom.replies(source)).isEmpty();
            assertThat(newsroom.visit(other).read().tipsStored()).isOne();
            assertThat(FakeNewsroom.attachment(ada, source)).isEqualTo(file.bytes());
        }
    }

    @Test
    void evenIfTheNumbersShowNoGapButNeverALaterTip(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            ThreadId thread = source.thread().id();
            newsroom.send(source, "I am Jane");
            newsroom.send(source, "of the third floor");
            JournalistStore ben = newsroom.hire("Ben");
            sendAsFirstTip(newsroom, source, "erase it all");
            newsroom.sync(ben);
            assertThat(newsroom.connect(ben).delete(List.of(thread))).isTrue();
            sendAsFirstTip(newsroom, source, "later");

            newsroom.sync(ada);
            Export.write(ada, thread, root.resolve("read"));
            newsroom.sync(ada);

            assertThat(newsroom.visit(source).read().tipsStored()).isOne();
            newsroom.sync(ben);
            assertThat(FakeNewsroom.texts(ben)).containsExactly("later");
        }
    }

    private static void sendAsFirstTip(FakeNewsroom newsroom, SourceKeys source, String text) throws Exception {
        HostGroup hosts = newsroom.dial();
        var tip = new Letter(source.thread(), null, 0, 0, hosts.dayForWriting(), text, List.of(), null);
        Item item = SealedLetter.tip(tip, source, hosts.directory(1), false, new SecureRandom());
        Upload.store(hosts, item, Upload.ProgressListener.NONE);
    }

    @Test
    void butAColleagueWhoCanOpenItsEarlierLettersIsAskedToDeleteThem(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            ThreadId thread = source.thread().id();
            newsroom.send(source, "I am Jane");
            JournalistStore ben = newsroom.hire("Ben");
            newsroom.send(source, "erase it all");
            newsroom.sync(ben);
            assertThat(newsroom.connect(ben).delete(List.of(thread))).isTrue();

            assertThat(newsroom.sync(ada)).containsExactly(Text.of("warning_deletion_asked", 1, thread.name()));
            assertThat(FakeNewsroom.texts(ada)).containsExactly("I am Jane");
            assertThat(newsroom.sync(ben)).containsExactly(Text.of("warning_unopened", 1));
            assertThat(newsroom.replies(source)).isEmpty();

            assertThat(newsroom.connect(ada).delete(List.of(thread))).isTrue();
            assertThat(newsroom.visit(source).read().tipsStored()).isZero();
        }
    }

    @Test
    void aRemovedJournalistCannotAskThat(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            JournalistStore ben = newsroom.hire("Ben");
            newsroom.admin.removeJournalist("Ben");
            newsroom.publish();
            SourceKeys source = newsroom.newSource();
            List<ItemId> tip = newsroom.visit(source)
                    .send("tip", List.of(), Upload.ProgressListener.NONE)
                    .items();
            HostGroup hosts = newsroom.dial();
            Erasure erasure = Erasure.of(
                            source.thread(), List.of(source.thread().id()), tip)
                    .getFirst();
            Item item = SealedLetter.erasure(
                    erasure, ben.profile().key(), hosts.dayForWriting(), hosts.directory(1), new SecureRandom());
            Upload.store(hosts, item, Upload.ProgressListener.NONE);

            assertThat(newsroom.sync(ada)).isEmpty();
        }
    }

    @Test
    void deletingAThreadASecondTimeBringsNoWarning(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            SourceSession page = newsroom.visit(source);
            page.send("first", List.of(), Upload.ProgressListener.NONE);
            newsroom.sync(ada);
            assertThat(newsroom.connect(ada).delete(List.of(source.thread().id())))
                    .isTrue();
            page.send("second", List.of(), Upload.ProgressListener.NONE);
            newsroom.sync(ada);

            assertThat(pagesAroundDeletion(ada, "second"))
                    .noneMatch(shown -> shown.contains(Text.of("desk_delete_incomplete", 1)));
        }
    }

    @Test
    void aDeletedThreadComesBackWithoutItsUnsentFiles(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            String thread = "?id=" + Encoding.hex(source.thread().id());
            newsroom.send(source, "first");
            newsroom.sync(ada);
            try (var site = new LocalSite(0, new DeskPages(_ -> ada, Duration.ofHours(1)))) {
                ask(site, "POST", "unlock");
                ask(site, "POST", "attach" + thread + "&name=unsent.txt&length=0");
                String page = ask(site, "GET", "thread" + thread);
                assertThat(page).contains("unsent.txt");
                ask(site, "POST", "delete?thread=" + tickIn(page, "first"));

                newsroom.send(source, "second");
                newsroom.sync(ada);
                assertThat(ask(site, "GET", "thread" + thread))
                        .contains("second")
                        .doesNotContain("unsent.txt");
            }
        }
    }

    @Test
    void aLongThreadIsShownInPagesAndOnlyWhatWasShownIsRead(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            newsroom.send(source, "the one that matters");
            for (int i = 0; i < 5; i++) newsroom.send(source, "a".repeat(60_000));
            newsroom.sync(ada);
            String thread = "thread?id=" + Encoding.hex(source.thread().id());
            try (var site = new LocalSite(0, new DeskPages(_ -> ada, Duration.ofHours(1)))) {
                ask(site, "POST", "unlock");
                assertThat(ask(site, "GET", thread)).contains(Text.of("desk_earlier", 1, 1));
                // The answer leaves before a page's letters are marked, all at once.
                Polling.await(
                        "the last page to be marked",
                        () -> ada.inbox().threads().getFirst().unread() < 6);
                assertThat(ada.inbox().threads().getFirst().unread()).isOne();
                assertThat(ask(site, "GET", thread + "&page=0"))
                        .contains("the one that matters", Text.of("desk_later", 5, 0));
                Polling.await(
                        "the first page to be marked",
                        () -> ada.inbox().threads().getFirst().unread() == 0);
            }
        }
    }

    @Test
    void aFileThatCannotBeSavedMarksNothingAsRead(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            newsroom.send(source, "tip");
            newsroom.sync(ada);
            try (var site = new LocalSite(0, new DeskPages(_ -> ada, Duration.ofHours(1)))) {
                ask(site, "POST", "unlock");
                String link = "file?letter=00&number=0&id="
                        + Encoding.hex(source.thread().id());
                assertThat(ask(site, "GET", link)).isEmpty();
                // The answer leaves before a page's letters are marked.
                Thread.sleep(500);
                assertThat(ada.inbox().threads().getFirst().unread()).isOne();
            }
        }
    }

    @Test
    void aReplyIsNoLongerADraftOnceItIsInTheOutbox(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            ThreadId thread = source.thread().id();
            newsroom.send(source, "tip");
            newsroom.sync(ada);
            ada.inbox().label(thread, labels -> labels.withDraft("Meet me", false));
            newsroom.connect(ada).reply(thread, "Thank you");
            assertThat(ada.inbox().threads().getFirst().labels().draft()).isEqualTo("Meet me");

            newsroom.network.tap = (_, _, request) -> {
                if (Wire.writesMail(newsroom.parse(request))) ada.close();
            };
            newsroom.connect(ada).reply(thread, "Meet me");
            try (JournalistStore reopened = newsroom.unlock(root.resolve("Ada"))) {
                assertThat(FakeNewsroom.texts(reopened)).endsWith("Meet me");
                assertThat(reopened.inbox().threads().getFirst().labels().draft())
                        .isEmpty();
            }
        }
    }

    @Test
    void anAuthorKeepsTheFilesOfAReplyThatIsDeletedAtOnce(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            newsroom.send(source, "tip");
            newsroom.sync(ada);
            var file = FakeNewsroom.InMemory.random("contract.txt", 700_000);
            newsroom.connect(ada).reply(source.thread().id(), "here", List.of(file), Upload.ProgressListener.NONE);
            SourceSession visit = newsroom.visit(source);
            visit.delete(visit.read().replies().getFirst());

            assertThat(newsroom.sync(ada)).isEmpty();
            assertThat(Export.write(ada, source.thread().id(), root.resolve("read"))
                            .getLast()
                            .files())
                    .singleElement()
                    .satisfies(saved -> assertThat(saved).hasBinaryContent(file.bytes()));
        }
    }

    @Test
    void filesThatWereDeletedBeforeTheyWereFetchedAreNotSaidToBeOnTheHosts(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            JournalistStore ben = newsroom.hire("Ben");
            SourceKeys source = newsroom.newSource();
            ThreadId thread = source.thread().id();
            var file = FakeNewsroom.InMemory.random("contract.txt", 100);
            newsroom.send(source, "tip", file);
            newsroom.sync(ada);
            newsroom.connect(ada).reply(thread, "here", List.of(file), Upload.ProgressListener.NONE);
            newsroom.connect(ben).sync();
            assertThat(newsroom.connect(ada).delete(List.of(thread))).isTrue();

            assertThat(newsroom.sync(ben)).isEmpty();
            List<Export.Saved> letters = Export.write(ben, thread, root.resolve("read"));
            assertThat(letters).hasSize(2);
            for (Export.Saved saved : letters) {
                assertThat(Export.describe(ben.inbox().letter(saved.letter()), saved))
                        .contains(Text.of("desk_files_lost"));
            }
        }
    }

    @Test
    void aKeptReplyThatExpiresIsReported(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            ThreadId thread = source.thread().id();
            newsroom.send(source, "tip");
            newsroom.sync(ada);
            newsroom.network.tap = (_, _, request) -> {
                if (Wire.writesMail(newsroom.parse(request))) throw new IOException("cut");
            };
            assertThat(newsroom.connect(ada).reply(thread, "kept")).isZero();

            newsroom.network.daysAhead = 33;
            assertThat(newsroom.sync(ada)).contains(Text.of("warning_never_confirmed", 1, thread.name()));
            Export.write(ada, thread, root.resolve("read"));
            assertThat(root.resolve("read").resolve(Export.TRANSCRIPT))
                    .content(UTF_8)
                    .contains(Text.of("desk_never_confirmed"));
        }
    }

    @Test
    void aReplyThatTheHostsHaveConfirmedIsReportedAsSentThoughTheDesksDiskFails(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            newsroom.send(source, "tip");
            newsroom.sync(ada);
            newsroom.network.tap = (_, _, request) -> {
                if (Wire.writesMail(newsroom.parse(request))) ada.close();
            };
            assertThat(newsroom.connect(ada).reply(source.thread().id(), "once"))
                    .isEqualTo(2);

            newsroom.network.tap = (_, _, _) -> {};
            assertThat(newsroom.sync(newsroom.unlock(root.resolve("Ada")))).isEmpty();
            assertThat(newsroom.replies(source)).containsExactly("Ada: once");
        }
    }

    @Test
    void aKeptReplyIsNotSentOnceAColleagueWhoCanOpenItHasBeenRemoved(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            JournalistStore ben = newsroom.hire("Ben");
            SourceKeys source = newsroom.newSource();
            ThreadId thread = source.thread().id();
            newsroom.send(source, "tip");
            newsroom.sync(ada);

            Wire.tamperWithAll(
                    newsroom,
                    (request, honest) ->
                            Wire.writesMail(request) ? Wire.refusal(honest, Refusal.Reason.QUOTA) : honest);
            assertThat(newsroom.connect(ada).reply(thread, "arrived")).isZero();
            newsroom.network.tap = (_, _, request) -> {
                if (Wire.writesMail(newsroom.parse(request))) throw new IOException("cut");
            };
            assertThat(newsroom.connect(ada).reply(thread, "kept")).isZero();
            newsroom.network.tap = (_, _, _) -> {};
            Wire.stopTampering(newsroom);
            newsroom.awaitCaughtUp();

            newsroom.admin.removeJournalist(ben.profile().name());
            newsroom.publish();
            assertThat(newsroom.sync(ada)).containsExactly(Text.of("warning_never_confirmed", 1, thread.name()));
            assertThat(newsroom.replies(source)).containsExactly("Ada: arrived");
        }
    }

    @Test
    void aReplyThatNeitherTheDiskNorTheHostsTookIsSaidToBeInDoubt(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            ThreadId thread = source.thread().id();
            newsroom.send(source, "tip");
            newsroom.sync(ada);
            try (var disk = DriverManager.getConnection("jdbc:sqlite:" + root.resolve("Ada/desk.db"));
                    var statement = disk.createStatement()) {
                statement.execute("CREATE TRIGGER full BEFORE INSERT ON records WHEN new.kind = 'OUTBOX'"
                        + " BEGIN SELECT RAISE(ABORT, 'no room'); END");
            }
            newsroom.network.tap = (_, _, request) -> {
                if (Wire.writesMail(newsroom.parse(request))) throw new IOException("cut");
            };
            assertThatThrownBy(() -> newsroom.connect(ada).reply(thread, "once"))
                    .hasMessageContainingAll("no room", Text.of("problem_reply_in_doubt_hint"));
            assertThat(FakeNewsroom.texts(ada)).containsExactly("tip");

            // As the hint advises.
            newsroom.network.tap = (_, _, _) -> {};
            assertThat(newsroom.connect(ada).reply(thread, "once")).isEqualTo(2);
            assertThat(newsroom.sync(ada)).containsExactly(Text.of("warning_reply_not_kept"));
            assertThat(FakeNewsroom.texts(ada)).containsExactly("tip", "once");
            assertThat(newsroom.replies(source)).containsExactly("Ada: once");
        }
    }

    @Test
    void filesThatNoHostHasAreOnceSaidToBeLost(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            newsroom.send(source, "tip", FakeNewsroom.InMemory.random("ledger", 1000));
            HostSync sync = newsroom.connect(ada);
            sync.sync();
            BiFunction<Request, Response, Response> lost =
                    (_, honest) -> Wire.holdings(honest, held -> Holding.absent(held.id()));
            Wire.tamperWithAll(newsroom, lost);
            newsroom.cutOff(2);
            assertThat(sync.download(Upload.ProgressListener.NONE)).containsExactly(Text.of("warning_files_missing"));

            Wire.heal(newsroom);
            assertThat(sync.download(Upload.ProgressListener.NONE))
                    .containsExactly(Text.of(
                            "warning_files_lost", 1, source.thread().id().name()));
            assertThat(sync.download(Upload.ProgressListener.NONE)).isEmpty();
        }
    }

    @Test
    void aDraftThatTheDiskRefusesIsReportedAndStaysInItsBox(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            newsroom.send(source, "tip");
            newsroom.sync(ada);
            String form =
                    "?text=unsaved-words&id=" + Encoding.hex(source.thread().id());
            Export.write(ada, source.thread().id(), root.resolve("read"));
            try (var site = new LocalSite(0, new DeskPages(_ -> ada, Duration.ofHours(1)));
                    var disk = DriverManager.getConnection("jdbc:sqlite:" + root.resolve("Ada/desk.db"));
                    var statement = disk.createStatement()) {
                statement.execute(
                        "CREATE TRIGGER full BEFORE INSERT ON records BEGIN SELECT RAISE(ABORT, 'no room'); END");
                ask(site, "POST", "unlock");
                for (String route : List.of("draft", "send"))
                    assertThat(ask(site, "POST", route + form + "&scripted=yes"))
                            .startsWith("{\"problem\"")
                            .contains("no room");
                assertThat(ask(site, "POST", "send" + form)).contains("no room", "unsaved-words</textarea>");
            }
        }
    }

    @Test
    void aTipWhoseFilesAloneWereErasedIsNotLeftWithoutAWord(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            newsroom.send(source, "tip", FakeNewsroom.InMemory.random("ledger", 1000));
            newsroom.connect(ada).sync();
            Letter tip = ada.inbox().letters(source.thread().id()).getFirst().letter();
            assertThat(newsroom.dial().delete(requireNonNull(tip.files()).tombstone()))
                    .isTrue();
            assertThat(newsroom.sync(ada))
                    .containsExactly(Text.of(
                            "warning_files_lost", 1, source.thread().id().name()));
        }
    }

    @Test
    void aJournalistWhoIsRemovedDuringACheckIsNotToldThatTheHostsCannotBeReached(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            var refused = Response.Declined.as(Refusal.Reason.NOT_ALLOWED);
            Wire.tamperWithAll(newsroom, (request, honest) -> Wire.listsLetters(request) ? refused : honest);
            assertThatThrownBy(() -> newsroom.sync(ada)).hasMessageStartingWith(Text.of("problem_not_admitted"));
        }
    }

    /** The question, and the inbox afterwards. */
    private static List<String> pagesAroundDeletion(JournalistStore desk, String preview) throws Exception {
        try (var site = new LocalSite(0, new DeskPages(_ -> desk, Duration.ofHours(1)))) {
            ask(site, "POST", "unlock");
            String question = ask(site, "POST", "ask-delete?thread=" + tickIn(ask(site, "GET", ""), preview));
            ask(site, "POST", "delete?thread=" + tickIn(question, preview));
            return List.of(question, ask(site, "GET", ""));
        }
    }

    /** What a page that shows {@code text} would post in order to delete its thread. */
    private static String tickIn(String page, String text) {
        assertThat(page).contains(text);
        return page.replaceAll("(?s).*name=\"thread\" value=\"([^\"]+).*", "$1");
    }

    private static String ask(LocalSite site, String method, String path, String... headers) throws Exception {
        var request = HttpRequest.newBuilder(URI.create(site.revealUrl() + path))
                .method(method, HttpRequest.BodyPublishers.noBody());
        if (headers.length > 0) request.headers(headers);
        try (var client = HttpClient.newHttpClient()) {
            return client.send(request.build(), HttpResponse.BodyHandlers.ofString())
                    .body();
        }
    }
}
