package org.hollowmere.newsroom;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.newsroom.FakeNewsroom.InMemory;
import org.hollowmere.newsroom.format.ItemId;
import org.hollowmere.newsroom.format.ResumeNote;
import org.hollowmere.newsroom.format.SourceKeys;
import org.hollowmere.newsroom.format.Tombstone;
import org.hollowmere.newsroom.journalist.Export;
import org.hollowmere.newsroom.journalist.HostSync;
import org.hollowmere.newsroom.journalist.JournalistStore;
import org.hollowmere.newsroom.journalist.StoredLetter;
import org.hollowmere.newsroom.protocol.NewsroomRecord;
import org.hollowmere.newsroom.protocol.Records;
import org.hollowmere.newsroom.rpc.HostGroup;
import org.hollowmere.newsroom.rpc.Upload;
import org.hollowmere.newsroom.source.SourceSession;
import org.hollowmere.store.FakeTransports;
import org.hollowmere.store.Polling;
import org.hollowmere.store.protocol.Request;
import org.hollowmere.store.protocol.Response;
import org.hollowmere.store.protocol.Standing;
import org.hollowmere.store.record.Holding;
import org.hollowmere.store.record.Refusal;
import org.hollowmere.store.rpc.RpcTransport;
import org.hollowmere.testing.Disks;
import org.hollowmere.text.Problem;
import org.hollowmere.text.Text;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A source who does as a failure advises has the tip arrive once, with its files. */
@Execution(ExecutionMode.CONCURRENT)
@Tag("slow")
class SendingAgainTest {
    private static final Upload.ProgressListener QUIET = Upload.ProgressListener.NONE;
    private static final InMemory FILE = InMemory.random("a", 300_000);
    private static final String UNCERTAIN = Text.of("desk_order_unknown");

