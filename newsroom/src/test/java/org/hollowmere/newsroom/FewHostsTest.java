package org.hollowmere.newsroom;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import org.hollowmere.newsroom.rpc.Upload;
import org.hollowmere.newsroom.source.SourceSession;
import org.hollowmere.store.protocol.Standing;
import org.hollowmere.testing.Disks;
import org.hollowmere.text.Problem;
import org.hollowmere.text.Text;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a source who agrees to send gives up, while fewer than two hosts serve. */
@Tag("slow")
class FewHostsTest {
    @Test
    void aTipIsConfirmedWhileOneHostIsDownAndAnothersRouterHasRestarted(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            newsroom.hire("Ada");
            newsroom.awaitCaughtUp();
            newsroom.stop(3);
            newsroom.stopRouter(2);
            newsroom.start(2);
            newsroom.awaitState(2, Standing.State.SERVING);

            newsroom.confirm(newsroom.newSource(), "tip");
        }
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/reboot-beside-a-dead-host.md", withExceptions = AssertionError.class)
    void aTipIsConfirmedWhileOneHostIsDownAndAnotherHasRestarted(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            newsroom.hire("Ada");
            newsroom.awaitCaughtUp();
            newsroom.stop(3);
            newsroom.stop(2);
            newsroom.start(2);
            newsroom.awaitState(2, Standing.State.CATCHING_UP);

            assertThat(sendWithConsent(newsroom).isConfirmed()).isTrue();
        }
    }

    @Test
    void noTipIsSealedToAJournalistWhoseRemovalWasConfirmed(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            for (String name : List.of("Ada", "Ben")) newsroom.hire(name);
            newsroom.stop(2);
            Disks.copy(newsroom.disk(2), root.resolve("old"));
            newsroom.start(2);
            newsroom.awaitCaughtUp();
            newsroom.admin.removeJournalist("Ben");
            newsroom.publish();
            for (int host = 1; host <= 2; host++) newsroom.stop(host);
            Disks.copy(root.resolve("old"), newsroom.disk(2));
            newsroom.start(2);
            newsroom.awaitState(2, Standing.State.CATCHING_UP);

            assertThatThrownBy(() -> sendWithConsent(newsroom)).hasMessageStartingWith(Text.of("problem_lone_roster"));
            assertThat(newsroom.itemsAt(2)).isEmpty();

            newsroom.start(1);
            newsroom.awaitCaughtUp();
            assertThat(sendWithConsent(newsroom).readers()).containsExactly("Ada");
        }
    }

    @Test
    @ExpectedToFail(
            value = "journal/bugs/two-old-disks-name-a-removed-journalist.md",
            withExceptions = AssertionError.class)
    void norIfTwoHostsOfThreeHaveDisksFromBefore(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            for (String name : List.of("Ada", "Ben")) newsroom.hire(name);
            newsroom.awaitCaughtUp();
            for (int host = 1; host <= 2; host++) {
                newsroom.stop(host);
                Disks.copy(newsroom.disk(host), root.resolve("old-" + host));
                newsroom.start(host);
                newsroom.awaitCaughtUp();
            }
            newsroom.admin.removeJournalist("Ben");
            newsroom.publish();
            for (int host = 1; host <= 3; host++) newsroom.stop(host);
            for (int host = 1; host <= 2; host++) {
                Disks.copy(root.resolve("old-" + host), newsroom.disk(host));
                newsroom.start(host);
            }
            for (int host = 1; host <= 2; host++) newsroom.awaitState(host, Standing.State.CATCHING_UP);

            assertThat(sendWithConsent(newsroom).readers()).containsExactly("Ada");
        }
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/lost-disks-forget-a-removal.md", withExceptions = AssertionError.class)
    void norIfEveryDiskThatHadTheRemovalIsLost(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            for (String name : List.of("Ada", "Ben")) newsroom.hire(name);
            newsroom.stop(2);
            Disks.copy(newsroom.disk(2), root.resolve("old"));
            newsroom.start(2);
            newsroom.awaitCaughtUp();
            newsroom.admin.removeJournalist("Ben");
            newsroom.publish();
            newsroom.stop(2);
            newsroom.loseDisk(1);
            Disks.wipe(newsroom.disk(2));
            Disks.copy(root.resolve("old"), newsroom.disk(2));
            newsroom.start(2);
            newsroom.awaitCaughtUp();

            SourceSession visit = newsroom.visitWithoutReading(newsroom.newSource());
            assertThat(visit.send("tip", List.of(), Upload.ProgressListener.NONE)
                            .readers())
                    .containsExactly("Ada");
        }
    }

    private static SourceSession.Sent sendWithConsent(FakeNewsroom newsroom) throws Problem {
        SourceSession visit = newsroom.visitWithoutReading(newsroom.newSource());
        visit.allowProvisional(true);
        return visit.send("tip", List.of(), Upload.ProgressListener.NONE);
    }
}
