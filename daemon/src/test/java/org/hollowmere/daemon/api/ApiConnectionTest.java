package org.hollowmere.daemon.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.hollowmere.client.Client;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.daemon.Daemon;
import org.hollowmere.daemon.fixture.LoneRouter;
import org.hollowmere.daemon.fixture.Run;
import org.hollowmere.daemon.fixture.Wire;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The router is alone, so nothing that is sent ever leaves. */
@Timeout(240)
class ApiConnectionTest {
    @Test
    void aRequestThatWouldHoldMuchMemoryIsRefused(@TempDir Path data) throws Exception {
        try (Daemon _ = LoneRouter.start(data);
                var application = new Wire(data)) {
            for (String fields : List.of(
                    "'id':'" + "x".repeat(300) + "'",
                    "'id':1,'" + "x".repeat(300) + "':1",
                    "'id':1,'more':[" + "{},".repeat(1_000) + "{}]")) {
                assertThat(application.say("{'op':'status'," + fields + "}").readLine())
                        .containsEntry("error", "bad_request")
                        .containsKey("id");
            }
        }
    }

    @Test
    void aShortIdOfAnyKindComesBack(@TempDir Path data) throws Exception {
        try (Daemon _ = LoneRouter.start(data);
                var application = new Wire(data)) {
            assertThat(application
                            .say("{'op':'status','id':[1,{'é':'😀\\n\\ud800'}]}")
                            .readLine())
                    .containsEntry("ok", true)
                    .containsEntry("id", List.of(1L, Map.of("é", "😀\n\ud800")));
        }
    }

    /** Otherwise its hang-up would be seen only when the first message fails. */
    @Test
    void aConnectionThatIsNotReadIsProbedUntilItsApplicationLeaves(@TempDir Path data) throws Exception {
        String to = new Seed(new byte[Seed.SIZE]).address(new SodiumCrypto()).revealText();
        String send = "{'id':1,'op':'send','stream':'s','to':'" + to + "','data':'" + "A".repeat(1 << 20) + "'}";
        try (Daemon _ = LoneRouter.start(data);
                Client observer = Client.connect(data)) {
            try (var application = new Wire(data)) {
                application.say("{'id':0,'op':'open','name':'a'}");
                Thread.ofPlatform().daemon().start(new FutureTask<>(() -> {
                    while (true) application.say(send);
                }));
                Map<String, Object> line = application.readAnyLine();
                while (line.containsKey("seq")) line = application.readAnyLine();
                assertThat(line).containsEntry("event", "keepalive");
            }
            Run.await(
                    "its destination to go",
                    () -> observer.status().objects("destinations").isEmpty());
        }
    }
}
