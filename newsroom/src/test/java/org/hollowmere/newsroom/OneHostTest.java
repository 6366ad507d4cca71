package org.hollowmere.newsroom;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.hollowmere.attachment.Attachment;
import org.hollowmere.newsroom.FakeNewsroom.InMemory;
import org.hollowmere.newsroom.format.SourceKeys;
import org.hollowmere.newsroom.journalist.JournalistStore;
import org.hollowmere.newsroom.protocol.NewsroomRecord;
import org.hollowmere.newsroom.rpc.Upload;
import org.hollowmere.newsroom.source.SourceSession;
import org.hollowmere.newsroom.source.SourceThread;
import org.hollowmere.store.Polling;
import org.hollowmere.store.protocol.Request;
import org.hollowmere.store.protocol.Standing;
import org.hollowmere.text.Text;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** While one of two hosts is down, desks still fetch tips. Nothing is sealed on the other's word, whatever a source agrees to. */
@Execution(ExecutionMode.CONCURRENT)
@Tag("slow")
class OneHostTest {
    private final FakeNewsroom newsroom;
    private final JournalistStore ada;
    private final SourceKeys source;

    OneHostTest(@TempDir Path root) throws Exception {
        newsroom = new FakeNewsroom(root, 2);
        ada = newsroom.hire("Ada");
        source = newsroom.newSource();
    }

    @AfterEach
    void stop() throws Exception {
        newsroom.close();
    }

    @Test
    void aSourceWhoAgreesCannotWriteButADeskReadsWhatIsThere() throws Exception {
        newsroom.send(source, "earlier");
        newsroom.stop(2);
        SourceSession visit = newsroom.visitWithoutReading(source);
        assertThat(visit.rosterWarning()).contains(Text.of("source_lone_roster"));
        assertThat(visit.needsConsent()).isFalse();

        assertRefusedThoughAgreed(visit, "tip");

        assertThat(newsroom.sync(ada)).contains(Text.of("warning_incomplete"));
        assertThat(FakeNewsroom.texts(ada)).containsExactly("earlier");
    }

    @Test
    void norIsATipSealedIfTheSecondHostGoesDuringItsUpload() throws Exception {
        SourceSession visit = newsroom.visit(source);
        visit.allowProvisional(true);
        List<Attachment> file = List.of(InMemory.random("a", 1000));
        var second = newsroom.key(2).address();
        var isUploading = new AtomicBoolean();
        newsroom.network.tap = (_, to, request) -> {
            if (newsroom.parse(request) instanceof Request.PutChunk) isUploading.set(true);
            if (isUploading.get() && to.equals(second)) throw new IOException("cut");
        };
        assertThatThrownBy(() -> visit.send("tip", file, Upload.ProgressListener.NONE))
                .hasMessageStartingWith(Text.of("problem_lone_roster"));

        Wire.heal(newsroom);
        newsroom.awaitCaughtUp();
        assertThat(visit.send("tip", file, Upload.ProgressListener.NONE).isConfirmed())
                .isTrue();
        newsroom.sync(ada);
        assertThat(FakeNewsroom.texts(ada)).containsExactly("tip");
    }

    @Test
    void aHostThatIsAddedMeanwhileIsASecond() throws Exception {
        newsroom.stop(2);
        newsroom.start(newsroom.admin.addHost());
        var _ = catchThrowable(newsroom::publish);
        Polling.await(
                "it to have the keys",
                () -> !newsroom.recordsAt(3, NewsroomRecord.Kind.PREKEY).isEmpty());
        SourceSession visit = newsroom.visitWithoutReading(source);
        assertThat(visit.needsConsent()).isTrue();
        visit.allowProvisional(true);

        assertThat(visit.send("tip", List.of(), Upload.ProgressListener.NONE).readers())
                .containsExactly("Ada");
    }

    @Test
    void aSourceWhoHasNotAgreedSendsNothingThoughTheOtherHostBeginsToCatchUp() throws Exception {
        newsroom.stop(2);
        SourceSession visit = newsroom.visitWithoutReading(source);
        assertThat(visit.rosterWarning()).isPresent();
        newsroom.network.tap = (_, _, request) -> {
            if (newsroom.parse(request) instanceof Request.Compare) throw new IOException("cut");
        };
        newsroom.start(2);
        newsroom.awaitState(2, Standing.State.CATCHING_UP);

        assertThatThrownBy(() -> visit.send("tip", List.of(), Upload.ProgressListener.NONE))
                .hasMessageStartingWith(Text.of("problem_new_warning", Text.of("source_one_roster")));
    }

    @Test
    void aSourceWhoHasAgreedInAdvanceIsShownAWarningThatIsNew() throws Exception {
        SourceSession visit = newsroom.visit(source);
        visit.allowProvisional(true);
        assertThat(visit.rosterWarning()).isEmpty();
        newsroom.stop(2);
        newsroom.network.tap = (_, _, request) -> {
            if (newsroom.parse(request) instanceof Request.Compare) throw new IOException("cut");
        };
        newsroom.start(2);
        newsroom.awaitState(2, Standing.State.CATCHING_UP);
        var shown = new ArrayList<String>();

        visit.send("tip", List.of(), Upload.ProgressListener.NONE, new SourceSession.Dialog() {
            @Override
            public void onConfirmed(SourceSession.Sent sent) {
                shown.add(sent.state());
            }

            @Override
            public void onAcceptedWarning(String warning) {
                shown.add(warning);
            }
        });

        assertThat(shown).containsExactly(Text.of("source_one_roster"), "two_disks");
    }

