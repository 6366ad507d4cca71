package org.hollowmere.newsroom;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.hollowmere.newsroom.format.SourceKeys;
import org.hollowmere.newsroom.journalist.Export;
import org.hollowmere.newsroom.journalist.JournalistStore;
import org.hollowmere.newsroom.source.SourceSession;
import org.hollowmere.newsroom.source.SourceThread;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A source deletes each reply once it is read, as the guide says, and so their tips do not count the replies. */
@Tag("slow")
class LetterOrderTest {
    private final FakeNewsroom newsroom;
    private final JournalistStore ada;
    private final JournalistStore ben;
    private final SourceKeys source;
    private final Path folder;
    private final List<String> written = new ArrayList<>();

    LetterOrderTest(@TempDir Path root) throws Exception {
        newsroom = new FakeNewsroom(root, 2);
        ada = newsroom.hire("Ada");
        ben = newsroom.hire("Ben");
        source = newsroom.newSource();
        folder = root.resolve("saved");
    }

    @AfterEach
    void stop() throws Exception {
        newsroom.close();
    }

    @Test
    void eachTipFollowsTheReplyBeforeIt() throws Exception {
        converse(3);

        assertShownAsWritten(ada);
        newsroom.sync(ben);
        assertThat(ben.inbox().threads().getFirst().answered()).isFalse();
    }

    @Test
    void alsoAfterItsNumbersHaveStartedAgain() throws Exception {
        converse(3);
        newsroom.sync(ben);
        newsroom.connect(ben).delete(List.of(source.thread().id()));
        newsroom.sync(ada);
        converse(2);

        assertShownAsWritten(ada);
    }

    /** Ends with a tip. */
    private void converse(int replies) throws Exception {
        tip();
        for (int i = 0; i < replies; i++) {
            written.add("reply " + written.size());
            newsroom.connect(ada).reply(source.thread().id(), written.getLast());
            SourceSession visit = newsroom.visit(source);
            for (SourceThread.Reply reply : visit.read().replies()) visit.delete(reply);
            tip();
        }
    }

    private void tip() throws Exception {
        written.add("tip " + written.size());
        newsroom.send(source, written.getLast());
        newsroom.sync(ada);
    }

    private void assertShownAsWritten(JournalistStore desk) throws Exception {
        var shown = new ArrayList<String>();
        for (Export.Saved saved : Export.write(desk, source.thread().id(), folder))
            shown.add(desk.inbox().letter(saved.letter()).letter().text());
        assertThat(shown).isEqualTo(written);
        assertThat(desk.inbox().threads().getFirst().answered()).isFalse();
    }
}
