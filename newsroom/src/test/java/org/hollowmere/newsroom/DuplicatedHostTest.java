package org.hollowmere.newsroom;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.newsroom.format.SourceKeys;
import org.hollowmere.newsroom.host.NewsroomHost;
import org.hollowmere.newsroom.journalist.JournalistStore;
import org.hollowmere.newsroom.rpc.Upload;
import org.hollowmere.newsroom.source.SourceSession;
import org.hollowmere.store.Polling;
import org.hollowmere.store.protocol.Standing;
import org.hollowmere.text.Problem;
import org.hollowmere.text.Text;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A host's key is online on two machines, as when it is moved and the old machine still runs. */
@Execution(ExecutionMode.CONCURRENT)
@Tag("slow")
class DuplicatedHostTest {
    @Test
    void itsHostSignsForNothingAndHasNotCaughtUpUntilThatEnds(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceSession visit = newsroom.visit(newsroom.newSource());
            NewsroomHost duplicate = startDuplicate(newsroom);
            newsroom.awaitState(1, Standing.State.OUSTED);
            assertThatThrownBy(() -> visit.send("during", List.of(), Upload.ProgressListener.NONE))
                    .hasMessageStartingWith(Text.of("problem_lone_roster"));
            Polling.await(
                    "it says why", () -> newsroom.host(1).warnings().toString().contains("Another machine"));

            newsroom.moveTo(1, duplicate);
            newsroom.awaitCaughtUp();
            newsroom.confirm(newsroom.newSource(), "after");
            assertThat(newsroom.sync(ada)).isEmpty();
            assertThat(FakeNewsroom.texts(ada)).containsExactly("after");
        }
    }

    @Test
    void itHeedsARosterAndADeletionButConfirmsNeither(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            JournalistStore ada = newsroom.hire("Ada");
            newsroom.hire("Ben");
            SourceKeys source = newsroom.newSource();
            newsroom.confirm(source, "tip");
            newsroom.sync(ada);
            NewsroomHost duplicate = startDuplicate(newsroom);

            assertThat(newsroom.connect(ada).delete(List.of(source.thread().id())))
                    .isFalse();
            newsroom.admin.removeJournalist("Ben");
            assertThat(newsroom.publish().holders())
                    .hasSize(2)
                    .doesNotContain(newsroom.key(1).address());

            newsroom.moveTo(1, duplicate);
            newsroom.awaitCaughtUp();
            for (int host = 2; host <= 3; host++) newsroom.stop(host);
            assertThat(newsroom.itemsAt(1)).isEmpty();
            assertThat(newsroom.publishedJournalists()).containsExactly("Ada");
        }
    }

    @Test
    void theMachineThatStaysHasWhatTheOtherSignedForWhenItHasCaughtUp(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            newsroom.confirm(newsroom.newSource(), "tip");
            newsroom.moveTo(1, startDuplicate(newsroom));

            newsroom.loseDisk(2);
            newsroom.awaitCaughtUp();
            assertThat(newsroom.sync(ada)).isEmpty();
            assertThat(FakeNewsroom.texts(ada)).containsExactly("tip");
        }
    }

    @Test
    void whatTheOldMachineSignsForInTheNewOnesFirstSecondsIsKept(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            newsroom.moveTo(1, confirmBesideSilentDuplicate(newsroom));

            newsroom.network.tap = (_, _, _) -> {};
            newsroom.awaitState(1, Standing.State.SERVING);
            newsroom.loseDisk(2);
            newsroom.awaitCaughtUp();
            assertThat(newsroom.sync(ada)).isEmpty();
            assertThat(FakeNewsroom.texts(ada)).containsExactly("tip");
        }
    }

    @Test
    void orADeskIsWarnedIfTheNewOneHadNoTimeToCopyIt(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            newsroom.moveTo(1, confirmBesideSilentDuplicate(newsroom));
            newsroom.loseDisk(2);
            newsroom.network.tap = (_, _, _) -> {};
            assertThatThrownBy(() -> newsroom.sync(ada)).isInstanceOf(Problem.class);

            newsroom.acceptLoss();
            assertThat(newsroom.sync(ada)).anyMatch(FakeNewsroom::warnsOfLoss);
        }
    }

    @Test
    void orBeforeEitherMachineHasNoticedTheOther(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            newsroom.hire("Ada");
            SourceSession visit = newsroom.visit(newsroom.newSource());
            List<Address> hosts = newsroom.invitation.hosts();
            // Neither router notices, and the other host's calls do not reach the old machine.
            newsroom.network.tap = (from, to, _) -> {
                if (from.equals(hosts.get(1)) && to.equals(hosts.get(0))) throw new IOException("it has turned away");
            };
            try (NewsroomHost _ = startDuplicate(newsroom)) {
                assertThat(FakeNewsroom.isConfirmed(() -> visit.send("tip", List.of(), Upload.ProgressListener.NONE)))
                        .isFalse();
            }
        }
    }

    private static NewsroomHost startDuplicate(FakeNewsroom newsroom) throws Exception {
        NewsroomHost duplicate = newsroom.startDuplicate(1);
        Polling.await(
                "the duplicate to serve", () -> duplicate.store().standing().state() == Standing.State.SERVING);
        return duplicate;
    }

    /** No host has heard from the new machine yet, so the old one still counts. */
    private static NewsroomHost confirmBesideSilentDuplicate(FakeNewsroom newsroom) throws Exception {
        Address first = newsroom.key(1).address();
        newsroom.network.tap = (from, _, _) -> {
            if (from.equals(first)) throw new IOException("its call is yet to come");
        };
        NewsroomHost duplicate = newsroom.startDuplicate(1);
        newsroom.confirm(newsroom.newSource(), "tip");
        return duplicate;
    }
}
