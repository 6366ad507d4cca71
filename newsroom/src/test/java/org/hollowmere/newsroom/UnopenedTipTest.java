package org.hollowmere.newsroom;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.hollowmere.newsroom.FakeNewsroom.InMemory;
import org.hollowmere.newsroom.format.SourceKeys;
import org.hollowmere.newsroom.journalist.DeskKeys;
import org.hollowmere.newsroom.journalist.JournalistStore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A desk that cannot open a letter must neither let the hosts erase it, nor let its only reader's desk be destroyed. */
@Execution(ExecutionMode.CONCURRENT)
@Tag("slow")
class UnopenedTipTest {
    private static final InMemory FILE = InMemory.random("a", 1000);

    private final FakeNewsroom newsroom;
    private final JournalistStore ada;
    private final SourceKeys source;

    UnopenedTipTest(@TempDir Path root) throws Exception {
        newsroom = new FakeNewsroom(root, 2);
        ada = newsroom.hire("Ada");
        source = newsroom.newSource();
    }

    @AfterEach
    void stop() throws Exception {
        newsroom.close();
    }

    @Test
    void aNewcomerLeavesItAfterTheRetentionIsShortened() throws Exception {
        newsroom.confirm(source, "tip", FILE);
        JournalistStore ben = newsroom.hire("Ben");
        renew(14);
        checkOn(ben, 40, 70, 71);

        assertThatAdaGetsItOn(72);
    }

    @Test
    void soDoesADeskThatComesBackWhileAHostIsDown() throws Exception {
        JournalistStore ben = newsroom.hire("Ben");
        renew(30);
        checkOn(ada, 70);
        newsroom.confirm(source, "tip", FILE);
        moveTo(105);
        newsroom.stop(2);
        newsroom.sync(ben);
        newsroom.start(2);

        assertThatAdaGetsItOn(106);
    }

    @Test
    void soDoesADeskThatHasForgottenThatItDidNotOpen() throws Exception {
        newsroom.confirm(source, "tip", FILE);
        JournalistStore ben = newsroom.hire("Ben");
        renew(30);
        checkOn(ben, 400);
        // Its log is then read from the start.
        newsroom.stop(2);
        newsroom.start(2);
        checkOn(ben, 401);

        assertThatAdaGetsItOn(402);
    }

    @Test
    void aRecoveryNamesATipWhoseKeyTheFormerDeskLacks() throws Exception {
        newsroom.confirm(source, "tip");
        newsroom.sync(ada);
        DeskKeys.eraseAll(ada);

        JournalistStore ben = takeOver();

        assertThat(ben.inbox().lackingTipsOf(ada.inbox()))
                .containsExactly(source.thread().id());
        assertThat(ben.inbox().failedToOpenTipOf(ada.inbox())).isTrue();
    }

    @Test
    void aRecoveryNamesAnExpiredTipAndItsReply() throws Exception {
        renew(30);
        newsroom.confirm(source, "tip");
        checkOn(ada, 20);
        newsroom.connect(ada).reply(source.thread().id(), "reply");
        moveTo(33);

        JournalistStore ben = takeOver();

        assertThat(ben.inbox().lackingRepliesOf(ada.inbox()))
                .containsExactly(source.thread().id());
        assertThat(ben.inbox().lackingTipsOf(ada.inbox()))
                .containsExactly(source.thread().id());
        assertThat(ben.inbox().failedToOpenTipOf(ada.inbox())).isFalse();
    }

    @Test
    void aRecoveryNamesAThreadThatWasDeletedFromTheHosts() throws Exception {
        newsroom.confirm(source, "tip");
        newsroom.sync(ada);
        newsroom.connect(ada).reply(source.thread().id(), "reply");
        JournalistStore ben = takeOver();
        newsroom.sync(ben);
        assertThat(newsroom.connect(ben).delete(List.of(source.thread().id()))).isTrue();

        assertThat(newsroom.connect(ben).recover(ada)).isTrue();

        assertThat(ben.inbox().lackingRepliesOf(ada.inbox()))
                .containsExactly(source.thread().id());
        assertThat(ben.inbox().lackingTipsOf(ada.inbox()))
                .containsExactly(source.thread().id());
    }

    @Test
    void aRecoveryNamesATipWhoseFileOnlyTheFormerDeskHas() throws Exception {
        JournalistStore ben = newsroom.hire("Ben");
        newsroom.confirm(newsroom.newSource(), "both have this file", FILE);
        newsroom.sync(ben);
        newsroom.confirm(source, "tip", FILE);
        newsroom.connect(ben).sync();
        newsroom.sync(ada);

        assertThat(ben.inbox().lackingTipsOf(ada.inbox()))
                .containsExactly(source.thread().id());
    }

    private JournalistStore takeOver() throws Exception {
        newsroom.admin.removeJournalist("Ada");
        JournalistStore ben = newsroom.hire("Ben");
        assertThat(newsroom.connect(ben).recover(ada)).isTrue();
        return ben;
    }

    private void assertThatAdaGetsItOn(int day) throws Exception {
        checkOn(ada, day);
        assertThat(FakeNewsroom.texts(ada)).containsExactly("tip");
        assertThat(FakeNewsroom.attachment(ada, source)).isEqualTo(FILE.bytes());
    }

    private void renew(int retentionDays) throws Exception {
        newsroom.admin.renew(1000, retentionDays);
        newsroom.publish();
    }

    private void checkOn(JournalistStore desk, int... days) throws Exception {
        for (int day : days) {
            moveTo(day);
            newsroom.sync(desk);
        }
    }

    private void moveTo(int day) throws Exception {
        newsroom.awaitCaughtUp();
        newsroom.network.daysAhead = day;
        for (int host = 1; host <= 2; host++) newsroom.host(host).store().expire();
    }
}
