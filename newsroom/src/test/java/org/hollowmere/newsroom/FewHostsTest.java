package org.hollowmere.newsroom;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.hollowmere.newsroom.rpc.Upload;
import org.hollowmere.newsroom.source.SourceSession;
import org.hollowmere.store.protocol.Standing;
import org.hollowmere.testing.Disks;
import org.hollowmere.text.Problem;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a source who agrees to send gives up, while fewer than two hosts serve. */
@Tag("slow")
class FewHostsTest {
    @Test
    @ExpectedToFail(value = "journal/bugs/store-gave-up-two-claims.md", withExceptions = AssertionError.class)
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
    @ExpectedToFail(value = "journal/bugs/tip-sealed-on-one-hosts-word.md", withExceptions = AssertionError.class)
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

            assertThat(sendWithConsent(newsroom).readers()).containsExactly("Ada");
        }
    }

    private static SourceSession.Sent sendWithConsent(FakeNewsroom newsroom) throws Problem {
        SourceSession visit = newsroom.visitWithoutReading(newsroom.newSource());
        visit.allowProvisional(true);
        return visit.send("tip", List.of(), Upload.ProgressListener.NONE);
    }
}
