package org.hollowmere.newsroom;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.newsroom.format.FilesLink;
import org.hollowmere.newsroom.format.ItemId;
import org.hollowmere.newsroom.format.SourceKeys;
import org.hollowmere.newsroom.format.ThreadId;
import org.hollowmere.newsroom.host.NewsroomHost;
import org.hollowmere.newsroom.journalist.JournalistStore;
import org.hollowmere.newsroom.protocol.Records;
import org.hollowmere.newsroom.rpc.Upload;
import org.hollowmere.newsroom.source.ConversationSite;
import org.hollowmere.newsroom.source.ReplyExport;
import org.hollowmere.newsroom.source.SourceSession;
import org.hollowmere.newsroom.source.SourceThread;
import org.hollowmere.newsroom.web.LocalSite;
import org.hollowmere.store.FakeTransports;
import org.hollowmere.store.Polling;
import org.hollowmere.store.group.Leaving;
import org.hollowmere.store.protocol.Request;
import org.hollowmere.store.protocol.Response;
import org.hollowmere.store.protocol.Standing;
import org.hollowmere.store.record.Refusal;
import org.hollowmere.store.rpc.Timeouts;
import org.hollowmere.store.wire.Encoding;
import org.hollowmere.testing.Disks;
import org.hollowmere.text.Problem;
import org.hollowmere.text.Text;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** What people are told is never stronger than what is known. */
@Execution(ExecutionMode.CONCURRENT)
@Tag("slow")
class TruthfulnessTest {
    private static final FakeNewsroom.InMemory FILE = FakeNewsroom.InMemory.random("a", 600_000);