    @Test
    void aReplyThatIsHeldBackIsNotCalledAbsentThoughBothHostsListedIt() throws Exception {
        newsroom.send(source, "tip");
        newsroom.sync(ada);
        newsroom.connect(ada).reply(source.thread().id(), "a reply");
        var second = newsroom.key(2).address();
        newsroom.network.tap = (_, to, request) -> {
            boolean isForRoster = newsroom.parse(request) instanceof Request.ListLog list
                    && list.selection().inline();
            if (isForRoster && to.equals(second)) throw new IOException("cut");
        };

        SourceThread thread = newsroom.visitWithoutReading(source).read();

        assertThat(thread.warnings()).contains(Text.of("source_reply_withheld"));
        assertThat(thread.whyNoReplies()).isEqualTo(Text.of("no_replies_so_far"));
    }

    @Test
    void repliesWaitForASecondHostButATipKeepsItsPlace() throws Exception {
        JournalistStore ben = newsroom.hire("Ben");
        newsroom.send(source, "tip");
        newsroom.sync(ben);
        newsroom.connect(ben).reply(source.thread().id(), "from Ben");
        newsroom.stop(2);

        newsroom.sync(ada);
        assertThat(FakeNewsroom.texts(ada)).containsExactly("tip");
        assertThatThrownBy(() -> newsroom.connect(ada).reply(source.thread().id(), "from Ada"))
                .hasMessageStartingWith(Text.of("problem_one_host"));
        SourceSession visit = newsroom.visitWithoutReading(source);
        SourceThread thread = visit.read();
        assertThat(thread.replies()).isEmpty();
        assertThat(thread.warnings()).contains(Text.of("source_reply_withheld"), Text.of("source_incomplete"));
        assertRefusedThoughAgreed(visit, "last");

        newsroom.start(2);
        newsroom.awaitCaughtUp();
        visit.send("last", List.of(), Upload.ProgressListener.NONE);
        newsroom.sync(ada);
        assertThat(FakeNewsroom.texts(ada)).containsExactly("tip", "from Ben", "last");
        assertThat(visit.read().replies()).hasSize(1);
    }

    /** The visit could read nothing when it began, and gave its tip the first one's number although the hosts were back. */
    @Test
    void aTipFollowsOneThatCouldNotBeReadWhenItsVisitBegan() throws Exception {
        newsroom.send(source, "publish");
        newsroom.send(source, "today");
        newsroom.stop(2);
        newsroom.stop(1);
        newsroom.start(1);
        newsroom.awaitState(1, Standing.State.CATCHING_UP);
        SourceSession visit = newsroom.visitWithoutReading(source);
        assertThat(visit.resume().tips()).isZero();
        newsroom.start(2);
        newsroom.awaitCaughtUp();

        visit.send("stop", List.of(), Upload.ProgressListener.NONE);

        newsroom.sync(ada);
        assertThat(FakeNewsroom.texts(ada)).containsExactly("publish", "today", "stop");
    }

    @Test
    void aHostThatHasRestartedIsNeitherWrittenToNorReadAlone() throws Exception {
        newsroom.send(source, "tip");
        newsroom.stop(2);
        newsroom.stop(1);
        newsroom.start(1);
        Polling.await(
                "it to answer",
                () -> newsroom.host(1).store().standing().state().isDonor());

        SourceSession visit = newsroom.visitWithoutReading(newsroom.newSource());
        assertRefusedThoughAgreed(visit, "refused");
        assertThatThrownBy(() -> newsroom.sync(ada)).hasMessageStartingWith(Text.of("problem_catching_up"));
        assertThat(FakeNewsroom.texts(ada)).isEmpty();

        newsroom.start(2);
        newsroom.awaitCaughtUp();
        newsroom.sync(ada);
        assertThat(FakeNewsroom.texts(ada)).containsExactly("tip");
    }

    @Test
    void ofThreeHostsOneThatHasCopiedFromAServingHostReleasesAProvisionalTip(@TempDir Path root) throws Exception {
        try (var three = new FakeNewsroom(root, 3)) {
            JournalistStore desk = three.hire("Ada");
            three.awaitCaughtUp();
            three.stop(3);
            three.stop(1);
            three.start(1);
            Polling.await("it to copy", () -> three.host(1).store().isVouchedFor());
            three.stop(2);
            three.start(2);
            three.awaitState(2, Standing.State.CATCHING_UP);
            SourceSession visit = three.visitWithoutReading(three.newSource());
            visit.allowProvisional(true);
            assertThat(visit.send("tip", List.of(), Upload.ProgressListener.NONE)
                            .state())
                    .isEqualTo("two_disks");

            assertThat(three.sync(desk)).contains(Text.of("warning_incomplete"));

            assertThat(FakeNewsroom.texts(desk)).containsExactly("tip");
        }
    }

    private static void assertRefusedThoughAgreed(SourceSession visit, String text) {
        visit.allowProvisional(true);
        assertThatThrownBy(() -> visit.send(text, List.of(), Upload.ProgressListener.NONE))
                .hasMessage(Text.problem("lone_roster").getMessage());
    }
}
