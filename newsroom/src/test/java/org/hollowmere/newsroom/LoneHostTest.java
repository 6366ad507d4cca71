package org.hollowmere.newsroom;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.newsroom.format.Journalist;
import org.hollowmere.newsroom.text.Text;
import org.hollowmere.testing.Disks;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A host whose disk names no other host. */
@Execution(ExecutionMode.CONCURRENT)
@Tag("slow")
class LoneHostTest {
    @Test
    void itIsNotBelievedBeforeAHostThatItHasForgottenCanCall(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            restoreDiskFromBeforeHostThreeAndBensRemoval(newsroom, root);
            assertThatThrownBy(() -> newsroom.dial().directory(0))
                    .hasMessageStartingWith(Text.of("problem_catching_up"));

            newsroom.network.tap = (_, _, _) -> {};
            newsroom.awaitCaughtUp();
            assertOnlyAdaReads(newsroom);
        }
    }

    @Test
    @ExpectedToFail("journal/bug-host-cannot-know-its-successors.md")
    void norIfThatHostStaysAway(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            restoreDiskFromBeforeHostThreeAndBensRemoval(newsroom, root);
            awaitNoWarning(newsroom);
            assertOnlyAdaReads(newsroom);
        }
    }

    @Test
    void theOnlyHostStopsSayingThatItHasNotCaughtUp(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            removeHostTwo(newsroom);
            newsroom.stop(1);
            newsroom.start(1);
            awaitNoWarning(newsroom);
        }
    }

    private static void restoreDiskFromBeforeHostThreeAndBensRemoval(FakeNewsroom newsroom, Path root)
            throws Exception {
        newsroom.hire("Ada");
        newsroom.hire("Ben");
        removeHostTwo(newsroom);
        Disks.copy(newsroom.disk(1), root.resolve("backup"));
        newsroom.start(newsroom.admin.addHost());
        newsroom.admin.removeJournalist("Ben");
        newsroom.publish();
        newsroom.awaitCaughtUp();

        Address third = newsroom.key(3).address();
        newsroom.network.tap = (from, _, _) -> {
            if (from.equals(third)) throw new IOException("its call is yet to come");
        };
        newsroom.stop(1);
        Disks.wipe(newsroom.disk(1));
        Disks.copy(root.resolve("backup"), newsroom.disk(1));
        newsroom.start(1);
    }

    private static void removeHostTwo(FakeNewsroom newsroom) throws Exception {
        newsroom.stop(2);
        newsroom.admin.removeHost(2);
        newsroom.publish();
    }

    private static void awaitNoWarning(FakeNewsroom newsroom) throws Exception {
        Polling.await("the warning to go", () -> newsroom.host(1).warnings().isEmpty());
    }

    private static void assertOnlyAdaReads(FakeNewsroom newsroom) throws Exception {
        assertThat(newsroom.dial().directory(0).roster().terms().journalists())
                .extracting(Journalist::name)
                .containsExactly("Ada");
    }
}
