package org.hollowmere.newsroom;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.hollowmere.newsroom.FakeNewsroom.InMemory;
import org.hollowmere.newsroom.format.SourceKeys;
import org.hollowmere.newsroom.format.ThreadId;
import org.hollowmere.newsroom.journalist.JournalistStore;
import org.hollowmere.newsroom.protocol.NewsroomRecord.Kind;
import org.hollowmere.newsroom.rpc.Upload;
import org.hollowmere.newsroom.source.ReplyExport;
import org.hollowmere.newsroom.source.SourceSession;
import org.hollowmere.newsroom.source.SourceThread;
import org.hollowmere.store.protocol.Request;
import org.hollowmere.text.Problem;
import org.hollowmere.text.Text;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** What is deleted leaves every host that answers, whatever the others do and whatever the date. */
@Execution(ExecutionMode.CONCURRENT)
@Tag("slow")
class DeletionTest {
    private static final InMemory FILE = InMemory.random("a", 1000);

    private final Path root;
    private final FakeNewsroom newsroom;
    private final JournalistStore ada;
    private final SourceKeys source;

    DeletionTest(@TempDir Path root) throws Exception {
        this.root = root;
        newsroom = new FakeNewsroom(root, 3);
        ada = newsroom.hire("Ada");
        source = newsroom.newSource();
    }

    @AfterEach
    void stop() throws Exception {
        newsroom.close();
    }

    @Test
    void aThreadsFilesGoWhileAHostIsDown() throws Exception {
        sendAndFetch();
        stopThirdHost();

        assertThat(delete(ada)).isFalse();

        assertThat(newsroom.itemsAt(1)).isEmpty();
        assertThat(newsroom.itemsAt(2)).isEmpty();
        startThirdHost();
        assertThat(newsroom.itemsAt(3)).isEmpty();
        assertThat(newsroom.sync(ada)).isEmpty();
    }

    @Test
    void soDoAllOfASourcesReplies() throws Exception {
        newsroom.confirm(source, "tip");
        newsroom.sync(ada);
        newsroom.connect(ada).reply(source.thread().id(), "first", List.of(FILE), Upload.ProgressListener.NONE);
        newsroom.connect(ada).reply(source.thread().id(), "second");
        stopThirdHost();
        var export = new ReplyExport(newsroom.visit(source), root.resolve("saved"), new ReplyExport.Display() {
            @Override
            public void reply(SourceThread.Reply reply) {}

            @Override
            public void warning(String text) {}

            @Override
            public void remark(String text) {}
        });

        assertThatThrownBy(() -> export.run(true)).hasMessageStartingWith(Text.of("problem_not_deleted"));

        assertThat(newsroom.replies(source)).isEmpty();
        startThirdHost();
        assertThat(newsroom.itemsAt(3)).hasSize(1);
    }

    @Test
    void filesGoThatAreKeptPastTheirDateBesideAnotherLetter() throws Exception {
        newsroom.confirm(newsroom.newSource(), "only for Ada, who is away");
        JournalistStore ben = newsroom.hire("Ben");
        renew(1000);
        newsroom.confirm(source, "tip", FILE);
        newsroom.sync(ben);
        newsroom.awaitCaughtUp();
        newsroom.network.daysAhead = 40;
        newsroom.sync(ben);
        assertThat(newsroom.recordsAt(1, Kind.FILES)).hasSize(1);

        assertThat(delete(ben)).isTrue();

        assertThat(newsroom.recordsAt(1, Kind.FILES)).isEmpty();
    }

    @Test
    void aNewcomersDeletionUnderAnExpiredRosterIsCarriedOutOnceThatIsRenewed() throws Exception {
        sendAndFetch();
        newsroom.connect(ada).reply(source.thread().id(), "reply");
        JournalistStore ben = newsroom.hire("Ben");
        renew(2);
        newsroom.confirm(source, "second");
        newsroom.network.daysAhead = 3;
        newsroom.sync(ben);

        assertThat(delete(ben)).isFalse();
        newsroom.sync(ada);
        renew(30);
        newsroom.sync(ben);
        newsroom.sync(ada);

        assertThat(newsroom.replies(source)).isEmpty();
    }

    @Test
    void aReplyThatWasPassedOverIsTakenOnceARenewalVouchesForIt() throws Exception {
        JournalistStore ben = newsroom.hire("Ben");
        sendAndFetch();
        newsroom.network.daysAhead = 1;
        newsroom.connect(ada).reply(source.thread().id(), "reply");
        newsroom.network.daysAhead = 0;
        renew(1);
        newsroom.sync(ben);
        assertThat(FakeNewsroom.texts(ben)).containsExactly("tip");

        renew(30);
        newsroom.sync(ben);

        assertThat(FakeNewsroom.texts(ben)).containsExactly("tip", "reply");
    }