    @Test
    void aTipThatWasStoredBeforeTheProgramWasKilledIsNotDoubled(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            sendAndDie(newsroom, source, "tip");

            SourceSession.Sent sent = newsroom.visit(source).send("tip", List.of(FILE), QUIET);
            assertThat(sent.copies()).isEqualTo(2);
            assertThat(sent.describe()).contains("had already arrived");
            newsroom.sync(ada);
            assertThat(FakeNewsroom.texts(ada)).containsExactly("tip");
            assertThat(newsroom.visit(source).unfinished()).isEmpty();
        }
    }

    @Test
    void anotherTextWithTheSameFilesIsAnotherTip(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            sendAndDie(newsroom, source, "tip");

            newsroom.send(source, "and one more thing", FILE);
            newsroom.sync(ada);
            assertThat(FakeNewsroom.texts(ada)).containsExactly("tip", "and one more thing");
            assertThat(ada.inbox().letters(source.thread().id()))
                    .extracting(tip -> requireNonNull(tip.letter().files()).item(newsroom.invitation.newsroom()))
                    .as("deleting the first must not erase the files of the second")
                    .hasSize(2)
                    .doesNotHaveDuplicates();
        }
    }

    @Test
    void aLaterTipDoesNotShareTheFilesOfAConfirmedOne(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            newsroom.hire("Ada");
            SourceSession visit = newsroom.visit(newsroom.newSource());
            assertThat(visit.send("first", List.of(FILE), QUIET).items())
                    .doesNotContainAnyElementsOf(
                            visit.send("second", List.of(FILE), QUIET).items());
        }
    }

    @Test
    void filesThatWereLostBeforeTheLetterWasStoredAreSentAgain(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            var first = new AtomicBoolean(true);
            Wire.leaveOneWriter(newsroom, 2);
            FakeTransports.Tap oneWriter = newsroom.network.tap;
            Address only = newsroom.key(1).address();
            newsroom.network.tap = (from, to, request) -> {
                oneWriter.on(from, to, request);
                if (to.equals(only) && Wire.writesLetter(newsroom.parse(request)) && first.getAndSet(false)) {
                    assertThatCode(() -> {
                                newsroom.stop(1);
                                Disks.wipe(newsroom.disk(1));
                                Wire.heal(newsroom);
                                newsroom.start(1);
                                newsroom.awaitState(1, Standing.State.SERVING);
                            })
                            .doesNotThrowAnyException();
                }
            };

            assertThat(newsroom.send(source, "tip", FILE)).isPositive();

            newsroom.awaitCaughtUp();
            newsroom.sync(ada);
            assertThat(FakeNewsroom.attachment(ada, source)).isEqualTo(FILE.bytes());
        }
    }

    @Test
    void theFilesOfAReplyThatWereLostBeforeItsLetterWasStoredAreSentAgain(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            newsroom.send(source, "tip");
            newsroom.sync(ada);
            var first = new AtomicBoolean(true);
            var lost = new CompletableFuture<Void>();
            newsroom.network.tap = (_, _, request) -> {
                if (!Wire.writesLetter(newsroom.parse(request))) return;
                if (first.getAndSet(false)) {
                    assertThatCode(() -> {
                                Wire.loseDisks(newsroom, 1, 2);
                                newsroom.acceptLoss();
                            })
                            .doesNotThrowAnyException();
                    lost.complete(null);
                }
                lost.join();
            };
            assertThat(newsroom.connect(ada).reply(source.thread().id(), "reply", List.of(FILE), QUIET))
                    .isEqualTo(2);

            newsroom.sync(ada);
            SourceSession visit = newsroom.visit(source);
            assertThat(visit.copyFile(visit.read().replies().getFirst(), 0, OutputStream.nullOutputStream()))
                    .isTrue();
        }
    }

    @Test
    void soTheyAreIfTheEmptyHostsHaveYetToHearFromEachOther(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            newsroom.send(source, "tip");
            newsroom.sync(ada);
            List<NewsroomRecord.OfRoster> roster = newsroom.admin.roster().entries().stream()
                    .map(NewsroomRecord.OfRoster::new)
                    .toList();
            var first = new AtomicBoolean(true);
            var lost = new CompletableFuture<Void>();
            newsroom.network.tap = (from, _, request) -> {
                if (!first.get() && newsroom.invitation.hosts().contains(from)) throw new IOException("cut");
                if (!Wire.writesLetter(newsroom.parse(request))) return;
                if (first.getAndSet(false)) {
                    assertThatCode(() -> {
                                Wire.loseDisks(newsroom, 1, 2);
                                newsroom.dial().write(roster);
                            })
                            .doesNotThrowAnyException();
                    lost.complete(null);
                }
                lost.join();
            };
            assertThat(newsroom.connect(ada).reply(source.thread().id(), "reply", List.of(FILE), QUIET))
                    .isOne();

            newsroom.network.tap = (_, _, _) -> {};
            newsroom.acceptLoss();
            newsroom.sync(ada);
            SourceSession visit = newsroom.visit(source);
            assertThat(visit.copyFile(visit.read().replies().getFirst(), 0, OutputStream.nullOutputStream()))
                    .isTrue();
        }
    }

    @Test
    void aTipThatMayHaveArrivedKeepsTheKeyOfItsFilesHoweverLateItIsRepeated(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceSession visit = newsroom.visit(newsroom.newSource());
            for (int host = 1; host <= 2; host++) {
                newsroom.tamper(
                        host,
                        (request, honest) ->
                                Wire.writesLetter(request) ? Response.Declined.as(Refusal.Reason.FAILING) : honest);
            }
            assertThatThrownBy(() -> visit.send("tip", List.of(FILE), QUIET)).hasMessageContaining("may have arrived");
            Wire.stopTampering(newsroom);
            newsroom.network.daysAhead = ResumeNote.LIFETIME_DAYS;

            assertThat(visit.send("tip", List.of(FILE), QUIET).copies()).isEqualTo(2);
            newsroom.sync(ada);
            assertThat(FakeNewsroom.texts(ada)).containsExactly("tip");
        }
    }

    @Test
    void filesWhoseTombstoneIsOnASilentHostAreNotTakenUp(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            sendAndDie(newsroom, source, "tip");
            newsroom.sync(ada);
            StoredLetter first = ada.inbox().letters(source.thread().id()).getFirst();
            beginDeleting(newsroom, first);
            Wire.leaveOneWriter(newsroom, 2);

            assertThat(newsroom.visit(source)
                            .send("another", List.of(FILE), QUIET)
                            .items())
                    .doesNotContain(requireNonNull(first.letter().files()).item(newsroom.invitation.newsroom()));
        }
    }

    @Test
    void aDeletionThatIsUnderWayDoesNotTakeTheFilesOfATipThatIsSentAgain(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            sendAndDie(newsroom, source, "tip");
            newsroom.sync(ada);
            StoredLetter first = ada.inbox().letters(source.thread().id()).getFirst();
            ada.delete(source.thread().id());
            beginDeleting(newsroom, first);

            // The desk has read every log, and its tombstone of the files is on its way.
            assertThat(newsroom.send(source, "again", FILE)).isEqualTo(2);
            assertThat(newsroom.dial()
                            .delete(requireNonNull(first.letter().files()).tombstone()))
                    .isTrue();
            assertThat(newsroom.sync(ada)).isEmpty();
            assertThat(FakeNewsroom.attachment(ada, source)).isEqualTo(FILE.bytes());
        }
    }

    @Test
    void filesThatASilentHostMayHaveWholeAreNotTakenUp(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            sendAndDie(newsroom, source, "tip");
            newsroom.sync(ada);
            StoredLetter first = ada.inbox().letters(source.thread().id()).getFirst();
            ItemId files = requireNonNull(first.letter().files()).item(newsroom.invitation.newsroom());
            beginDeleting(newsroom, first);
            Wire.leaveOneWriter(newsroom, 2);
            Wire.tamperWithAll(
                    newsroom,
                    (_, honest) ->
                            Wire.holdings(honest, held -> held.id().equals(Records.idOf(files)) ? partOf(held) : held));

            assertThat(newsroom.visit(source)
                            .send("another", List.of(FILE), QUIET)
                            .items())
                    .doesNotContain(files);
        }
    }

    @Test
    void aDeletionDoesNotTakeTheFilesOfASecondProgramThatJoinedTheUpload(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            sendAndDie(newsroom, source, "tip");
            newsroom.sync(ada);
            StoredLetter first = ada.inbox().letters(source.thread().id()).getFirst();
            ada.delete(source.thread().id());
            beginDeleting(newsroom, first);

            // What the hosts answered while the first program was still sending.
            SourceSession second = newsroom.visit(source);
            for (int host = 1; host <= 2; host++) {
                var early = new AtomicBoolean(true);
                newsroom.tamper(
                        host,
                        (request, honest) -> request instanceof Request.Check && early.getAndSet(false)
                                ? Wire.holdings(honest, held -> held.isDeleted() ? held : partOf(held))
                                : honest);
            }
            assertThat(second.send("again", List.of(FILE), QUIET).copies()).isEqualTo(2);
            newsroom.dial().delete(requireNonNull(first.letter().files()).tombstone());
            assertThat(newsroom.sync(ada)).isEmpty();
        }
    }

    /** The second program has made all its checks, and its letter comes just before the desk's tombstone of the files. */
    @Test
    void aTipThatComesAfterTheDesksLastFetchIsNotCalledSent(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            SourceSession second = joinUpload(newsroom, ada, source);
            ItemId files = requireNonNull(ada.inbox()
                            .letters(source.thread().id())
                            .getFirst()
                            .letter()
                            .files())
                    .item(newsroom.invitation.newsroom());
            var letterReady = new CompletableFuture<Void>();
            var deskHasFetched = new CompletableFuture<Void>();
            var told = new CompletableFuture<String>();
            newsroom.network.tap = (_, _, bytes) -> {
                Request request = newsroom.parse(bytes);
                if (Wire.writesLetter(request)) {
                    letterReady.complete(null);
                    deskHasFetched.join();
                } else if (Wire.deletes(newsroom, request, files)) {
                    deskHasFetched.complete(null);
                    told.join();
                }
            };
            Thread.startVirtualThread(() ->
                    told.complete(String.valueOf(catchThrowable(() -> second.send("again", List.of(FILE), QUIET)))));
            letterReady.get();
            newsroom.connect(ada).delete(List.of(source.thread().id()));
            assertThat(told.get()).contains("perhaps without its files");

            assertThat(second.send("again", List.of(FILE), QUIET).items()).doesNotContain(files);
            newsroom.sync(ada);
            assertThat(ada.attachments()
                            .has(
                                    ada.inbox()
                                            .letters(source.thread().id())
                                            .getLast()
                                            .letter(),
                                    0))
                    .isTrue();
        }
    }

    @Test
    void aTipThatComesJustBeforeTheDesksNoticeKeepsItsFiles(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            SourceSession second = joinUpload(newsroom, ada, source);
            var deleting = new CompletableFuture<Void>();
            var sent = new CompletableFuture<Void>();
            RpcTransport desk = newsroom.network.join();
            newsroom.network.tap = (from, _, request) -> {
                if (!from.equals(desk.address()) || !Wire.writes(newsroom.parse(request), NewsroomRecord.Kind.DELETION))
                    return;
                deleting.complete(null);
                sent.join();
            };
            var exchange = new HostSync(ada, new HostGroup(desk, newsroom.invitation));
            var deletion = new FutureTask<>(
                    () -> exchange.delete(List.of(source.thread().id())));
            Thread.startVirtualThread(deletion);
            deleting.get();
            try {
                assertThat(second.send("again", List.of(FILE), QUIET).copies()).isEqualTo(2);
            } finally {
                sent.complete(null);
            }
            deletion.get();

            assertThat(newsroom.sync(ada)).isEmpty();
            assertThat(FakeNewsroom.attachment(ada, source)).isEqualTo(FILE.bytes());
        }
    }

    @Test
    void anUploadResumesAndArrivesOnceThoughTheHostWithItsLetterIsSilent(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            Wire.leaveOneWriter(newsroom, 2);
            FakeTransports.Tap onlyFirst = newsroom.network.tap;
            var letterSealed = new AtomicBoolean();
            newsroom.network.tap = (from, to, request) -> {
                if (Wire.writesLetter(newsroom.parse(request)) && !letterSealed.get()) {
                    assertThatCode(newsroom::awaitCaughtUp).doesNotThrowAnyException();
                    letterSealed.set(true);
                }
                if (letterSealed.get()) onlyFirst.on(from, to, request);
            };
            sendAndDie(newsroom, source, "tip");
            newsroom.stop(1);
            var chunks = new AtomicInteger();
            newsroom.network.tap = (_, _, request) -> {
                if (newsroom.parse(request) instanceof Request.PutChunk) chunks.incrementAndGet();
            };

            assertThat(newsroom.send(source, "tip", FILE)).isEqualTo(2);

            assertThat(chunks).hasValue(0);
            newsroom.start(1);
            newsroom.awaitCaughtUp();
            newsroom.sync(ada);
            assertThat(FakeNewsroom.texts(ada)).containsExactly("tip");
            assertThat(FakeNewsroom.attachment(ada, source)).isEqualTo(FILE.bytes());
            assertThat(newsroom.connect(ada).delete(List.of(source.thread().id())))
                    .isTrue();
            assertThat(newsroom.visit(source).read().tipsStored()).isZero();
        }
    }

    /** The second tip is always on a disk, but never on the one that the desk is reading. */
    @Test
    void aTipThatMovesBetweenHostsDuringTheDesksLastFetchKeepsItsFiles(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            SourceSession second = joinUpload(newsroom, ada, source);
            newsroom.awaitCaughtUp();
            List<Address> hosts = newsroom.invitation.hosts();
            RpcTransport desk = newsroom.network.join();
            var deleting = new CompletableFuture<Void>();
            var sent = new CompletableFuture<Void>();
            var listing = new CompletableFuture<Void>();
            var moved = new CompletableFuture<Void>();
            var disksAreLost = new AtomicBoolean();
            newsroom.network.tap = (from, to, bytes) -> {
                Request request = newsroom.parse(bytes);
                if (!from.equals(desk.address())) {
                    if (!disksAreLost.get() && (from.equals(hosts.get(2)) || to.equals(hosts.get(2))))
                        throw new IOException("cut");
                } else if (Wire.writes(request, NewsroomRecord.Kind.DELETION)) {
                    deleting.complete(null);
                    sent.join();
                } else if (Wire.listsLetters(request) && sent.isDone() && to.equals(hosts.get(1))) {
                    listing.complete(null);
                    moved.join();
                }
            };
            var exchange = new HostSync(ada, new HostGroup(desk, newsroom.invitation));
            var deletion = new FutureTask<>(
                    () -> exchange.delete(List.of(source.thread().id())));
            Thread.startVirtualThread(deletion);
            deleting.get();
            SourceSession.Sent tip = second.send("again", List.of(FILE), QUIET);
            assertThat(tip.copies()).isEqualTo(2);
            disksAreLost.set(true);
            Wire.loseDisks(newsroom, 1);
            sent.complete(null);
            // The desk gives up without a listing if this machine is slow.
            Polling.await("the desk", () -> listing.isDone() || deletion.isDone());
            newsroom.awaitState(1, Standing.State.SERVING);
            Wire.loseDisks(newsroom, 2);
            moved.complete(null);
            deletion.get();

            newsroom.network.tap = (_, _, _) -> {};
            newsroom.awaitCaughtUp();
            newsroom.sync(ada);
            assertThat(newsroom.dial().missingAmong(tip.items())).hasValue(Set.of());
        }
    }

    @Test
    void aTipArrivesOnceThoughAllOfItsUploadIsOnASilentHost(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            for (int silent : List.of(2, 1)) {
                Wire.leaveOneWriter(newsroom, silent);
                sendAndDie(newsroom, source, "tip");
            }
            newsroom.network.tap = (_, _, _) -> {};
            newsroom.awaitCaughtUp();
            newsroom.sync(ada);
            assertThat(FakeNewsroom.texts(ada)).containsExactly("tip");
            assertThat(ada.inbox().threads().getFirst().unread()).isOne();

            assertThat(newsroom.connect(ada).delete(List.of(source.thread().id())))
                    .isTrue();
            assertThat(newsroom.visit(source).read().tipsStored()).isZero();
        }
    }

    @Test
    void alsoIfTheSourceWroteSomethingElseInBetween(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            JournalistStore ada = newsroom.hire("Ada");
            sendAgainAfterSomethingElse(newsroom, ada);

            assertThat(FakeNewsroom.texts(ada)).containsExactlyInAnyOrder("tip", "something else", "last");
        }
    }

    @Test
    void butThenNothingIsLostOrCalledMissing(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = sendAgainAfterSomethingElse(newsroom, ada);

            assertThat(FakeNewsroom.texts(ada))
                    .containsOnly("tip", "something else", "last")
                    .containsOnlyOnce("something else", "last")
                    .hasSizeLessThanOrEqualTo(4)
                    .endsWith("last");
            assertThat(Export.write(ada, source.thread().id(), root.resolve("saved")))
                    .noneMatch(Export.Saved::afterGap);
            assertThat(ada.inbox().threads().getFirst().unread()).isZero();
        }
    }

    @Test
    void aCorrectedFileOfTheSameNameAndLengthIsNoRepeat(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = sendOnlyToTheFirstHost(newsroom);
            byte[] corrected = FILE.bytes().clone();
            corrected[0]++;
            newsroom.send(source, "tip", new InMemory(FILE.name(), corrected));
            newsroom.network.tap = (_, _, _) -> {};
            newsroom.awaitCaughtUp();
            newsroom.sync(ada);
            assertThat(FakeNewsroom.texts(ada)).containsExactly("tip", "tip");
        }
    }

    @Test
    void norIsATipThatIsMeantToBeSentTwice(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            for (int times = 0; times < 2; times++) newsroom.send(source, "tip", FILE);
            newsroom.sync(ada);
            assertThat(FakeNewsroom.texts(ada)).containsExactly("tip", "tip");
        }
    }

    @Test
    void alsoAfterAColleagueHasDeletedTheThreadAndItsNumbersHaveStartedAgain(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            JournalistStore ben = newsroom.hire("Ben");
            SourceKeys source = newsroom.newSource();
            newsroom.send(source, "hello");
            newsroom.sync(ada);
            newsroom.sync(ben);
            ben.inbox().onListed(ben.inbox().threads());
            assertThat(newsroom.connect(ben).delete(List.of(source.thread().id())))
                    .isTrue();
            for (int times = 0; times < 2; times++) newsroom.send(source, "tip", FILE);
            newsroom.sync(ada);
            assertThat(FakeNewsroom.texts(ada)).containsExactly("hello", "tip", "tip");
        }
    }

    @Test
    void aSourceWhoChangesTheirMindTwiceHasTheLastWordShown(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = sendOnlyToTheFirstHost(newsroom);
            newsroom.send(source, "publish", FILE);
            newsroom.network.tap = (_, _, _) -> {};
            newsroom.awaitCaughtUp();
            newsroom.sync(ada);
            newsroom.send(source, "stop");
            newsroom.send(source, "publish", FILE);
            newsroom.sync(ada);
            assertThat(FakeNewsroom.texts(ada)).hasSize(4).endsWith("stop", "publish");
        }
    }

    @Test
    void aLastWordIsShownThoughItsFirstCopyWasOnASilentHost(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            Wire.leaveOneWriter(newsroom, 2);
            newsroom.send(source, "stop", FILE);
            Wire.leaveOneWriter(newsroom, 1);
            newsroom.send(source, "publish");
            newsroom.network.tap = (_, _, _) -> {};
            newsroom.awaitCaughtUp();
            newsroom.sync(ada);
            assertThat(FakeNewsroom.texts(ada)).containsExactlyInAnyOrder("stop", "publish");

            newsroom.send(source, "stop", FILE);
            newsroom.sync(ada);
            assertThat(FakeNewsroom.texts(ada)).hasSize(3).endsWith("stop");
        }
    }

    @Test
    void aTipArrivesOnceThoughTwoOthersWereWrittenBeforeItWasSentAgain(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = sendOnlyToTheFirstHost(newsroom);
            newsroom.send(source, "one");
            newsroom.send(source, "two");
            newsroom.send(source, "tip", FILE);
            newsroom.network.tap = (_, _, _) -> {};
            newsroom.awaitCaughtUp();
            newsroom.sync(ada);
            assertThat(FakeNewsroom.texts(ada)).containsExactlyInAnyOrder("tip", "one", "two");
        }
    }

    @Test
    void aRepeatThatIsTheLastWordIsShownLastAndAsNew(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            Wire.leaveOneWriter(newsroom, 2);
            newsroom.send(source, "stop", FILE);
            newsroom.sync(ada);
            Wire.leaveOneWriter(newsroom, 1);
            newsroom.send(source, "publish");
            newsroom.sync(ada);
            transcript(ada, source, root.resolve("before"));
            newsroom.send(source, "stop", FILE);
            newsroom.sync(ada);

            assertThat(FakeNewsroom.texts(ada)).containsExactly("publish", "stop");
            assertThat(ada.inbox().threads().getFirst().unread()).isOne();
            assertThat(transcript(ada, source, root.resolve("after")))
                    .contains("sent this message 2 times", Text.of("desk_repeated_first", 1));
            assertThat(root.resolve("after").resolve(FILE.name())).hasBinaryContent(FILE.bytes());
            assertThat(ada.inbox().threads().getFirst().unread()).isZero();
        }
    }

    /** Nothing shows whether the repeat came before or after the tip that was on the silent host with the first. */
    @Test
    void aRepeatWithTheNumberOfTheFirstIsNotHiddenBehindALaterTip(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            Wire.leaveOneWriter(newsroom, 2);
            newsroom.send(source, "stop", FILE);
            newsroom.send(source, "publish");
            newsroom.sync(ada);
            transcript(ada, source, root.resolve("before"));
            Wire.leaveOneWriter(newsroom, 1);
            newsroom.send(source, "stop", FILE);
            newsroom.sync(ada);

            assertThat(ada.inbox().threads().getFirst().unread()).isOne();
            assertThat(transcript(ada, source, root.resolve("after"))).contains("sent this message 2 times");
        }
    }

    @Test
    void aRepeatDoesNotJoinTwoTipsThatWereBothMeant(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = sendOnlyToTheFirstHost(newsroom);
            for (int times = 0; times < 2; times++) newsroom.send(source, "tip", FILE);
            newsroom.network.tap = (_, _, _) -> {};
            newsroom.awaitCaughtUp();
            newsroom.sync(ada);
            assertThat(FakeNewsroom.texts(ada)).containsExactly("tip", "tip");
        }
    }

    @Test
    void aTipThatIsMeantTwiceInOneVisitIsShownTwice(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceSession visit = newsroom.visit(newsroom.newSource());
            for (int times = 0; times < 2; times++) visit.send("tip", List.of(FILE), QUIET);
            newsroom.sync(ada);
            assertThat(FakeNewsroom.texts(ada)).containsExactly("tip", "tip");
        }
    }

    @Test
    void aTipThatWasStoredBeforeTheProgramWasKilledBecomesTheLastWordAgain(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            sendAndDie(newsroom, source, "stop");
            newsroom.send(source, "publish");
            newsroom.sync(ada);
            transcript(ada, source, root.resolve("before"));
            newsroom.send(source, "stop", FILE);

            newsroom.sync(ada);
            assertThat(FakeNewsroom.texts(ada)).containsExactly("publish", "stop");
            assertThat(ada.inbox().threads().getFirst().unread()).isOne();
            assertThat(transcript(ada, source, root.resolve("after"))).contains("sent this message 2 times");
            assertThat(root.resolve("after").resolve(FILE.name())).hasBinaryContent(FILE.bytes());
            assertThat(newsroom.visit(source).unfinished()).isEmpty();
        }
    }

    @Test
    void alsoIfTheOtherTipWasWrittenInTheSameVisit(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            sendAndDie(newsroom, source, "stop");
            SourceSession visit = newsroom.visit(source);
            visit.send("publish", List.of(), QUIET);
            visit.send("stop", List.of(FILE), QUIET);

            newsroom.sync(ada);
            assertThat(FakeNewsroom.texts(ada)).containsExactly("publish", "stop");
        }
    }

    @Test
    void alsoIfTheOtherTipIsOnASilentHost(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            sendAndDie(newsroom, source, "stop");
            Wire.leaveOneWriter(newsroom, 2);
            newsroom.send(source, "publish");
            newsroom.sync(ada);
            Wire.leaveOneWriter(newsroom, 1);
            newsroom.send(source, "stop", FILE);

            newsroom.sync(ada);
            assertThat(FakeNewsroom.texts(ada)).containsExactly("publish", "stop");
        }
    }

    @Test
    void alsoIfItHasBeenAnswered(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            sendAndDie(newsroom, source, "Yes");
            reply(newsroom, ada, source, "May we print it?");
            newsroom.send(source, "Yes", FILE);

            newsroom.sync(ada);
            assertThat(FakeNewsroom.texts(ada)).containsExactly("May we print it?", "Yes");
        }
    }

    @Test
    void alsoIfTheSourceHasDeletedThatAnswer(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            sendAndDie(newsroom, source, "Yes");
            reply(newsroom, ada, source, "May we print it?");
            SourceSession visit = newsroom.visit(source);
            visit.delete(visit.read().replies().getFirst());
            newsroom.send(source, "Yes", FILE);

            newsroom.sync(ada);
            assertThat(FakeNewsroom.texts(ada)).containsExactly("May we print it?", "Yes");
        }
    }

    @Test
    void aRepeatThatWasKilledTooIsNotSealedAThirdTime(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            sendAndDie(newsroom, source, "stop");
            newsroom.send(source, "publish");
            sendAndDie(newsroom, source, "stop");

            assertThat(newsroom.visit(source).send("stop", List.of(FILE), QUIET).describe())
                    .contains("had already arrived");
            newsroom.sync(ada);
            assertThat(FakeNewsroom.texts(ada)).containsExactly("publish", "stop");
        }
    }

    @Test
    void anEqualTipIsNewOnceTheFirstHasItsSecondReceipt(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            SourceSession visit = newsroom.visit(source);
            SourceSession.Sent first = sendWhileAHostIsAway(newsroom, visit, "Yes");
            assertThat(newsroom.network.withRealRetry(() -> visit.recount(first).copies()))
                    .isEqualTo(2);
            visit.send("Yes", List.of(), QUIET);

            newsroom.sync(ada);
            assertThat(FakeNewsroom.texts(ada)).containsExactly("Yes", "Yes");
        }
    }

    @Test
    void orOnceTheSourceHasSeenAnotherReply(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            newsroom.send(source, "tip");
            newsroom.sync(ada);
            SourceSession visit = newsroom.visit(source);
            sendWhileAHostIsAway(newsroom, visit, "Yes");
            newsroom.connect(ada).reply(source.thread().id(), "May we print it?");
            visit.read();
            visit.send("Yes", List.of(), QUIET);

            newsroom.sync(ada);
            assertThat(FakeNewsroom.texts(ada))
                    .containsOnlyOnce("May we print it?")
                    .hasSize(4)
                    .endsWith("Yes");
        }
    }

    @Test
    void untilThenTheSourceIsToldThatItHadAlreadyArrived(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            SourceSession visit = newsroom.visit(source);
            sendWhileAHostIsAway(newsroom, visit, "Yes");
            visit.read();

            assertThat(visit.send("Yes", List.of(), QUIET).describe()).contains("had already arrived");
            newsroom.sync(ada);
            assertThat(FakeNewsroom.texts(ada)).containsExactly("Yes");
        }
    }

    @Test
    void anEqualTipIsNewOnceATipThatSeemedToFailHasBeenAnswered(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            SourceSession visit = newsroom.visit(source);
            sendWithoutReceipts(newsroom, visit, "Yes");
            reply(newsroom, ada, source, "May we print it?");
            visit.read();
            visit.send("Yes", List.of(), QUIET);

            newsroom.sync(ada);
            assertThat(FakeNewsroom.texts(ada)).containsExactly("Yes", "May we print it?", "Yes");
        }
    }

    @Test
    void butAReplyToAnEarlierTipDoesNotDoubleIt(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            newsroom.send(source, "tip");
            SourceSession visit = newsroom.visit(source);
            reply(newsroom, ada, source, "Thank you");
            sendWithoutReceipts(newsroom, visit, "more");
            visit.read();
            visit.send("more", List.of(), QUIET);

            newsroom.sync(ada);
            assertThat(FakeNewsroom.texts(ada)).containsExactly("tip", "Thank you", "more");
        }
    }

    @Test
    void aTipThatMayHaveArrivedIsNotCalledUnsentThoughAnotherFailedInBetween(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            newsroom.hire("Ada");
            SourceSession visit = newsroom.visit(newsroom.newSource());
            sendWithoutReceipts(newsroom, visit, "tip");

            Wire.tamperWithAll(
                    newsroom,
                    (request, honest) ->
                            Wire.writesMail(request) ? Wire.refusal(honest, Refusal.Reason.QUOTA) : honest);

            assertThatThrownBy(() -> visit.send("tip", List.of(FILE), QUIET))
                    .hasMessageStartingWith(Text.of("problem_full"));
            assertThatThrownBy(() -> visit.send("tip", List.of(), QUIET))
                    .hasMessageStartingWith(Text.of("problem_not_sent_again"));
        }
    }

    @Test
    void norIsItDoubledThoughEveryHostRefusedAnotherInBetween(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceSession visit = newsroom.visit(newsroom.newSource());
            sendWithoutReceipts(newsroom, visit, "tip");
            sendAndBeRefused(newsroom, visit, "other");
            visit.send("tip", List.of(), QUIET);

            newsroom.sync(ada);
            assertThat(FakeNewsroom.texts(ada)).containsOnlyOnce("tip");
        }
    }

    @Test
    void butAReplySettlesItThoughAnotherWasRefusedInBetween(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            SourceSession visit = newsroom.visit(source);
            sendWhileAHostIsAway(newsroom, visit, "Yes");
            reply(newsroom, ada, source, "May we print it?");
            sendAndBeRefused(newsroom, visit, "other");
            visit.read();
            visit.send("Yes", List.of(), QUIET);

            newsroom.sync(ada);
            assertThat(FakeNewsroom.texts(ada)).startsWith("Yes").endsWith("Yes");
        }
    }

    @Test
    void aTipWithFilesAndOneReceiptIsNotDoubledAfterAnotherUploadFailed(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceSession visit = newsroom.visit(newsroom.newSource());
            Wire.leaveOneWriter(newsroom, 2);
            assertThat(visit.send("tip", List.of(FILE), QUIET).copies()).isOne();
            Wire.heal(newsroom);
            newsroom.awaitCaughtUp();

            Wire.tamperWithAll(
                    newsroom,
                    (request, honest) -> Wire.writes(request, NewsroomRecord.Kind.FILES)
                            ? Wire.refusal(honest, Refusal.Reason.QUOTA)
                            : honest);
            assertThatThrownBy(() -> visit.send("other", List.of(InMemory.random("b", 1_000)), QUIET))
                    .hasMessageContaining("no room for these files");
            Wire.stopTampering(newsroom);
            assertThat(visit.send("tip", List.of(FILE), QUIET).copies()).isEqualTo(2);

            newsroom.sync(ada);
            assertThat(FakeNewsroom.texts(ada)).containsExactly("tip");
        }
    }

    @Test
    void aTipWithoutAReceiptStaysBeforeTheNextThoughItArrivesLater(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceSession visit = newsroom.visit(newsroom.newSource());
            Wire.leaveOneWriter(newsroom, 2);
            sendWithoutReceipts(newsroom, visit, "publish");
            Wire.leaveOneWriter(newsroom, 1);
            sendWithoutReceipts(newsroom, visit, "wait");
            visit.send("stop", List.of(), QUIET);

            syncBeforeAndAfterTheCutHeals(newsroom, ada);
            assertThat(FakeNewsroom.texts(ada)).containsExactly("publish", "wait", "stop");
        }
    }

    /** The first tip is confirmed by hosts 1 and 3, so any two have it. */
    @Test
    void soDoesATipThatALaterVisitCouldNotSee(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            newsroom.cutOff(2);
            newsroom.send(source, "publish");
            newsroom.cutOff(1);
            newsroom.send(source, "stop");

            syncBeforeAndAfterTheCutHeals(newsroom, ada);

            assertThat(FakeNewsroom.texts(ada)).containsExactly("publish", "stop");
            assertThat(transcript(ada, source, root.resolve("saved"))).doesNotContain(UNCERTAIN);
        }
    }

    @Test
    void orTheDoubtIsShownThoughTheirNumbersDiffer(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            SourceSession visit = newsroom.visit(source);
            visit.send("hello", List.of(), QUIET);
            newsroom.sync(ada);
            newsroom.connect(ada).delete(List.of(source.thread().id()));
            Wire.leaveOneWriter(newsroom, 2);
            visit.send("publish", List.of(), QUIET);
            Wire.leaveOneWriter(newsroom, 1);
            newsroom.send(source, "stop");

            syncBeforeAndAfterTheCutHeals(newsroom, ada);
            assertThat(transcript(ada, source, root.resolve("saved")))
                    .containsPattern("(?s)publish.*stop|" + Pattern.quote(UNCERTAIN));
        }
    }

    @Test
    void soItIsIfThePageHadOnlyReadTheDeletedTip(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            newsroom.send(source, "hello");
            SourceSession visit = newsroom.visit(source);
            newsroom.sync(ada);
            newsroom.connect(ada).delete(List.of(source.thread().id()));
            Wire.leaveOneWriter(newsroom, 2);
            visit.send("publish", List.of(), QUIET);
            Wire.leaveOneWriter(newsroom, 1);
            newsroom.send(source, "stop");

            syncBeforeAndAfterTheCutHeals(newsroom, ada);
            assertThat(transcript(ada, source, root.resolve("saved")))
                    .contains("publish\n" + UNCERTAIN, "stop\n" + UNCERTAIN);
        }
    }

    @Test
    void theOrderOfVisitsThatSawEachOtherIsNotDoubted(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            newsroom.send(source, "plain");
            newsroom.send(source, "with a file", FILE);
            newsroom.send(source, "with another", InMemory.random("b", 100));
            reply(newsroom, ada, source, "thanks");
            sendAndDie(newsroom, source, "unfinished");
            newsroom.send(source, "plain again");
            SourceSession visit = newsroom.visit(source);
            visit.send("first", List.of(), QUIET);
            visit.read();
            visit.send("second", List.of(), QUIET);

            newsroom.sync(ada);
            assertThat(transcript(ada, source, root.resolve("saved"))).doesNotContain(UNCERTAIN);
        }
    }

    @Test
    void norIsThatOfATipWhichFollowsADeletion(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            JournalistStore ben = newsroom.hire("Ben");
            SourceKeys source = newsroom.newSource();
            newsroom.send(source, "publish");
            newsroom.sync(ada);
            newsroom.sync(ben);
            assertThat(newsroom.connect(ben).delete(List.of(source.thread().id())))
                    .isTrue();

            newsroom.send(source, "stop");
            newsroom.sync(ada);

            assertThat(ada.inbox().letters(source.thread().id()))
                    .map(tip -> tip.letter().number())
                    .containsExactly(0, 1);
            assertThat(transcript(ada, source, root.resolve("saved"))).doesNotContain(UNCERTAIN);
        }
    }

    @Test
    void theOrderOfOneVisitsTipsIsNotDoubtedNorChangedByADeletion(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            JournalistStore ada = newsroom.hire("Ada");
            JournalistStore ben = newsroom.hire("Ben");
            SourceKeys source = newsroom.newSource();
            SourceSession visit = overtakeATipWithoutAReceipt(newsroom, source, ada);
            visit.send("thanks", List.of(), QUIET);
            newsroom.sync(ada);
            assertThat(transcript(ada, source, root.resolve("saved"))).doesNotContain(UNCERTAIN);

            newsroom.sync(ben);
            newsroom.connect(ben).delete(List.of(source.thread().id()));
            newsroom.sync(ada);
            assertThat(FakeNewsroom.texts(ada)).containsExactly("publish", "stop", "thanks");
        }
    }

    @Test
    void theInboxDoesNotShowATipThatArrivedLateAsTheLatest(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            JournalistStore ada = newsroom.hire("Ada");
            overtakeATipWithoutAReceipt(newsroom, newsroom.newSource(), ada);

            assertThat(ada.inbox().threads().getFirst().preview()).isEqualTo("stop");
        }
    }

    @Test
    void aReplyToATipWithoutAReceiptStaysBeforeTheNextTip(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            SourceSession visit = newsroom.visit(source);
            sendWithoutReceipts(newsroom, visit, "publish");
            reply(newsroom, ada, source, "We will");
            visit.send("stop", List.of(), QUIET);
            newsroom.sync(ada);
            assertThat(ada.inbox().threads().getFirst().answered()).isFalse();

            reply(newsroom, ada, source, "We will not");
            assertThat(FakeNewsroom.texts(ada)).containsExactly("publish", "We will", "stop", "We will not");
        }
    }

    @Test
    void theOrderOfTipsFromVisitsThatCouldNotSeeEachOtherIsShownAsUnknown(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            newsroom.send(source, "hello");
            Wire.leaveOneWriter(newsroom, 2);
            newsroom.send(source, "publish");
            newsroom.send(source, "today");
            Wire.leaveOneWriter(newsroom, 1);
            newsroom.send(source, "stop");

            syncBeforeAndAfterTheCutHeals(newsroom, ada);
            assertThat(transcript(ada, source, root.resolve("saved")))
                    .contains("publish\n" + UNCERTAIN, "today\n" + UNCERTAIN, "stop\n" + UNCERTAIN)
                    .doesNotContain("hello\n" + UNCERTAIN);
        }
    }

    @Test
    void aFileThatChangesBeforeItIsEncryptedIsNotSentAsWhatItWas(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            newsroom.hire("Ada");
            var file = new InMemory("a", FILE.bytes().clone());
            var changed = new AtomicBoolean();
            Upload.ProgressListener editor = (stage, bytes, _) -> {
                if (stage == Upload.Stage.PREPARING && bytes > 0 && !changed.getAndSet(true)) file.bytes()[0]++;
            };
            SourceSession visit = newsroom.visit(newsroom.newSource());
            assertThatThrownBy(() -> visit.send("tip", List.of(file), editor))
                    .hasMessageStartingWith(Text.of("problem_changed"));
        }
    }

    @Test
    void theFilesOfARepeatServeIfTheFirstAreLost(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            Wire.leaveOneWriter(newsroom, 2);
            sendAndDie(newsroom, source, "tip");
            newsroom.connect(ada).sync();
            newsroom.stop(1);
            Disks.wipe(newsroom.disk(1));
            newsroom.network.tap = (_, _, _) -> {};
            newsroom.start(1);
            newsroom.awaitCaughtUp();
            assertThat(newsroom.send(source, "tip", FILE)).isEqualTo(2);

            assertThat(newsroom.sync(ada)).isEmpty();
            assertThat(FakeNewsroom.texts(ada)).containsExactly("tip");
            assertThat(FakeNewsroom.attachment(ada, source)).isEqualTo(FILE.bytes());
        }
    }

    /** This marks the thread as read. */
    private static String transcript(JournalistStore desk, SourceKeys source, Path folder) throws Exception {
        Export.write(desk, source.thread().id(), folder);
        return Files.readString(folder.resolve(Export.TRANSCRIPT));
    }

    /** The program is stopped, and then that host is cut off. */
    private static SourceKeys sendOnlyToTheFirstHost(FakeNewsroom newsroom) throws Exception {
        SourceKeys source = newsroom.newSource();
        Wire.leaveOneWriter(newsroom, 2);
        sendAndDie(newsroom, source, "tip");
        Wire.leaveOneWriter(newsroom, 1);
        return source;
    }

    private static SourceKeys sendAgainAfterSomethingElse(FakeNewsroom newsroom, JournalistStore desk)
            throws Exception {
        SourceKeys source = sendOnlyToTheFirstHost(newsroom);
        newsroom.send(source, "something else");
        newsroom.send(source, "tip", FILE);
        newsroom.send(source, "last");
        newsroom.network.tap = (_, _, _) -> {};
        newsroom.awaitCaughtUp();
        newsroom.sync(desk);
        return source;
    }

    private static SourceSession.Sent sendWhileAHostIsAway(FakeNewsroom newsroom, SourceSession visit, String text)
            throws Exception {
        Wire.leaveOneWriter(newsroom, 2);
        SourceSession.Sent sent = visit.send(text, List.of(), QUIET);
        assertThat(sent.copies()).isOne();
        Wire.heal(newsroom);
        newsroom.awaitCaughtUp();
        return sent;
    }

    /** Both hosts store the tip, and say that they could not. */
    private static void sendWithoutReceipts(FakeNewsroom newsroom, SourceSession visit, String text) throws Exception {
        var failed = Response.Declined.as(Refusal.Reason.FAILING);
        Wire.tamperWithAll(newsroom, (request, honest) -> Wire.writesMail(request) ? failed : honest);
        assertThatThrownBy(() -> visit.send(text, List.of(), QUIET)).hasMessageContaining("may have arrived");
        Wire.stopTampering(newsroom);
    }

    private static void sendAndBeRefused(FakeNewsroom newsroom, SourceSession visit, String text) throws Exception {

        Wire.tamperWithAll(
                newsroom,
                (request, honest) -> Wire.writesMail(request) ? Wire.refusal(honest, Refusal.Reason.QUOTA) : honest);
        assertThatThrownBy(() -> visit.send(text, List.of(), QUIET)).hasMessageStartingWith(Text.of("problem_full"));
        Wire.stopTampering(newsroom);
    }

    private static void reply(FakeNewsroom newsroom, JournalistStore desk, SourceKeys source, String text)
            throws Exception {
        newsroom.sync(desk);
        assertThat(newsroom.connect(desk).reply(source.thread().id(), text)).isEqualTo(2);
    }

    /** The desk gets "stop" before "publish". */
    private static SourceSession overtakeATipWithoutAReceipt(
            FakeNewsroom newsroom, SourceKeys source, JournalistStore desk) throws Exception {
        SourceSession visit = newsroom.visit(source);
        Wire.leaveOneWriter(newsroom, 2);
        sendWithoutReceipts(newsroom, visit, "publish");
        Wire.leaveOneWriter(newsroom, 1);
        visit.send("stop", List.of(), QUIET);
        syncBeforeAndAfterTheCutHeals(newsroom, desk);
        return visit;
    }

    private static void syncBeforeAndAfterTheCutHeals(FakeNewsroom newsroom, JournalistStore desk) throws Exception {
        newsroom.sync(desk);
        newsroom.network.tap = (_, _, _) -> {};
        newsroom.awaitCaughtUp();
        newsroom.sync(desk);
    }

    /** A visit that knows the note and not the letter, as one does that began while another program was sending. */
    private static SourceSession joinUpload(FakeNewsroom newsroom, JournalistStore desk, SourceKeys source)
            throws Exception {
        sendAndDie(newsroom, source, "tip");
        newsroom.sync(desk);
        ItemId letter = desk.inbox().letters(source.thread().id()).getFirst().id();
        Wire.tamperWithAll(newsroom, (_, honest) -> Wire.without(newsroom, letter, honest));
        SourceSession visit = newsroom.visit(source);
        Wire.stopTampering(newsroom);
        return visit;
    }

    /** What a desk has sent by the time of its last fetch. */
    private static void beginDeleting(FakeNewsroom newsroom, StoredLetter tip) {
        Tombstone notice = requireNonNull(tip.letter().files()).tombstone().notice();
        assertThat(newsroom.dial().delete(List.of(tip.tombstone(), notice))).hasSize(2);
    }

    private static Holding partOf(Holding held) {
        return new Holding(held.id(), 0, 1, false, held.keepsChunksUntil(), Optional.empty());
    }

    private static void sendAndDie(FakeNewsroom newsroom, SourceKeys source, String text) throws Problem {
        SourceSession killed = newsroom.visit(source);
        assertThatThrownBy(() -> killed.send(text, List.of(FILE), QUIET, _ -> {
                    throw Text.problem("stopped");
                }))
                .hasMessageStartingWith(Text.of("problem_stopped"));
    }
}
