package org.hollowmere.newsroom;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.newsroom.FakeNewsroom.InMemory;
import org.hollowmere.newsroom.format.Item;
import org.hollowmere.newsroom.format.ItemId;
import org.hollowmere.newsroom.format.ResumeNote;
import org.hollowmere.newsroom.format.SourceKeys;
import org.hollowmere.newsroom.journalist.JournalistStore;
import org.hollowmere.newsroom.journalist.StoredLetter;
import org.hollowmere.newsroom.protocol.Request;
import org.hollowmere.newsroom.protocol.Response;
import org.hollowmere.newsroom.rpc.Upload;
import org.hollowmere.newsroom.source.SourceSession;
import org.hollowmere.newsroom.text.Text;
import org.hollowmere.node.problem.Problem;
import org.hollowmere.testing.Disks;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A source who does as a failure advises has the tip arrive once, with its files. */
@Execution(ExecutionMode.CONCURRENT)
@Tag("slow")
class SendingAgainTest {
    private static final Upload.ProgressListener QUIET = Upload.ProgressListener.NONE;
    private static final InMemory FILE = InMemory.random("a", 300_000);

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
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            newsroom.stop(2);
            var first = new AtomicBoolean(true);
            newsroom.network.tap = (_, _, request) -> {
                if (!(newsroom.parse(request) instanceof Request.Put put)
                        || put.item().header().kind() != Item.Kind.LETTER
                        || !first.getAndSet(false)) return;
                try {
                    newsroom.stop(1);
                    Disks.wipe(newsroom.disk(1));
                    newsroom.start(1);
                } catch (Malformed e) {
                    throw new IOException(e);
                }
            };
            assertThat(newsroom.send(source, "tip", FILE)).isOne();
            newsroom.start(2);
            newsroom.awaitCaughtUp();
            newsroom.sync(ada);
            assertThat(FakeNewsroom.attachment(ada, source)).isEqualTo(FILE.bytes());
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
                        (request, honest) -> request instanceof Request.Put put
                                        && put.item().header().kind() == Item.Kind.LETTER
                                ? new Response.Refused(Response.Refusal.STORAGE_FAILED)
                                : honest);
            }
            assertThatThrownBy(() -> visit.send("tip", List.of(FILE), QUIET)).hasMessageContaining("may have arrived");
            for (int host = 1; host <= 2; host++) newsroom.tamper(host, (_, honest) -> honest);
            newsroom.network.daysAhead = ResumeNote.LIFETIME_DAYS;

            assertThat(visit.send("tip", List.of(FILE), QUIET).copies()).isEqualTo(2);
            newsroom.sync(ada);
            assertThat(FakeNewsroom.texts(ada)).containsExactly("tip");
        }
    }

    @Test
    void filesWhoseTombstoneIsOnASilentHostAreNotTakenUp(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            sendAndDie(newsroom, source, "tip");
            newsroom.sync(ada);
            StoredLetter first = ada.inbox().letters(source.thread().id()).getFirst();
            assertThat(newsroom.dial().delete(first.tombstone())).isTrue();
            newsroom.stop(2);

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
            assertThat(newsroom.dial().delete(first.tombstone())).isTrue();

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
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            sendAndDie(newsroom, source, "tip");
            newsroom.sync(ada);
            StoredLetter first = ada.inbox().letters(source.thread().id()).getFirst();
            ItemId files = requireNonNull(first.letter().files()).item(newsroom.invitation.newsroom());
            assertThat(newsroom.dial().delete(first.tombstone())).isTrue();
            newsroom.stop(2);
            newsroom.tamper(1, (request, honest) -> {
                boolean partial = request instanceof Request.GetProgress(var item) && item.equals(files);
                return partial ? new Response.Progress(1, null, 0) : honest;
            });

            assertThat(newsroom.visit(source)
                            .send("another", List.of(FILE), QUIET)
                            .items())
                    .doesNotContain(files);
        }
    }

    @Test
    @ExpectedToFail("Two programs that send one upload at once share its files")
    void aDeletionDoesNotTakeTheFilesOfASecondProgramThatJoinedTheUpload(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            sendAndDie(newsroom, source, "tip");
            newsroom.sync(ada);
            StoredLetter first = ada.inbox().letters(source.thread().id()).getFirst();
            ada.delete(source.thread().id());
            assertThat(newsroom.dial().delete(first.tombstone())).isTrue();

            // What the hosts answered while the first program was still sending.
            SourceSession second = newsroom.visit(source);
            for (int host = 1; host <= 2; host++) {
                var early = new AtomicBoolean(true);
                newsroom.tamper(
                        host,
                        (request, honest) -> request instanceof Request.GetProgress && early.getAndSet(false)
                                ? new Response.Progress(1, null, 0)
                                : honest);
            }
            assertThat(second.send("again", List.of(FILE), QUIET).copies()).isEqualTo(2);
            newsroom.dial().delete(requireNonNull(first.letter().files()).tombstone());
            assertThat(newsroom.sync(ada)).isEmpty();
        }
    }

    private static void sendAndDie(FakeNewsroom newsroom, SourceKeys source, String text) throws Problem {
        SourceSession killed = newsroom.visit(source);
        assertThatThrownBy(() -> killed.send(text, List.of(FILE), QUIET, _ -> {
                    throw Text.problem("stopped");
                }))
                .hasMessageStartingWith(Text.of("problem_stopped"));
    }
}
