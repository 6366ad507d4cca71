package org.hollowmere.newsroom;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import org.hollowmere.newsroom.FakeNewsroom.InMemory;
import org.hollowmere.newsroom.format.Item;
import org.hollowmere.newsroom.format.ItemId;
import org.hollowmere.newsroom.format.KeyDirectory;
import org.hollowmere.newsroom.format.Letter;
import org.hollowmere.newsroom.format.SealedLetter;
import org.hollowmere.newsroom.format.SourceKeys;
import org.hollowmere.newsroom.journalist.Backup;
import org.hollowmere.newsroom.journalist.DeskKeys;
import org.hollowmere.newsroom.journalist.JournalistStore;
import org.hollowmere.newsroom.protocol.NewsroomRecord;
import org.hollowmere.newsroom.protocol.Records;
import org.hollowmere.newsroom.rpc.HostClient;
import org.hollowmere.newsroom.rpc.HostGroup;
import org.hollowmere.newsroom.rpc.Upload;
import org.hollowmere.newsroom.source.SourceThread;
import org.hollowmere.store.Polling;
import org.hollowmere.store.record.Holding;
import org.hollowmere.store.rpc.Timeouts;
import org.hollowmere.testing.Disks;
import org.hollowmere.text.Text;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The hosts keep a tip past its date until a desk has it. Desks must be able to take it then, and must let go of no other. */
@Execution(ExecutionMode.CONCURRENT)
@Tag("slow")
class OverdueTipTest {
    private static final InMemory FILE = InMemory.random("a", 1000);

    private final Path root;
    private final FakeNewsroom newsroom;
    private final JournalistStore ada;
    private final SourceKeys source;

    OverdueTipTest(@TempDir Path root) throws Exception {
        this.root = root;
        newsroom = new FakeNewsroom(root, 3);
        newsroom.admin.renew(1000, 30);
        ada = newsroom.hire("Ada");
        source = newsroom.newSource();
    }

    @AfterEach
    void stop() throws Exception {
        newsroom.close();
    }

    @Test
    void oneOldDiskDoesNotBringBackADeletedTipAfterItsDate() throws Exception {
        restoreADiskAfterADeletedTipsDate(false);
    }

    @Test
    void norIfTheJournalistWhoDeletedItHasLeft() throws Exception {
        restoreADiskAfterADeletedTipsDate(true);
    }

    private void restoreADiskAfterADeletedTipsDate(boolean deleterLeaves) throws Exception {
        JournalistStore ben = newsroom.hire("Ben");
        newsroom.send(source, "tip");
        newsroom.awaitCaughtUp();
        newsroom.stop(3);
        Disks.copy(newsroom.disk(3), root.resolve("snapshot"));
        newsroom.start(3);
        newsroom.awaitCaughtUp();
        newsroom.sync(ada);
        ada.inbox().onListed(ada.inbox().threads());
        assertThat(newsroom.connect(ada).delete(List.of(source.thread().id()))).isTrue();
        if (deleterLeaves) {
            newsroom.admin.removeJournalist("Ada");
            newsroom.publish();
        }
        moveTo(45);
        Polling.await("the tombstones to go", () -> {
            moveTo(45);
            return newsroom.recordsAt(1, NewsroomRecord.Kind.DELETION).isEmpty()
                    && newsroom.recordsAt(2, NewsroomRecord.Kind.DELETION).isEmpty();
        });

        newsroom.stop(3);
        Disks.wipe(newsroom.disk(3));
        Disks.copy(root.resolve("snapshot"), newsroom.disk(3));
        newsroom.start(3);
        newsroom.awaitCaughtUp();
        assertThat(newsroom.itemsAt(3)).isEmpty();
        newsroom.sync(ben);

        assertThat(FakeNewsroom.texts(ben)).isEmpty();
    }

