package org.hollowmere.newsroom;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.hollowmere.newsroom.format.SourceKeys;
import org.hollowmere.newsroom.format.ThreadId;
import org.hollowmere.newsroom.journalist.Backup;
import org.hollowmere.newsroom.journalist.Export;
import org.hollowmere.newsroom.journalist.JournalistStore;
import org.hollowmere.newsroom.source.SourceSession;
import org.hollowmere.newsroom.source.SourceThread;
import org.hollowmere.text.Text;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Two desks have a tip, and each replies without first checking for mail. */
@Execution(ExecutionMode.CONCURRENT)
@Tag("slow")
class ReplyOrderTest {
    private final Path root;
    private final FakeNewsroom newsroom;
    private final JournalistStore ada;
    private final JournalistStore ben;
    private final SourceKeys source;
    private final ThreadId thread;

    ReplyOrderTest(@TempDir Path root) throws Exception {
        this.root = root;
        newsroom = new FakeNewsroom(root, 2);
        ada = newsroom.hire("Ada");
        ben = newsroom.hire("Ben");
        source = newsroom.newSource();
        thread = source.thread().id();
        newsroom.send(source, "tip");
        newsroom.sync(ada);
        newsroom.sync(ben);
    }

    @AfterEach
    void stop() throws Exception {
        newsroom.close();
    }

    @Test
    void aReplyFollowsThoseOfAColleague() throws Exception {
        reply(ada, "first", "second");
        reply(ben, "third");

        assertThat(newsroom.replies(source)).containsExactly("Ada: first", "Ada: second", "Ben: third");
        assertThat(newsroom.visit(source).read().warnings()).isEmpty();
        assertBothDesksShow("tip", "first", "second", "third");
        assertThat(orderUnknownOn(ada)).containsOnly(false);
    }

    @Test
    void alsoIfTheColleagueKnewMoreTips() throws Exception {
        newsroom.send(source, "more");
        newsroom.send(source, "still more");
        newsroom.sync(ada);
        reply(ada, "first");
        reply(ben, "second");

        assertThat(newsroom.replies(source)).containsExactly("Ada: first", "Ben: second");
        assertBothDesksShow("tip", "more", "still more", "first", "second");
    }

    @Test
    void alsoIfTheSourceHasAnsweredItAndThenDeletedIt() throws Exception {
        newsroom.send(source, "more");
        newsroom.sync(ada);
        reply(ada, "first");
        newsroom.send(source, "thanks");
        SourceSession visit = newsroom.visit(source);
        visit.delete(visit.read().replies().getFirst());
        reply(ben, "second");

        newsroom.sync(ada);
        assertThat(FakeNewsroom.texts(ada)).containsExactly("tip", "more", "first", "second", "thanks");
        assertThat(ben.inbox().threads().getFirst().answered()).isFalse();
    }

    @Test
    void aReplyIsNumberedPastOneThatWasDeletedBeforeItsDeskHadIt() throws Exception {
        reply(ada, "first");
        SourceSession visit = newsroom.visit(source);
        visit.delete(visit.read().replies().getFirst());
        newsroom.send(source, "more");
        newsroom.sync(ben);
        reply(ben, "second");
        reply(ada, "third");

        assertThat(orderUnknownOn(ada)).containsOnly(false);
        assertThat(FakeNewsroom.texts(ada)).containsExactly("tip", "first", "more", "second", "third");
    }

    @Test
    void aRestoredDesksReplyFollowsItsOwnEarlierOnes() throws Exception {
        Backup.write(ada, root.resolve("backup"));
        reply(ada, "first", "second");
        ada.close();
        Backup.restore(root.resolve("backup"), root.resolve("restored"));
        reply(newsroom.unlock(root.resolve("restored")), "third");

        assertThat(newsroom.replies(source)).containsExactly("Ada: first", "Ada: second", "Ada: third");
    }

    @Test
    void aTipThatItsAuthorNeverSawIsNotAnswered() throws Exception {
        newsroom.send(source, "unseen");
        reply(ada, "first");

        assertBothDesksShow("tip", "first", "unseen");
        assertThat(ada.inbox().threads().getFirst().answered()).isFalse();
    }

    @Test
    void everyoneIsToldOfANumberThatWasUsedAgain() throws Exception {
        reply(ada, "first", "second");
        replyWithoutFetching(ben, "third");

        SourceThread read = newsroom.visit(source).read();
        assertThat(read.warnings()).containsExactly(orderWarning(read));
        assertThat(orderUnknownOn(ada)).containsExactly(false, true, true, true);
        assertThat(orderUnknownOn(ben)).containsExactly(false, true, true, true);
    }

    @Test
    void soIsASourceWhoHasDeletedTheFirstReplyOfThatNumber() throws Exception {
        reply(ada, "first");
        SourceSession visit = newsroom.visit(source);
        visit.delete(visit.read().replies().getFirst());
        reply(ada, "second");
        replyWithoutFetching(ben, "third");

        assertThat(newsroom.visit(source).read())
                .matches(read -> read.warnings().contains(orderWarning(read))
                        || read.replies().getLast().letter().text().equals("third"));
    }

    @Test
    void aReplyFollowsOneThatWasConfirmedByAHostThatIsNowAway(@TempDir Path other) throws Exception {
        try (var three = new FakeNewsroom(other, 3)) {
            JournalistStore cy = three.hire("Cy");
            JournalistStore di = three.hire("Di");
            SourceKeys writer = three.newSource();
            three.send(writer, "tip");
            three.sync(cy);
            three.sync(di);
            three.cutOff(2);
            three.connect(cy).reply(writer.thread().id(), "first");
            three.cutOff(1);
            three.connect(di).reply(writer.thread().id(), "second");
            Wire.heal(three);
            three.awaitCaughtUp();

            assertThat(three.replies(writer)).containsExactly("Cy: first", "Di: second");
            assertThat(three.visit(writer).read().warnings()).isEmpty();
        }
    }

    private static String orderWarning(SourceThread read) {
        return Text.of(
                "source_order_unknown",
                Text.day(read.replies().getFirst().letter().day()));
    }

    private void reply(JournalistStore desk, String... texts) throws Exception {
        for (String text : texts)
            assertThat(newsroom.connect(desk).reply(thread, text)).isEqualTo(2);
    }

    private void replyWithoutFetching(JournalistStore desk, String text) throws Exception {
        newsroom.network.tap = (_, _, request) -> {
            if (Wire.listsLetters(newsroom.parse(request))) throw new IOException("cut");
        };
        reply(desk, text);
        newsroom.network.tap = (_, _, _) -> {};
    }

    private void assertBothDesksShow(String... texts) throws Exception {
        for (JournalistStore desk : List.of(ada, ben)) {
            newsroom.sync(desk);
            assertThat(FakeNewsroom.texts(desk)).containsExactly(texts);
        }
    }

    private List<Boolean> orderUnknownOn(JournalistStore desk) throws Exception {
        newsroom.sync(desk);
        return Export.write(
                        desk,
                        thread,
                        root.resolve("saved").resolve(desk.profile().name()))
                .stream()
                .map(Export.Saved::orderUnknown)
                .toList();
    }
}
