package org.hollowmere.newsroom;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import org.hollowmere.newsroom.FakeNewsroom.InMemory;
import org.hollowmere.newsroom.format.SourceKeys;
import org.hollowmere.newsroom.host.NewsroomStatus;
import org.hollowmere.newsroom.journalist.JournalistStore;
import org.hollowmere.newsroom.protocol.NewsroomRecord;
import org.hollowmere.newsroom.protocol.Records;
import org.hollowmere.store.Polling;
import org.hollowmere.store.protocol.Request;
import org.hollowmere.store.protocol.Standing;
import org.hollowmere.testing.Disks;
import org.hollowmere.text.Text;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A tip that no desk has fetched does not expire unless it is released. All else does. */
@Execution(ExecutionMode.CONCURRENT)
@Tag("slow")
class UnfetchedMailTest {
    private static final InMemory FILE = InMemory.random("a", 600_000);

    @Test
    void itOutlastsItsDateAndALostDiskAndIsErasedOnceItIsFetched(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            JournalistStore ada = newsroom.hire("Ada");
            newsroom.confirm(newsroom.newSource(), "fetched");
            newsroom.sync(ada);
            SourceKeys source = newsroom.newSource();
            newsroom.confirm(source, "unfetched", FILE);
            newsroom.awaitCaughtUp();

            newsroom.network.daysAhead = 200;
            for (int host = 1; host <= 3; host++) awaitItems(newsroom, host, 2);
            awaitWaiting(newsroom, OptionalInt.empty());
            for (int host = 1; host <= 3; host++) {
                newsroom.loseDisk(host);
                newsroom.awaitCaughtUp();
            }
            newsroom.sync(ada);
            assertThat(FakeNewsroom.attachment(ada, source)).isEqualTo(FILE.bytes());
            for (int host = 1; host <= 3; host++) awaitItems(newsroom, host, 0);
            assertThat(newsroom.disk(1).resolve("chunks")).isEmptyDirectory();
        }
    }

    @Test
    void theOperatorHearsOfItUntilAPresentJournalistHasIt(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            JournalistStore ben = newsroom.hire("Ben");
            newsroom.confirm(newsroom.newSource(), "tip");
            awaitWaiting(newsroom, OptionalInt.of(31));
            newsroom.sync(ben);
            awaitWaiting(newsroom, OptionalInt.empty());

            newsroom.admin.removeJournalist("Ben");
            newsroom.publish();
            awaitWaiting(newsroom, OptionalInt.of(31));
            newsroom.sync(ada);
            awaitWaiting(newsroom, OptionalInt.empty());
        }
    }

    @Test
    void withoutRoomTheOldestThatIsReleasedGoesFirst(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            newsroom.confirm(newsroom.newSource(), "oldest");
            newsroom.network.daysAhead = 1;
            newsroom.confirm(newsroom.newSource(), "next");
            long letters = newsroom.host(1).store().read(disk -> disk.bytesOf(Records.LETTERS));
            for (int host = 1; host <= 2; host++) {
                newsroom.stop(host);
                newsroom.start(host, 10 * letters);
                newsroom.awaitCaughtUp();
                newsroom.host(host).store().expire();
                assertThat(newsroom.itemsAt(host)).hasSize(2);
            }

            newsroom.network.daysAhead = 40;
            newsroom.releaseOverdue();
            for (int host = 1; host <= 2; host++) awaitItems(newsroom, host, 1);
            newsroom.sync(ada);
            assertThat(FakeNewsroom.texts(ada)).containsExactly("next");
        }
    }

    @Test
    void aDeskWarnsOfOverdueFilesThatItFailsToFetch(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            newsroom.confirm(newsroom.newSource(), "tip", FILE);
            newsroom.network.daysAhead = 40;
            newsroom.network.tap = (_, _, request) -> {
                if (newsroom.parse(request) instanceof Request.GetChunk) throw new IOException("the line is cut");
            };

            assertThat(newsroom.sync(ada)).contains(Text.of("warning_files_missing"));
        }
    }

    @Test
    void aFloodDoesNotEndItsGrace(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            newsroom.confirm(newsroom.newSource(), "tip");
            newsroom.network.daysAhead = 20;
            newsroom.confirm(newsroom.newSource(), "junk");
            newsroom.releaseOverdue(); // Neither is overdue yet.
            long letters = newsroom.host(1).store().read(disk -> disk.bytesOf(Records.LETTERS));
            newsroom.network.daysAhead = 40;
            for (int host = 1; host <= 2; host++) {
                newsroom.stop(host);
                newsroom.start(host, 10 * letters);
                newsroom.awaitState(host, Standing.State.SERVING);
                newsroom.host(host).store().expire();
            }

            newsroom.sync(ada);

            assertThat(FakeNewsroom.texts(ada)).contains("tip");
        }
    }

    @Test
    void aDeletedTipDoesNotPassForItAfterBothOfTwoHostsRestart(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            JournalistStore ben = newsroom.hire("Ben");
            SourceKeys source = newsroom.newSource();
            newsroom.confirm(source, "tip");
            newsroom.stop(2);
            Disks.copy(newsroom.disk(2), root.resolve("snapshot"));
            newsroom.start(2);
            newsroom.awaitCaughtUp();
            newsroom.sync(ada);
            var _ = newsroom.connect(ada).delete(List.of(source.thread().id()));
            newsroom.admin.removeJournalist("Ada");
            newsroom.publish();
            newsroom.network.daysAhead = 45;
            Polling.await("the tombstone to go", () -> {
                newsroom.host(1).store().expire();
                return newsroom.recordsAt(1, NewsroomRecord.Kind.DELETION).isEmpty();
            });
            for (int host = 1; host <= 2; host++) newsroom.stop(host);
            Disks.wipe(newsroom.disk(2));
            Disks.copy(root.resolve("snapshot"), newsroom.disk(2));
            for (int host = 1; host <= 2; host++) newsroom.start(host);
            newsroom.awaitCaughtUp();

            newsroom.sync(ben);

            assertThat(FakeNewsroom.texts(ben)).isEmpty();
        }
    }

    @Test
    void butADiskFromBeforeATipDoesNotEndItByCopyingALeaversMark(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            JournalistStore ben = newsroom.hire("Ben");
            newsroom.stop(2);
            Disks.copy(newsroom.disk(2), root.resolve("snapshot"));
            newsroom.start(2);
            newsroom.awaitCaughtUp();
            newsroom.confirm(newsroom.newSource(), "tip");
            newsroom.sync(ada);
            newsroom.admin.removeJournalist("Ada");
            newsroom.publish();
            newsroom.network.daysAhead = 45;
            for (int host = 1; host <= 2; host++) newsroom.stop(host);
            Disks.wipe(newsroom.disk(2));
            Disks.copy(root.resolve("snapshot"), newsroom.disk(2));
            for (int host = 1; host <= 2; host++) newsroom.start(host);
            newsroom.awaitCaughtUp();

            newsroom.sync(ben);

            assertThat(FakeNewsroom.texts(ben)).containsExactly("tip");
        }
    }

    private static void awaitItems(FakeNewsroom newsroom, int host, int count) throws Exception {
        Polling.await(
                "host " + host + " to have " + count,
                () -> newsroom.itemsAt(host).size() == count);
    }

    private static void awaitWaiting(FakeNewsroom newsroom, OptionalInt days) throws Exception {
        Polling.await(
                "the status",
                () -> newsroom.host(1)
                        .status()
                        .map(NewsroomStatus::daysToFirstUnseenExpiry)
                        .equals(Optional.of(days)));
    }
}