    @Test
    void norIfTheOtherHostsRebootWithIt() throws Exception {
        JournalistStore ben = newsroom.hire("Ben");
        newsroom.send(source, "tip", FILE);
        newsroom.awaitCaughtUp();
        backUp(3);
        newsroom.sync(ada);
        ada.inbox().onListed(ada.inbox().threads());
        assertThat(newsroom.connect(ada).delete(List.of(source.thread().id()))).isTrue();
        newsroom.admin.removeJournalist("Ada");
        newsroom.publish();
        Polling.await("the tombstones to go", () -> {
            moveTo(45);
            return newsroom.recordsAt(1, NewsroomRecord.Kind.DELETION).isEmpty()
                    && newsroom.recordsAt(2, NewsroomRecord.Kind.DELETION).isEmpty();
        });

        rebootAllWithBackupsOf(3);
        newsroom.sync(ben);

        assertThat(newsroom.itemsAt(3)).isEmpty();
        assertThat(FakeNewsroom.texts(ben)).isEmpty();
    }

    @Test
    void twoDisksFromBeforeATipDoNotOutvoteTheOneThatHasIt() throws Exception {
        backUp(2);
        backUp(3);
        newsroom.send(source, "tip", FILE);
        moveTo(45);

        rebootAllWithBackupsOf(2, 3);
        newsroom.sync(ada);

        assertThat(FakeNewsroom.texts(ada)).containsExactly("tip");
        assertThat(FakeNewsroom.attachment(ada, source)).isEqualTo(FILE.bytes());
    }

    private void backUp(int host) throws Exception {
        newsroom.stop(host);
        Disks.copy(newsroom.disk(host), root.resolve("backup-" + host));
        newsroom.start(host);
        newsroom.awaitCaughtUp();
    }

    private void rebootAllWithBackupsOf(int... restored) throws Exception {
        for (int host = 1; host <= 3; host++) newsroom.stop(host);
        for (int host : restored) {
            Disks.wipe(newsroom.disk(host));
            Disks.copy(root.resolve("backup-" + host), newsroom.disk(host));
        }
        for (int host = 1; host <= 3; host++) newsroom.start(host);
        newsroom.awaitCaughtUp();
    }

    @Test
    void aJournalistWhoWasAwayForTwoYearsReadsIt() throws Exception {
        newsroom.send(source, "tip", FILE);
        moveTo(730);

        assertThat(newsroom.sync(ada)).isEmpty();

        assertThat(FakeNewsroom.attachment(ada, source)).isEqualTo(FILE.bytes());
        awaitNoMail();
    }

    /** Its source was told that nothing was stored, and to send it again. */
    @ParameterizedTest
    @ValueSource(ints = {33, 300, 900})
    void itsSourceIsToldThatItStillWaits(int days) throws Exception {
        newsroom.send(source, "tip", FILE);
        moveTo(days);

        SourceThread thread = newsroom.visit(source).read();

        assertThat(thread.tipsStored()).isEqualTo(1);
        assertThat(thread.whyNoReplies()).isEqualTo(Text.of("no_replies"));
    }

    @Test
    void itsSourceNumbersTheNextTipAfterItAndReadsALateReply() throws Exception {
        newsroom.send(source, "first");
        moveTo(40);
        newsroom.send(source, "second");
        assertThat(newsroom.visit(source).read().nextNumber()).isEqualTo(2);

        moveTo(200);
        newsroom.sync(ada);
        newsroom.connect(ada).reply(source.thread().id(), "late", List.of(), Upload.ProgressListener.NONE);

        assertThat(newsroom.visit(source).read().replies())
                .extracting(reply -> reply.letter().text())
                .containsExactly("late");
    }

    /** A reply is kept too, once the only journalist who had fetched it has left. It was hidden without a word. */
    @Test
    void aSourceIsToldOfAReplyThatIsKeptPastItsDate() throws Exception {
        newsroom.hire("Ben");
        newsroom.send(source, "tip");
        newsroom.sync(ada);
        newsroom.connect(ada).reply(source.thread().id(), "reply", List.of(), Upload.ProgressListener.NONE);
        newsroom.admin.removeJournalist("Ada");
        newsroom.publish();
        moveTo(40);

        assertThat(newsroom.visit(source).read().warnings()).contains(Text.of("source_unverified"));
    }

