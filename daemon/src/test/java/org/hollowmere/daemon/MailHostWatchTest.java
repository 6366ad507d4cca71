package org.hollowmere.daemon;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import org.hollowmere.daemon.fixture.LoneRouter;
import org.hollowmere.daemon.fixture.Run;
import org.hollowmere.node.RouterLoop;
import org.hollowmere.node.Worker;
import org.hollowmere.store.protocol.HostStatus;
import org.hollowmere.store.protocol.Standing;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
@Timeout(240)
class MailHostWatchTest {
    private static final HostStatus SOUND =
            new HostStatus(Standing.State.SERVING, 0, 0, 0, 1, 1, 0, Map.of(), List.of());

    @Test
    void aHostWhoseDiskDoesNotAnswerIsInTroubleUntilItDoes(@TempDir Path data) throws Exception {
        var answers = new Semaphore(1);
        try (Daemon daemon = LoneRouter.start(data)) {
            RouterLoop loop = daemon.loop();
            MailHostWatch watch = loop.submit(() -> new MailHostWatch(loop, new Worker("look", loop), () -> {
                        answers.acquire();
                        return SOUND;
                    }))
                    .get();
            Run.await("the first look", () -> !loop.submit(watch::health).get().inTrouble());

            Run.await("the trouble", () -> loop.submit(watch::health).get().inTrouble());
            assertThat(loop.submit(watch::health).get().warnings())
                    .singleElement()
                    .asString()
                    .contains("disk has not answered");

            answers.release(1000);
            Run.await("its end", () -> !loop.submit(watch::health).get().inTrouble());
        }
    }
}
