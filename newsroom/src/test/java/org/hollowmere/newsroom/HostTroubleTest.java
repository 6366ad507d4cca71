package org.hollowmere.newsroom;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.nio.file.Path;
import org.hollowmere.newsroom.host.NewsroomHost;
import org.hollowmere.newsroom.host.NewsroomStatus;
import org.hollowmere.store.Polling;
import org.hollowmere.store.protocol.HostStatus;
import org.hollowmere.store.protocol.Standing;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A host that serves, and yet can take no tip. */
@Execution(ExecutionMode.CONCURRENT)
@Tag("slow")
class HostTroubleTest {
    @Test
    void oneWithNoRoomForALetterIsInTrouble(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            newsroom.hire("Ada");
            newsroom.confirm(newsroom.newSource(), "tip");
            newsroom.stop(1);
            newsroom.start(1, 1_000);
            newsroom.awaitState(1, Standing.State.SERVING);
            NewsroomHost host = newsroom.host(1);

            Polling.await("the warning", () -> says(host, HostStatus.Warning.FULL) && isInTrouble(host));
            assertThat(says(newsroom.host(2), HostStatus.Warning.FULL)).isFalse();
        }
    }

    @Test
    void soIsOneWhoseDiskDoesNotAnswerUntilItDoes(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            NewsroomHost host = newsroom.host(1);
            Polling.await("its status", () -> host.status().isPresent() && !isInTrouble(host));

            var _ = host.store().read(_ -> {
                assertThatCode(() -> Polling.await(
                                "the warning", () -> says(host, HostStatus.Warning.STALLED) && isInTrouble(host)))
                        .doesNotThrowAnyException();
                return true;
            });

            Polling.await("its end", () -> !says(host, HostStatus.Warning.STALLED) && !isInTrouble(host));
        }
    }

    private static boolean says(NewsroomHost host, HostStatus.Warning warning) {
        return host.warnings().stream().anyMatch(text -> text.contains(warning.text()));
    }

    private static boolean isInTrouble(NewsroomHost host) {
        return host.status().filter(NewsroomStatus::inTrouble).isPresent();
    }
}