    @ParameterizedTest
    @ValueSource(ints = {300, 600, 3000})
    void soDoesABackupFromBeforeItsKeyWasMade(int days) throws Exception {
        Backup.write(ada, root.resolve("backup"));
        moveTo(77);
        newsroom.sync(ada);
        newsroom.send(source, "tip");
        moveTo(days);
        Backup.restore(root.resolve("backup"), root.resolve("restored"));
        JournalistStore restored = newsroom.unlock(root.resolve("restored"));

        newsroom.sync(restored);

        assertThat(FakeNewsroom.texts(restored)).containsExactly("tip");
    }

    @Test
    void checksThatFailEveryWeekKeepItsKeyButNotForEver() throws Exception {
        Item tip = sendAndGet();
        for (int days = 4; days <= 410; days += 7) {
            failToCheckOn(days);
            if (days <= 390)
                assertThat(DeskKeys.open(ada, tip)).as("day " + days).isTrue();
        }
        assertThat(DeskKeys.open(ada, tip)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"410", "1 410", "1 410 411 900"})
    void timeInWhichTheDeskWasClosedIsNotTimeInWhichItsChecksFailed(String days) throws Exception {
        newsroom.send(source, "tip");
        for (String day : days.split(" ", -1)) failToCheckOn(Integer.parseInt(day));

        newsroom.sync(ada);
        assertThat(FakeNewsroom.texts(ada)).containsExactly("tip");
    }

    /** Forgetting the junk would make the desk take every letter of that date for a replay. */
    @Test
    void aCheckThatFailsDoesNotHideItBehindJunk() throws Exception {
        sendJunk();
        newsroom.sync(ada);
        newsroom.send(source, "tip");
        failToCheckOn(410);

        newsroom.sync(ada);
        assertThat(FakeNewsroom.texts(ada)).containsExactly("tip");
    }

    @Test
    void theFirstCheckAfterAnAbsenceKeepsItsKeyIfItReadsOnlyTwoHosts() throws Exception {
        Item tip = sendAndGet();
        moveTo(200);
        newsroom.stop(3);
        newsroom.sync(ada);
        assertThat(DeskKeys.open(ada, tip)).isTrue();

        for (int days = 207; days <= 290; days += 7) {
            newsroom.network.daysAhead = days;
            newsroom.sync(ada);
        }
        assertThat(DeskKeys.open(ada, tip)).isFalse();
    }

    @Test
    void theDeskOfSomeoneWhoLeftLongAgoStillOpensItForANewcomer() throws Exception {
        newsroom.send(source, "tip");
        newsroom.admin.removeJournalist("Ada");
        JournalistStore ben = newsroom.hire("Ben");
        moveTo(410);
        assertThatThrownBy(() -> newsroom.sync(ada)).hasMessageStartingWith(Text.of("problem_not_in_roster"));

        assertThat(newsroom.connect(ben).recover(ada)).isTrue();
        assertThat(FakeNewsroom.texts(ben)).containsExactly("tip");
    }

    @Test
    void aCheckDuringWhichTheTimeGoesBackKeepsTheKeysThatItHasJustPublished() throws Exception {
        newsroom.network.tap = (_, _, request) -> {
            if (Wire.readsDirectory(newsroom.parse(request))) newsroom.network.networkErrorDays = -400;
        };
        newsroom.sync(ada);

        assertThat(newsroom.sync(ada)).containsExactly(Text.of("warning_clock"));
    }

    @Test
    void aNewcomerDoesNotEndItAndCanRecoverIt() throws Exception {
        newsroom.send(source, "tip");
        newsroom.admin.removeJournalist("Ada");
        JournalistStore ben = newsroom.hire("Ben");
        newsroom.send(newsroom.newSource(), "for Ben");
        for (int days : List.of(1, 50, 100)) {
            moveTo(days);
            newsroom.sync(ben);
        }

        assertThat(newsroom.connect(ben).recover(ada)).isTrue();

        assertThat(FakeNewsroom.texts(ben)).containsExactlyInAnyOrder("tip", "for Ben");
    }

