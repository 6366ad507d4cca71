package org.hollowmere.newsroom;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.hollowmere.newsroom.FakeNewsroom.InMemory;
import org.hollowmere.newsroom.format.SourceKeys;
import org.hollowmere.newsroom.journalist.JournalistStore;
import org.hollowmere.newsroom.rpc.Upload;
import org.hollowmere.newsroom.source.SourceSession;
import org.hollowmere.newsroom.source.SourceThread;
import org.hollowmere.store.protocol.Request;
import org.hollowmere.store.record.RecordId;
import org.hollowmere.text.Text;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Days pass between the start of an upload and the sealing of its letter. The files must last as long as the letter. */
@Execution(ExecutionMode.CONCURRENT)
@Tag("slow")
class SleptUploadTest {
    /** It has one chunk. */
    private static final InMemory FILE = InMemory.random("a", 1000);

    private static final Upload.ProgressListener QUIET = Upload.ProgressListener.NONE;

    private final FakeNewsroom newsroom;
    private final JournalistStore ada;
    private final SourceKeys source;

    SleptUploadTest(@TempDir Path root) throws Exception {
        newsroom = new FakeNewsroom(root, 3);
        newsroom.admin.renew(1000, 30);
        ada = newsroom.hire("Ada");
        source = newsroom.newSource();
    }

    @AfterEach
    void stop() throws Exception {
        newsroom.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 5, 20})
    void aTipThatNoDeskHasFetchedKeepsItsFiles(int days) throws Exception {
        sleepInUploads(days, 1);
        newsroom.confirm(source, "tip", FILE);

        moveTo(70);
        newsroom.sync(ada);
        assertThat(FakeNewsroom.texts(ada)).containsExactly("tip");
        assertThat(FakeNewsroom.attachment(ada, source)).isEqualTo(FILE.bytes());
    }

    @Test
    void soDoesOneThatWasResumedOnItsThirdDayAndTookTwoMore() throws Exception {
        assertThatThrownBy(() -> newsroom.visit(source).send("tip", List.of(FILE), QUIET, _ -> {
                    throw Text.problem("stopped");
                }))
                .hasMessageStartingWith(Text.of("problem_stopped"));
        int firstDay = newsroom.dial().dayForWriting();
        newsroom.send(source, "something else");
        newsroom.sync(ada);
        moveTo(3);
        newsroom.visit(source).send("tip", List.of(FILE), (stage, _, _) -> {
            if (stage == Upload.Stage.PREPARING) newsroom.network.daysAhead = 5;
        });

        assertThat(newsroom.sync(ada)).isEmpty();
        assertThat(ada.inbox().letters(source.thread().id()))
                .filteredOn(stored -> stored.letter().day() > firstDay + 2)
                .singleElement()
                .satisfies(stored -> assertThat(
                                requireNonNull(stored.letter().files()).key().day())
                        .isEqualTo(stored.letter().day()));
    }

    /** A desk takes a letter for junk if its files are dated after it. */
    @Test
    void aTipIsReadableThoughTheDateWasPutBackDuringItsUpload() throws Exception {
        moveTo(3);
        sleepInUploads(-3, 1);
        newsroom.confirm(source, "tip", FILE);

        moveTo(3);
        newsroom.sync(ada);
        assertThat(FakeNewsroom.attachment(ada, source)).isEqualTo(FILE.bytes());
    }

    @Test
    void anUploadThatTakesTooLongTwiceSendsNoLetter() throws Exception {
        sleepInUploads(5, 2);
        SourceSession visit = newsroom.visit(source);
        assertThatThrownBy(() -> visit.send("tip", List.of(FILE), QUIET))
                .hasMessageStartingWith(Text.of("problem_upload_too_slow"));

        assertThat(visit.send("tip", List.of(FILE), QUIET).isConfirmed()).isTrue();
        moveTo(70);
        newsroom.sync(ada);
        assertThat(FakeNewsroom.texts(ada)).containsExactly("tip");
        assertThat(FakeNewsroom.attachment(ada, source)).isEqualTo(FILE.bytes());
    }

    @Test
    void aReplysFilesLastAsLongAsItsText() throws Exception {
        newsroom.send(source, "tip");
        newsroom.sync(ada);
        sleepInUploads(20, 1);
        assertThat(newsroom.connect(ada).reply(source.thread().id(), "reply", List.of(FILE), QUIET))
                .isEqualTo(2);
        newsroom.sync(ada);

        moveTo(49);
        SourceSession visit = newsroom.visit(source);
        SourceThread.Reply reply = visit.read().replies().getFirst();
        var saved = new ByteArrayOutputStream();
        assertThat(visit.copyFile(reply, 0, saved)).isTrue();
        assertThat(saved.toByteArray()).isEqualTo(FILE.bytes());
    }

    /** The days pass when the directory is first read after each of that many uploads. */
    private void sleepInUploads(int days, int uploads) {
        var begun = ConcurrentHashMap.<RecordId>newKeySet();
        var slept = new AtomicInteger();
        int before = newsroom.network.daysAhead;
        newsroom.network.tap = (_, _, bytes) -> {
            Request request = newsroom.parse(bytes);
            if (request instanceof Request.PutChunk chunk) begun.add(chunk.id());
            int due = Math.min(uploads, begun.size());
            if (Wire.readsDirectory(request) && slept.compareAndSet(due - 1, due))
                newsroom.network.daysAhead = before + due * days;
        };
    }

    private void moveTo(int daysAhead) throws Exception {
        newsroom.awaitCaughtUp();
        newsroom.network.daysAhead = daysAhead;
        for (int host = 1; host <= 3; host++) newsroom.host(host).store().expire();
    }
}