    @Test
    void aHostWithAnOldDiskIsNotTrustedUntilTheLostHostIsRemoved(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            JournalistStore ada = newsroom.hire("Ada");
            newsroom.hire("Ben");
            newsroom.stop(1);
            Disks.copy(newsroom.disk(1), root.resolve("old"));
            newsroom.start(1);
            newsroom.awaitCaughtUp();
            newsroom.admin.removeJournalist("Ben");
            newsroom.publish();
            for (int host = 1; host <= 3; host++) newsroom.stop(host);
            Disks.wipe(newsroom.disk(1));
            Disks.copy(root.resolve("old"), newsroom.disk(1));
            newsroom.start(1);

            assertThatThrownBy(() -> newsroom.send(newsroom.newSource(), "not for Ben"))
                    .hasMessageStartingWith(Text.of("problem_catching_up"));
            assertThatThrownBy(() -> newsroom.sync(ada)).hasMessageStartingWith(Text.of("problem_catching_up"));
            newsroom.start(3);
            newsroom.replace(2, Leaving.LOST);
            newsroom.awaitCaughtUp();
            assertThat(newsroom.visit(newsroom.newSource())
                            .send("tip", List.of(), Upload.ProgressListener.NONE)
                            .readers())
                    .containsExactly("Ada");
        }
    }

    /** It cannot know that it has caught up, and so confirms nothing. But people can write and read, and are told so. */
    @Test
    void aHostCatchesUpFromACaughtUpHostWhileAThirdIsDown(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            Wire.stopOneAndRestartAnother(newsroom);

            SourceSession visit = newsroom.visit(source);
            assertThat(visit.rosterWarning()).hasValue(Text.of("source_one_roster"));
            assertThat(visit.read().complete()).isFalse();
            SourceSession.Sent sent = visit.send("tip", List.of(FILE), Upload.ProgressListener.NONE);
            assertThat(sent.describe()).contains("on two disks, not yet confirmed");
            assertThat(sent.copies()).isOne();

            assertThat(newsroom.sync(ada))
                    .containsExactly(Text.of("warning_incomplete"), Text.of("warning_catching_up"));
            assertThat(FakeNewsroom.attachment(ada, source)).isEqualTo(FILE.bytes());
            assertThat(newsroom.connect(ada).reply(source.thread().id(), "reply"))
                    .isOne();
            assertThat(newsroom.replies(source)).containsExactly("Ada: reply");

            newsroom.start(3);
            newsroom.awaitCaughtUp();
            assertThat(newsroom.network.withRealRetry(() -> visit.recount(sent).isConfirmed()))
                    .isTrue();
            // Two hosts were away at once, and either disk may have been an old one.
            assertThat(newsroom.sync(ada)).containsExactly(Text.of("warning_may_have_lost"));
        }
    }

    @Test
    void aDeskStillReadsOnceBothHaveRestartedButSealsNothing(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            newsroom.send(source, "tip", FILE);
            Wire.stopOneAndRestartAnother(newsroom);
            Wire.restart(newsroom, 1);
            newsroom.awaitState(1, Standing.State.CATCHING_UP);

            assertThat(newsroom.sync(ada))
                    .containsExactly(Text.of("warning_incomplete"), Text.of("warning_catching_up"));

            assertThat(FakeNewsroom.attachment(ada, source)).isEqualTo(FILE.bytes());
            assertThatThrownBy(() -> newsroom.connect(ada).reply(source.thread().id(), "reply"))
                    .hasMessageStartingWith(Text.of("problem_catching_up"));
        }
    }

    @Test
    void reportingErasedNeedsAnAnswerFromEveryHost(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            JournalistStore ada = newsroom.hire("Ada");
            JournalistStore ben = newsroom.hire("Ben");
            SourceKeys source = newsroom.newSource();
            newsroom.send(source, "tip");
            newsroom.awaitCaughtUp();
            newsroom.sync(ada);
            newsroom.stop(3);
            assertThat(newsroom.connect(ada).delete(List.of(source.thread().id())))
                    .isFalse();
            assertThat(newsroom.connect(ada).sendDeletions()).isFalse();
            newsroom.stop(1);
            newsroom.stop(2);
            newsroom.start(3);

            assertThatThrownBy(() -> newsroom.sync(ben)).hasMessageStartingWith(Text.of("problem_catching_up"));
            assertThat(FakeNewsroom.texts(ben)).isEmpty();
        }
    }

    @Test
    void reportingNotSentNeedsARefusalFromEveryHost(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            newsroom.hire("Ada");
            SourceSession visit = newsroom.visit(newsroom.newSource());
            newsroom.tamper(
                    1,
                    (request, honest) ->
                            Wire.readsDirectory(request) ? honest : Response.Declined.as(Refusal.Reason.FAILING));
            newsroom.tamper(
                    2,
                    (request, honest) ->
                            Wire.readsDirectory(request) ? honest : Wire.refusal(honest, Refusal.Reason.QUOTA));
            assertThatThrownBy(() -> visit.send("tip", List.of(), Upload.ProgressListener.NONE))
                    .hasMessageStartingWith(Text.of("problem_interrupted"));
        }
    }

    @Test
    void aTipThatWasSentWithoutSeeingTheLastIsCounted(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            SourceSession unaware = newsroom.visit(source);
            newsroom.send(source, "first");
            unaware.send("second", List.of(), Upload.ProgressListener.NONE);

            SourceThread history = newsroom.visit(source).read();
            assertThat(history.tips()).isEqualTo(2);
            // Skipping a number would tell the desks of a gap.
            assertThat(history.nextNumber()).isEqualTo(1);
        }
    }

    @Test
    void aDeletionThatStoppedAfterAReplysFilesIsRecognised(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            newsroom.send(source, "tip");
            newsroom.sync(ada);
            newsroom.connect(ada).reply(source.thread().id(), "reply", List.of(FILE), Upload.ProgressListener.NONE);
            SourceSession visit = newsroom.visit(source);
            SourceThread.Reply reply = visit.read().replies().getFirst();
            assertThat(visit.areFilesDeleted(reply)).isFalse();

            newsroom.network.tap = (_, _, request) -> {
                if (newsroom.parse(request) instanceof Request.Check check
                        && check.ids().contains(Records.idOf(reply.id()))) throw new IOException("the line is cut");
            };
            assertThatThrownBy(() -> visit.delete(reply)).hasMessageStartingWith(Text.of("problem_not_deleted"));
            newsroom.network.tap = (_, _, _) -> {};
            assertThat(newsroom.replies(source)).hasSize(1);
            assertThat(visit.areFilesDeleted(reply)).isTrue();
        }
    }

    @Test
    void aReplyWhoseFilesAreGoneHidesNoLaterReplyAndCanBeDeleted(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            newsroom.send(source, "tip");
            newsroom.sync(ada);
            for (String text : List.of("deleted", "withheld", "saved")) {
                newsroom.connect(ada)
                        .reply(
                                source.thread().id(),
                                text,
                                List.of(FakeNewsroom.InMemory.random("a", 100)),
                                Upload.ProgressListener.NONE);
            }
            List<FilesLink> files = newsroom.visit(source).read().replies().stream()
                    .map(reply -> requireNonNull(reply.letter().files()))
                    .toList();
            assertThat(newsroom.dial().delete(files.get(0).tombstone())).isTrue();
            ItemId withheld = files.get(1).item(newsroom.invitation.newsroom());
            for (int host = 1; host <= 2; host++) {
                newsroom.tamper(
                        host,
                        (request, honest) ->
                                Wire.gets(request, withheld) ? Response.Declined.as(Refusal.Reason.FAILING) : honest);
            }

            var shown = new Transcript(new ArrayList<>());
            var export = new ReplyExport(newsroom.visit(source), root.resolve("saved"), shown);
            Files.createDirectory(root.resolve("saved"));
            assertThatThrownBy(() -> export.run(true)).hasMessageStartingWith(Text.of("problem_file_not_fetched"));
            assertThat(shown.lines)
                    .containsSubsequence("deleted", Text.of("source_files_deleted"), "withheld", "saved");
            assertThat(newsroom.replies(source)).containsExactly("Ada: withheld");
        }
    }

    @Test
    void aHostThatCopiedOnlyFromOneOtherDoesNotConfirmItsRoster(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            newsroom.hire("Ada");
            newsroom.stop(3);
            assertThat(newsroom.visit(newsroom.newSource()).rosterWarning()).isEmpty();
            newsroom.stop(1);
            Disks.wipe(newsroom.disk(1));
            newsroom.start(1);
            newsroom.awaitState(1, Standing.State.EMPTY);

            assertThatThrownBy(() -> newsroom.visit(newsroom.newSource()))
                    .hasMessageStartingWith(Text.of("problem_catching_up"));
        }
    }

    @Test
    void aHostHasNotCaughtUpUntilItHasTheFiles(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            newsroom.send(source, "tip", FILE);
            newsroom.stop(1);
            Disks.wipe(newsroom.disk(1));
            Address first = newsroom.key(1).address();
            newsroom.network.tap = (from, _, request) -> {
                if (from.equals(first) && newsroom.parse(request) instanceof Request.GetChunk)
                    throw new IOException("cut");
            };
            newsroom.start(1);
            newsroom.awaitState(1, Standing.State.SERVING);

            assertThat(newsroom.sync(ada)).containsExactly(Text.of("warning_catching_up"));
            Polling.await(
                    "a warning", () -> newsroom.host(1).warnings().toString().contains("has not caught up"));
            newsroom.network.tap = (_, _, _) -> {};
            Polling.await(
                    "the warning to go",
                    () -> !newsroom.host(1).warnings().toString().contains("has not caught up"));
            assertThat(newsroom.itemsAt(1)).containsExactlyInAnyOrderElementsOf(newsroom.itemsAt(2));
        }
    }

    @Test
    void deletingFetchesFirstAndKeepsAThreadWithANewTip(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            JournalistStore ben = newsroom.hire("Ben");
            SourceKeys source = newsroom.newSource();
            List<ThreadId> thread = List.of(source.thread().id());
            newsroom.send(source, "first");
            newsroom.sync(ben);
            newsroom.send(source, "second");
            assertThatThrownBy(() -> newsroom.connect(ben).delete(thread))
                    .hasMessageStartingWith(Text.of("problem_unread"));

            newsroom.sync(ada);
            newsroom.connect(ada).reply(thread.getFirst(), "Ben has not fetched this");
            assertThatThrownBy(() -> newsroom.connect(ben).delete(thread))
                    .hasMessageStartingWith(Text.of("problem_unread"));
            newsroom.sync(ben);
            assertThat(newsroom.connect(ben).delete(thread)).isTrue();
            assertThat(newsroom.replies(source)).isEmpty();
            assertThat(newsroom.sync(ben)).isEmpty();
            assertThat(ben.inbox().threads()).isEmpty();
        }
    }

    @Test
    void aHostThatWasFullCopiesWhatItMissedOnceThereIsRoom(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            newsroom.stop(2);
            newsroom.start(2, 1 << 20);
            newsroom.awaitCaughtUp();
            SourceKeys first = newsroom.newSource();
            assertThat(newsroom.send(first, "fits", FILE)).isEqualTo(2);
            assertThat(newsroom.send(newsroom.newSource(), "does not", FILE)).isEqualTo(1);
            Polling.await(
                    "host 2 to miss it",
                    () -> !newsroom.host(2).store().standing().hasAllChunks());
            newsroom.sync(ada);

            assertThat(newsroom.connect(ada).delete(List.of(first.thread().id())))
                    .isTrue();
            newsroom.awaitCaughtUp();
            assertThat(newsroom.sync(ada)).isEmpty();
        }
    }

    @Test
    void aReplyThatNoHostHasCanBeDeleted(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            newsroom.send(source, "tip");
            newsroom.sync(ada);
            newsroom.network.tap = (_, _, request) -> {
                if (Wire.writesMail(newsroom.parse(request))) throw new IOException("cut");
            };
            assertThat(newsroom.connect(ada).reply(source.thread().id(), "never sent"))
                    .isZero();

            assertThat(newsroom.connect(ada).delete(List.of(source.thread().id())))
                    .isTrue();
            assertThat(newsroom.sync(ada)).isEmpty();
        }
    }

    @Test
    void aReplyThatWasDeletedBeforeItsSecondReceiptIsNotOfferedAgain(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            newsroom.send(source, "tip");
            newsroom.sync(ada);
            Wire.leaveOneWriter(newsroom, 2);
            assertThat(newsroom.connect(ada).reply(source.thread().id(), "read me"))
                    .isEqualTo(1);
            Wire.heal(newsroom);
            newsroom.awaitCaughtUp();
            SourceSession visit = newsroom.visit(source);
            visit.delete(visit.read().replies().getFirst());

            assertThat(newsroom.sync(ada)).isEmpty();
        }
    }

    @Test
    void aShorterRetentionDoesNotHideRepliesThatAreStillStored(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            newsroom.send(source, "tip");
            newsroom.sync(ada);
            newsroom.connect(ada).reply(source.thread().id(), "kept for thirty days");
            newsroom.admin.renew(35, 2);
            newsroom.publish();
            newsroom.network.daysAhead = 30;
            assertThat(newsroom.replies(source)).containsExactly("Ada: kept for thirty days");
        }
    }

    @Test
    void aWrongNetworkTimeErasesNeitherMailNorKeys(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            newsroom.send(source, "tip", FILE);
            newsroom.network.networkErrorDays = 400;
            for (int host = 1; host <= 2; host++) {
                newsroom.stop(host);
                newsroom.start(host);
                NewsroomHost restarted = newsroom.host(host);
                Polling.await("a sweep", () -> restarted.warnings().toString().contains("date differs"));
                newsroom.awaitState(host, Standing.State.SERVING);
            }
            newsroom.awaitCaughtUp();

            assertThat(newsroom.visit(source).read().complete()).isFalse();
            assertThat(newsroom.sync(ada)).contains(Text.of("warning_clock"));
            assertThat(FakeNewsroom.attachment(ada, source)).isEqualTo(FILE.bytes());
            newsroom.network.networkErrorDays = 0;
            assertThat(newsroom.send(newsroom.newSource(), "the prekeys are still there"))
                    .isEqualTo(2);
        }
    }

    @Test
    void aSourceIsNotToldThatHostsMayBeDownWhenAllSayThatAFileIsGone(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            newsroom.send(source, "tip");
            newsroom.sync(ada);
            newsroom.connect(ada).reply(source.thread().id(), "reply", List.of(FILE), Upload.ProgressListener.NONE);
            ItemId lost = requireNonNull(newsroom.visit(source)
                            .read()
                            .replies()
                            .getFirst()
                            .letter()
                            .files())
                    .item(newsroom.invitation.newsroom());
            for (int host = 1; host <= 3; host++) {
                newsroom.tamper(
                        host,
                        (request, honest) -> Wire.gets(request, lost) ? Wire.without(newsroom, lost, honest) : honest);
            }
            Path folder = Files.createDirectory(root.resolve("saved"));
            var lines = new ArrayList<String>();
            var export = new ReplyExport(newsroom.visit(source), folder, new Transcript(lines));

            assertThat(String.valueOf(catchThrowable(() -> export.run(false)))).doesNotContain("cannot be reached");
            assertThat(lines).anyMatch(line -> line.contains("none of the newsroom’s servers has it"));
            assertThat(folder).isEmptyDirectory();

            // A desk may be sending the file again, and a host may get it back from an older disk.
            export.run(true);
            assertThat(newsroom.replies(source)).containsExactly("Ada: reply");

            newsroom.stop(2);
            assertThatThrownBy(() -> export.run(true)).hasMessageContaining("cannot be reached");
            assertThat(folder).isEmptyDirectory();
        }
    }

    @Test
    void thePageSaysThatNoHostHasAFileUntilItHasBeenFetched(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            newsroom.send(source, "tip");
            newsroom.sync(ada);
            newsroom.connect(ada).reply(source.thread().id(), "reply", List.of(FILE), Upload.ProgressListener.NONE);
            SourceSession visit = newsroom.visit(source);
            String file = "file?number=0&letter="
                    + Encoding.hex(visit.read().replies().getFirst().id());
            try (var site = new LocalSite(0, new ConversationSite(visit))) {
                var absent = Response.Declined.as(Refusal.Reason.NOT_HELD);
                Wire.tamperWithAll(
                        newsroom, (request, honest) -> request instanceof Request.GetChunk ? absent : honest);
                assertThatThrownBy(() -> get(site, file)).isInstanceOf(IOException.class);
                assertThat(get(site, "")).asString(UTF_8).contains("none of the newsroom’s servers has it");

                newsroom.tamper(2, (_, honest) -> honest);
                assertThat(get(site, file)).isEqualTo(FILE.bytes());
                assertThat(get(site, "")).asString(UTF_8).isEqualTo("[]");
            }
        }
    }

    @Test
    void aCountOfTipsThatWasBegunBeforeATipWasSentIsNotShownAfterIt(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            newsroom.send(source, "first");
            try (var site = new LocalSite(0, new ConversationSite(newsroom.visit(source)))) {
                assertThat(get(site, "tips")).asString(UTF_8).contains(Text.of("source_tips", 1));
                var looking = new CompletableFuture<Void>();
                var pressed = new CompletableFuture<Void>();
                newsroom.network.tap = (_, _, request) -> {
                    if (!Wire.listsBoxes(newsroom.parse(request))) return;
                    looking.complete(null);
                    pressed.join();
                };
                var look = new FutureTask<>(() -> post(site, "check"));
                Thread.startVirtualThread(look);
                looking.get();
                post(site, "send?scripted=yes&attempt=1&text=second");
                pressed.complete(null);
                look.get();
                Polling.await(
                        "the tip",
                        () -> post(site, "step?scripted=yes&attempt=1").contains("\"done\""));

                assertThat(get(site, "tips")).asString(UTF_8).doesNotContain(Text.of("source_tips", 1));
            }
        }
    }

    @Test
    void aTipWhoseSendingWasCancelledIsNotLaterCalledUnsent(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            newsroom.hire("Ada");
            Wire.leaveOneWriter(newsroom, 2);
            FakeTransports.Tap oneWriter = newsroom.network.tap;
            var offered = new AtomicBoolean();
            newsroom.network.tap = (from, to, request) -> {
                oneWriter.on(from, to, request);
                if (Wire.writesLetter(newsroom.parse(request))) offered.set(true);
            };
            SourceSession visit = newsroom.visit(newsroom.newSource());
            var cancelled = new FutureTask<>(() -> visit.send("tip", List.of(), (_, _, _) -> {
                if (offered.get()) Thread.currentThread().interrupt();
            }));
            Thread.startVirtualThread(cancelled);
            assertThatThrownBy(cancelled::get).hasCauseInstanceOf(Problem.class);
            Timeouts usual = newsroom.network.timeouts;
            newsroom.network.timeouts =
                    new Timeouts(usual.retry(), usual.retry(), Duration.ofSeconds(2), usual.outage());
            newsroom.network.services.clear();
            newsroom.network.offline = true;

            assertThatThrownBy(() -> visit.send("tip", List.of(), Upload.ProgressListener.NONE))
                    .hasMessageStartingWith(Text.of("problem_not_sent_again"));
        }
    }

    private static String post(LocalSite site, String path) throws Exception {
        try (HttpClient client = HttpClient.newHttpClient()) {
            HttpRequest request = HttpRequest.newBuilder(URI.create(site.revealUrl() + path))
                    .POST(HttpRequest.BodyPublishers.noBody())
                    .build();
            return client.send(request, HttpResponse.BodyHandlers.ofString()).body();
        }
    }

    private static byte[] get(LocalSite site, String path) throws Exception {
        try (HttpClient client = HttpClient.newHttpClient()) {
            HttpRequest request =
                    HttpRequest.newBuilder(URI.create(site.revealUrl() + path)).build();
            return client.send(request, HttpResponse.BodyHandlers.ofByteArray()).body();
        }
    }

    private record Transcript(List<String> lines) implements ReplyExport.Display {
        @Override
        public void reply(SourceThread.Reply reply) {
            lines.add(reply.letter().text());
        }

        @Override
        public void warning(String text) {
            lines.add(text);
        }

        @Override
        public void remark(String text) {
            lines.add(text);
        }
    }
}