    @Test
    void junkThatWasSealedToNobodyIsLetGoWhenItsRoomIsNeeded() throws Exception {
        moveTo(5);
        sendJunk();
        newsroom.sync(ada);
        moveTo(40);
        newsroom.sync(ada);
        assertThat(newsroom.recordsAt(1, NewsroomRecord.Kind.FETCHED)).isEmpty();

        long bytes = newsroom.host(1).store().read(disk -> disk.bytesOf(Records.LETTERS));
        for (int host = 1; host <= 3; host++) newsroom.stop(host);
        for (int host = 1; host <= 3; host++) newsroom.start(host, 10 * bytes);
        newsroom.awaitCaughtUp();
        newsroom.releaseOverdue();

        awaitNoMail();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReplyEndsAtItsDateThoughNoDeskChecksAgain(boolean hasFiles) throws Exception {
        newsroom.send(source, "tip");
        newsroom.sync(ada);
        newsroom.connect(ada)
                .reply(
                        source.thread().id(),
                        "reply",
                        hasFiles ? List.of(FILE) : List.of(),
                        Upload.ProgressListener.NONE);

        moveTo(60);
        awaitNoMail();
    }

    @Test
    void butNotATipThatCameWithTheFetchBeforeIt() throws Exception {
        newsroom.send(source, "tip");
        newsroom.sync(ada);
        Item unseen = sendAndGet();
        newsroom.connect(ada).reply(source.thread().id(), "reply");

        moveTo(60);
        Polling.await("the others to go", () -> {
            newsroom.host(1).store().expire();
            return newsroom.itemsAt(1).size() <= 1;
        });
        assertThat(newsroom.itemsAt(1)).singleElement().returns(Records.idOf(unseen.id()), Holding::id);
    }

    @Test
    void aRequestToColleaguesEndsAtItsDateToo() throws Exception {
        sendJunk();
        newsroom.send(source, "tip");
        newsroom.sync(ada);
        newsroom.connect(ada).delete(List.of(source.thread().id()));
        newsroom.awaitCaughtUp();
        assertThat(newsroom.itemsAt(1)).as("the junk, and the request").hasSize(2);

        moveTo(60);
        Polling.await("the request to go", () -> {
            newsroom.host(1).store().expire();
            return newsroom.itemsAt(1).size() == 1;
        });
    }

    @Test
    void deletingItErasesItAtOnce() throws Exception {
        newsroom.send(source, "tip", FILE);
        moveTo(60);
        newsroom.connect(ada).sync();
        ada.inbox().onListed(ada.inbox().threads());

        assertThat(newsroom.connect(ada).delete(List.of(source.thread().id()))).isTrue();

        for (int host = 1; host <= 3; host++) assertThat(newsroom.itemsAt(host)).isEmpty();
    }

    private void sendJunk() throws Exception {
        HostGroup hosts = newsroom.dial();
        var junk = new Letter(source.thread(), null, 0, 0, hosts.dayForWriting(), "junk", List.of(), null);
        var nobody = new KeyDirectory(newsroom.admin.roster(), List.of());
        Upload.store(
                hosts, SealedLetter.tip(junk, source, nobody, false, new SecureRandom()), Upload.ProgressListener.NONE);
    }

    private void failToCheckOn(int daysAhead) {
        var services = Map.copyOf(newsroom.network.services);
        Timeouts usual = newsroom.network.timeouts;
        newsroom.network.services.clear();
        newsroom.network.timeouts = new Timeouts(usual.retry(), usual.retry(), usual.retry(), usual.outage());
        newsroom.network.daysAhead = daysAhead;
        assertThatThrownBy(() -> newsroom.sync(ada)).hasMessageStartingWith(Text.of("problem_no_hosts"));
        newsroom.network.timeouts = usual;
        newsroom.network.services.putAll(services);
    }

    private Item sendAndGet() throws Exception {
        ItemId id = newsroom.visit(source)
                .send("tip", List.of(), Upload.ProgressListener.NONE)
                .items()
                .getFirst();
        newsroom.awaitCaughtUp();
        try (var host = new HostClient(newsroom.dial(), newsroom.key(1).address())) {
            return host.getItem(id);
        }
    }

    private void moveTo(int daysAhead) throws Exception {
        newsroom.awaitCaughtUp();
        newsroom.network.daysAhead = daysAhead;
        for (int host = 1; host <= 3; host++) newsroom.host(host).store().expire();
    }

    private void awaitNoMail() throws Exception {
        Polling.await("the hosts to erase it", () -> {
            newsroom.host(1).store().expire();
            return newsroom.itemsAt(1).isEmpty();
        });
    }
}