    @Test
    void anUnconfirmedTipThatWasDeletedCanBeSentAgain() throws Exception {
        stopThirdHost();
        newsroom.stop(2);
        newsroom.start(2);
        newsroom.awaitCaughtUp();
        SourceSession visit = newsroom.visit(source);
        assertThat(send(visit).isConfirmed()).isFalse();
        startThirdHost();
        newsroom.sync(ada);
        assertThat(delete(ada)).isTrue();

        assertThatThrownBy(() -> send(visit)).hasMessageStartingWith(Text.of("problem_tip_deleted"));
        assertThat(send(visit).isConfirmed()).isTrue();

        newsroom.sync(ada);
        assertThat(FakeNewsroom.texts(ada)).containsExactly("tip");
    }

    @Test
    void theFilesOfAReplyThatWasNeverSentGoAtTheNextCheck() throws Exception {
        newsroom.confirm(source, "tip");
        newsroom.sync(ada);
        newsroom.network.tap = (_, _, request) -> {
            if (newsroom.parse(request) instanceof Request.PutChunk) newsroom.network.networkErrorDays = 3;
        };
        assertThatThrownBy(this::replyWithFile).isInstanceOf(Problem.class);
        newsroom.network.tap = (_, _, _) -> {};
        newsroom.network.networkErrorDays = 0;
        newsroom.awaitCaughtUp();
        assertThat(newsroom.recordsAt(1, Kind.FILES)).hasSize(1);

        newsroom.sync(ada);

        assertThat(newsroom.recordsAt(1, Kind.FILES)).isEmpty();
    }

    @Test
    void butNotAtOneDuringTheirUpload() throws Exception {
        newsroom.confirm(source, "tip");
        newsroom.sync(ada);
        newsroom.awaitCaughtUp();
        var receiptMark = newsroom.recordsAt(1, Kind.DELETION);
        var check = new FutureTask<>(() -> newsroom.sync(ada));
        newsroom.network.tap = (_, _, request) -> {
            if (newsroom.parse(request) instanceof Request.PutChunk) check.run();
        };

        assertThat(replyWithFile()).isEqualTo(2);

        assertThat(check.get()).doesNotContain(Text.of("warning_unconfirmed_deletions"));
        newsroom.sync(ada);
        assertThat(newsroom.recordsAt(1, Kind.DELETION)).hasSize(1).isEqualTo(receiptMark);
    }

    private int replyWithFile() throws Exception {
        return newsroom.connect(ada).reply(source.thread().id(), "reply", List.of(FILE), Upload.ProgressListener.NONE);
    }

    private static SourceSession.Sent send(SourceSession visit) throws Exception {
        return visit.send("tip", List.of(), Upload.ProgressListener.NONE);
    }

    private void sendAndFetch() throws Exception {
        newsroom.confirm(source, "tip", FILE);
        newsroom.sync(ada);
    }

    private boolean delete(JournalistStore desk) throws Exception {
        return newsroom.connect(desk).delete(List.of(source.thread().id()));
    }

    private void renew(int days) throws Exception {
        newsroom.admin.renew(days, 30);
        newsroom.publish();
    }

    private void stopThirdHost() throws Exception {
        newsroom.awaitCaughtUp();
        newsroom.stop(3);
    }

    private void startThirdHost() throws Exception {
        newsroom.start(3);
        newsroom.awaitCaughtUp();
    }

    @Test
    void aStarredThreadGoesOnlyIfThatIsMeant(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            ThreadId thread = source.thread().id();
            newsroom.send(source, "tip");
            newsroom.sync(ada);
            ada.inbox().label(thread, labels -> labels.withStar(true));

            assertThatThrownBy(() -> newsroom.connect(ada).delete(List.of(thread)))
                    .hasMessageStartingWith(Text.of("problem_starred"));
            assertThatThrownBy(() -> ada.delete(thread)).hasMessageStartingWith(Text.of("problem_starred"));
            assertThat(FakeNewsroom.texts(ada)).containsExactly("tip");

            assertThat(newsroom.connect(ada).delete(List.of(thread), true)).isTrue();
            assertThat(FakeNewsroom.texts(ada)).isEmpty();
        }
    }
}
