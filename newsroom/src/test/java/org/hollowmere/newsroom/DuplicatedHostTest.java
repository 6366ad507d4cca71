package org.hollowmere.newsroom;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.newsroom.admin.Publication;
import org.hollowmere.newsroom.format.SourceKeys;
import org.hollowmere.newsroom.host.HostStatus;
import org.hollowmere.newsroom.host.NewsroomHost;
import org.hollowmere.newsroom.journalist.JournalistStore;
import org.hollowmere.newsroom.protocol.Cursor;
import org.hollowmere.newsroom.protocol.Freshness;
import org.hollowmere.newsroom.protocol.Request;
import org.hollowmere.newsroom.protocol.Response;
import org.hollowmere.newsroom.rpc.HostClient;
import org.hollowmere.newsroom.text.Text;
import org.hollowmere.store.Polling;
import org.hollowmere.store.rpc.Timeouts;
import org.hollowmere.testing.Disks;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A host's key is online on two machines, as when it is moved and the old machine still runs. */
@Execution(ExecutionMode.CONCURRENT)
@Tag("slow")
class DuplicatedHostTest {
    private static final String WARNING = Text.of("warning_may_have_lost");

    @Test
    void itsHostSignsForNothingAndHasNotCaughtUpUntilThatEnds(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            newsroom.host(1).onDuplicated(true);

            assertThat(newsroom.send(newsroom.newSource(), "during")).isEqualTo(1);
            Polling.await("it has copied the tip", () -> newsroom.itemsAt(1).size() == 1);
            assertThat(newsroom.listingAt(1).freshness()).isEqualTo(Freshness.COPYING);
            try (HostClient host = newsroom.dial().connect(newsroom.key(1).address())) {
                assertThat(host.ask(new Request.GetCopied())).isEqualTo(new Response.Copied(List.of()));
            }
            Polling.await(
                    "it says why", () -> newsroom.host(1).warnings().toString().contains("another machine"));

            newsroom.host(1).onDuplicated(false);
            newsroom.awaitCaughtUp();
            assertThat(newsroom.send(newsroom.newSource(), "after")).isEqualTo(2);
            assertThat(newsroom.sync(ada)).isEmpty();
            assertThat(FakeNewsroom.texts(ada)).containsExactlyInAnyOrder("during", "after");
        }
    }

    @Test
    void itHeedsARosterAndADeletionButConfirmsNeither(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            newsroom.hire("Ben");
            SourceKeys source = newsroom.newSource();
            newsroom.send(source, "tip");
            newsroom.sync(ada);
            newsroom.host(1).onDuplicated(true);
            // Or it could learn of both from its peer.
            newsroom.network.tap = (_, _, request) -> {
                if (newsroom.parse(request) instanceof Request.ListAll) throw new IOException("no poll is due");
            };

            assertThat(newsroom.connect(ada).delete(List.of(source.thread().id())))
                    .isFalse();
            newsroom.admin.removeJournalist("Ben");
            assertThat(Publication.give(newsroom.admin.roster(), newsroom.dial()))
                    .containsExactly(newsroom.key(2).address());

            newsroom.stop(2);
            newsroom.network.tap = (_, _, _) -> {};
            assertThat(newsroom.itemsAt(1)).isEmpty();
            assertThat(newsroom.dial().directory(0).roster().terms().journalists())
                    .hasSize(1);
        }
    }

    @Test
    void theMachineThatStaysHasWhatTheOtherSignedForWhenItHasCaughtUp(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            NewsroomHost duplicate = startDuplicate(newsroom);
            duplicate.onDuplicated(true);
            Polling.await("it says so", () -> duplicate.warnings().size() > 1);
            sendAndMove(newsroom, duplicate);

            duplicate.onDuplicated(false);
            awaitCaughtUp(newsroom);
            loseSecondDisk(newsroom);
            newsroom.awaitCaughtUp();
            assertThat(newsroom.sync(ada)).isEmpty();
            assertThat(FakeNewsroom.texts(ada)).containsExactly("tip");
        }
    }

    @Test
    void aDeskIsWarnedIfAnotherDiskIsLostBeforeThat(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            NewsroomHost duplicate = startDuplicate(newsroom);
            duplicate.onDuplicated(true);
            Polling.await("it says so", () -> duplicate.warnings().size() > 1);
            sendAndMove(newsroom, duplicate);

            loseSecondDisk(newsroom);
            duplicate.onDuplicated(false);
            newsroom.awaitCaughtUp();
            assertThatTipIsKeptOrMissed(newsroom, ada);
        }
    }

    @Test
    void whatTheOldMachineSignsForInTheNewOnesFirstSecondsIsKept(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            sendAndMove(newsroom, startDuplicateAndLetItRead(newsroom));

            awaitCaughtUp(newsroom);
            loseSecondDisk(newsroom);
            newsroom.awaitCaughtUp();
            assertThat(newsroom.sync(ada)).isEmpty();
            assertThat(FakeNewsroom.texts(ada)).containsExactly("tip");
        }
    }

    @Test
    void orADeskIsWarnedIfTheNewOneHadNoTimeToCopyIt(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            loseTipBeforeNextPoll(newsroom, startDuplicateAndLetItRead(newsroom));

            assertThatTipIsKeptOrMissed(newsroom, ada);
        }
    }

    @Test
    void soItIsHoweverLongTheOtherHostKeepsToTheOldMachine(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            Address peer = newsroom.key(2).address();
            Timeouts usual = newsroom.network.timeouts;
            // Any wait that rests on time is over at once.
            newsroom.network.timeouts = new Timeouts(usual.retry(), Duration.ZERO, usual.response(), usual.outage());
            var readings = new AtomicInteger();
            newsroom.network.tap = (_, to, request) -> {
                if (to.equals(peer) && newsroom.parse(request) instanceof Request.ListAll) readings.incrementAndGet();
            };
            NewsroomHost duplicate = newsroom.startDuplicate(1);
            Polling.await("it has read the log again and again", () -> {
                var _ = duplicate.answer(peer, new Request.Changed().toBytes());
                return readings.get() > 5;
            });
            byte[] copied = duplicate.answer(peer, new Request.GetCopied().toBytes());
            assertThat(Response.parse(copied, newsroom.invitation.newsroom()))
                    .isEqualTo(new Response.Copied(List.of()));

            newsroom.network.timeouts = usual;
            loseTipBeforeNextPoll(newsroom, duplicate);
            assertThatTipIsKeptOrMissed(newsroom, ada);
        }
    }

    @Test
    @ExpectedToFail("A router that cannot publish does not notice a duplicate, and its host goes on signing")
    void orBeforeEitherMachineHasNoticedTheOther(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            loseTipBeforeNextPoll(newsroom, startDuplicate(newsroom));

            assertThatTipIsKeptOrMissed(newsroom, ada);
        }
    }

    private static void loseTipBeforeNextPoll(FakeNewsroom newsroom, NewsroomHost duplicate) throws Exception {
        newsroom.network.tap = (_, _, request) -> {
            if (newsroom.parse(request) instanceof Request.ListAll) throw new IOException("no poll is due");
        };
        sendAndMove(newsroom, duplicate);

        loseSecondDisk(newsroom);
        newsroom.network.tap = (_, _, _) -> {};
        newsroom.awaitCaughtUp();
    }

    /** For much longer than it takes to read the other host's log. */
    private static NewsroomHost startDuplicateAndLetItRead(FakeNewsroom newsroom) throws Exception {
        Timeouts usual = newsroom.network.timeouts;
        newsroom.network.timeouts = new Timeouts(usual.retry(), usual.straggler(), Duration.ofHours(1), usual.outage());
        NewsroomHost duplicate = newsroom.startDuplicate(1);
        Thread.sleep(Duration.ofSeconds(1));
        return duplicate;
    }

    /** The other host has read from it, so it has caught up. It will not poll again during the test. */
    private static NewsroomHost startDuplicate(FakeNewsroom newsroom) throws Exception {
        Timeouts usual = newsroom.network.timeouts;
        newsroom.network.timeouts = new Timeouts(usual.retry(), usual.straggler(), Duration.ofHours(1), usual.outage());
        NewsroomHost duplicate = newsroom.startDuplicate(1);
        var _ = duplicate.answer(newsroom.key(2).address(), new Request.ListAll(Cursor.START).toBytes());
        Polling.await(
                "the duplicate has caught up",
                () -> duplicate.status().filter(HostStatus::caughtUp).isPresent());
        return duplicate;
    }

    /** The old machine has not noticed the new one, and confirms a tip. */
    private static void sendAndMove(FakeNewsroom newsroom, NewsroomHost duplicate) throws Exception {
        assertThat(newsroom.send(newsroom.newSource(), "tip")).isEqualTo(2);
        newsroom.moveTo(1, duplicate);
    }

    /** By its own word, as an operator would. */
    private static void awaitCaughtUp(FakeNewsroom newsroom) throws Exception {
        Polling.await("it has caught up", () -> newsroom.listingAt(1).freshness() == Freshness.CAUGHT_UP);
    }

    private static void loseSecondDisk(FakeNewsroom newsroom) throws Exception {
        newsroom.stop(2);
        Disks.wipe(newsroom.disk(2));
        newsroom.start(2);
    }

    private static void assertThatTipIsKeptOrMissed(FakeNewsroom newsroom, JournalistStore desk) throws Exception {
        List<String> warnings = newsroom.sync(desk);
        if (FakeNewsroom.texts(desk).isEmpty()) assertThat(warnings).contains(WARNING);
    }
}
